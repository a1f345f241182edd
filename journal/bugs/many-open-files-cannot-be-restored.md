# A rank that used over half of its descriptors could not be restored

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** With 600 open files under a hard limit of 1,024, every restore failed in `dup2`.

**Cause.** Each open file of the whole rank first got a number that no process used, and the worker held its own copies all at once.

**Fix.** The worker makes one file at a time, and passes it straight to the processes that hold or map it. A process needs two spare numbers, and a
capture refuses by name if it has fewer.

**Test.** `test_a_restore_takes_two_descriptors_more_than_a_process_holds_and_a_capture_counts_them` in `tests/snapshot/test_restorable.py`.
