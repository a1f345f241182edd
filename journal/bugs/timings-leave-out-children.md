# A block's timings leave out its child processes

Status: fixed

**Found by** a model, by reading `rank/hook.py`. A step whose child computed for 0.5 s was then timed at 0.7 ms.

**Cause.** A block that is a process [times its steps](../blocks-on-mpi.md#timing) by its own processor clock. So a job that computes in a pool or in other programs
seems to do little work, and is sized and balanced by wrong figures. Its answer is not affected. An MPI program's rounds are timed by its worker, which reads the clock of each of the rank's processes.

**Fix.** At the end of each round the worker adds up the clocks of a block's living children, and the time of the children that each of its processes has reaped.
A child that ends moves from the first sum to the second, so it is counted once. `RUSAGE_CHILDREN` alone would miss a pool.

**Test.** `tests/rank/test_on_cluster.py::test_a_jobs_work_includes_that_of_its_child_processes`.
