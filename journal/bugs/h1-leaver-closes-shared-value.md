# A block that left closed the pool or file that `once` shared

Status: fixed

**Found by** an independent tester (a model). A correct job failed at its first growth with "cannot schedule new futures after shutdown".

**Cause.** Every handle that a block could reach counted as its own.

**Fix.** `once` notes the files and pools within its value as shared, and a block that leaves skips those. The `Allreduce` buffer that failed
a job in the same way was mended in `job/engine/collective_calls.py`.

**Test.** `test_a_block_that_leaves_closes_nothing_that_once_shares` in `tests/ranks/test_generated.py`.
