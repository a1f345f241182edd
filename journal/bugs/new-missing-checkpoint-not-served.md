# A checkpoint that had been missing was shown as saved, but not served

Status: fixed

**Found by** an independent tester (a model). A job went back because its checkpoints were away for a while. Status said `saved 109`, but
a fetch said that it had saved nothing. After it was cancelled and the store was whole again, a fetch gave iteration 13 with no warning.

**Cause.** The controller remembered the missing checkpoint only for the job to go on from, and left it out of those that readers are given.

**Fix.** Readers and `--from` are given it first, until the job has passed it. They read it if it is back, and otherwise name the loss.

**Cost.** If it never comes back, a fetch of the newest state reports the loss until the job has saved that far again.

**Test.** The last test of `tests/control/test_missing_checkpoint.py`.
