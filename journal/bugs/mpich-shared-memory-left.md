# Each worker that imported mpi4py left 1 MiB of shared memory on its host

Status: fixed

**Found by** a developer (a model), who saw 3,624 files named `mpich_shm_*` in `/dev/shm` after some hours of tests. A job
of four workers on a real cluster left five: one for each worker, and one for the build that `submit` makes.

**Cause.** Importing mpi4py starts MPICH, which removes its file only in `MPI_Finalize`. Workers and builds end without
running exit handlers.

**Fix.** When a build ends, a process that `mpiexec` did not start removes the file's name. Finalizing at exit would have
missed a worker that is killed. A first try did it straight after the import, with `Path.unlink`. That failed on a cluster,
where a build's removals are held back, and it missed a job that starts MPI by hand.

**Test.** `tests/ranks/test_mpi_memory.py`.

**Later.** An independent tester (a model) saw one file left by a killed run. Its job first imported mpi4py in a step, after every build had ended.
The name now also goes straight after that import, and at the end of each stage. The test's older case "by hand" was seen to fail without the call at the end of a build.
