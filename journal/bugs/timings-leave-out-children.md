# A block's timings leave out its child processes

Status: open

**Found by** a model, by reading `rank/hook.py`. A step whose child computed for 0.5 s was then timed at 0.7 ms.

**Cause.** A block that is a process [times its steps](../blocks-on-mpi.md#timing) by its own processor clock. So a job that computes in a pool or in other programs
seems to do little work, and is sized and balanced by wrong figures. Its answer is not affected. An MPI program's rounds are timed by its worker, which reads the clock of each of the rank's processes.

**A possible fix.** `RUSAGE_CHILDREN` is not enough: it counts a child only once that has been reaped, and so misses a pool. The worker could add what it reads of living children,
but a child that ends between two readings must then be counted exactly once. No fix was tried.

**Test.** `tests/known_issues/test_blocks_as_processes.py`. The effect on sizing has no test of its own.
