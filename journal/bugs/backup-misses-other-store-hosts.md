# The backup copied nothing on the second and third store hosts

Status: fixed

**Found by** an independent tester (a model), on three hosts that were set up as the manual says. `services --folders` failed on two of them. After a restore, the one restored host caught up from the others, which undid it in silence.
The same tester restored one of two clusters that shared a checkpoint folder, and the other lost its jobs.

**Cause.** The list of folders needed `deployment.json`, which only the first host has. And it did not ask whose jobs a folder holds, as an erasure does.

**Fix.** The list comes from the services' folders where there is no such file. It is refused, by name, if another cluster has marked the checkpoint folder. The manual says which lines to run on each host.

**Test.** The last two tests of `tests/upgrade/test_backups.py`.
