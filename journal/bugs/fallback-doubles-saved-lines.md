# After a fallback to the older checkpoint, `run` printed saved lines twice

Status: fixed

**Found by** an independent tester (a model). `run > out` and `logs --follow --saved` doubled lines, said that they were left out, and exited with 0, if the reader had begun late or been paused.

**Cause.** The reader knew the number of lines only at those checkpoints that it had seen as the newest.

**Fix.** It counts them in the saved output from which the job has gone on.

**Cost.** At such a fallback it reads that output once more.

**Test.** `tests/cli/test_splicer.py`.
