# After a restore, a host saves into the folder that was moved away

Status: fixed

**Found by** an independent tester (a model). The operator moved `stores.checkpoints` aside and copied a backup into its place, while a host had the old folder bind-mounted.
A job was shown as saved and completed, but its result lay in the old folder.

**Cause.** Both folders have the deployment's mark, and the leader records a checkpoint without looking for it.

**Fix.** A new deployment records its folder's device and inode, and the time of its mark. In any other folder, and in that of an upgraded cluster, the leader records or adopts a checkpoint
only once it sees the objects that it adds (`job_events/offers.py`). After 75 s the attempt breaks with that cause, and the job goes to other hosts.

At first the leader looked for older objects too. A tester (a model) showed that one lost chunk of a library, which parity covers, then kept a job from ever saving.

A nonce that each leader writes, and that machines must see, was rejected: it misses an attempt that runs on through the restore.

**Cost.** In such a folder each save is recorded one report later, which is about a second. A folder that is exchanged under a running leader is noticed only within 5 s;
the manual's restore stops the cluster first.

**Linked output.** A tester (a model) then had a job complete with output that could not be read, when only its coordinator was on a sound host. The leader now follows all that a checkpoint leads to:
emitted and printed output back to the recorded checkpoint, the large values and spooled lines in those, and libraries (`store/arrival.py`). It excuses only what the recorded checkpoint needs too, whichever attempt wrote it.
An attempt that breaks for this cause also gives up its fast copy, which may link to the same output. The leader reads each new piece of output, and one byte of each new object, in place of the listing.

**A stop.** A stopping job that offered a new checkpoint in every report had none recorded, so a cancellation kept nothing. The test had switched those saves off. Each one that is found is now recorded, and the stop waits for the last.

**Test.** `tests/control/test_copied_store.py`. On two joined hosts, one with the old folder bind-mounted, a job rolled back once and completed on the other with its result.
