# A resumed job's lines were doubled, or spliced together

Status: open

**Found by** an independent tester (a model). After a failure, `resume` and `attach >> log`, the log had steps 1, 2, 1, 2, 3. After `down` and `resume`, two ranks' lines read `rank 0: rank 1: 40` and `41`.

**Cause.** A failed job's output is delivered up to the failure, but it goes on from the save before that. And a reader passed on the ranks' unfinished lines at every stop, as if the job had ended for good.

**Fix.** A command that sees a failure leaves the last of what it has delivered in the user's state folder. The next `attach` leaves out lines for as long as they are the same, at the same offsets.
Skipping by count or by offset would drop the result that takes the error's place. Asking the store would need output that `resume` has given up.
When a stop cuts the lines of several ranks, they are shown as remarks, and delivered whole after the resume. One rank's needs no holding back, since its rest follows directly.

**What remains.** The command keeps 64 MiB, shared among the streams that have printed. If a stream has printed more than its share since the last save, or the command is killed just as the job fails, those lines come again, with the mark of a rollback.
And a cut line of over 1 MiB is still delivered in part.

**Cost.** Up to 64 MiB of the command's memory, and as much in the state folder for a failed job, until it completes or for 90 days.

**Tests.** `tests/cli/test_resumed_output.py`. What remains: the last two tests of `tests/known_issues/test_scripts_and_output.py`.
