# After a suspension, a step's writes outside the working directory happen twice

Status: open

**Found by** an independent tester (a model), with a memory map in a scratch folder. 0.4.0 does the same.

**Cause.** A suspension orders an ordinary checkpoint, and the blocks run on until it is recorded, since it may be called off.

**Why it is open.** The workers would have to stand at that boundary, and the watchdog, the leases and a job with no controller would have to allow for it.
That was not tried.

**Test.** `test_a_suspension_repeats_no_step` in `tests/known_issues/test_files.py`.
