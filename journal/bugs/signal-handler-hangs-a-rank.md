# A signal handler hung a rank that waited in MPI

Status: partly fixed

**Found by** an independent tester (a model). A handler of SIGALRM that forked, or called `MPI_Finalize`, never returned.

**Cause.** A waiting thread holds the message library's lock, which the handler took again.

**Fix.** A fork no longer takes the lock if its own thread has it. A handler that calls MPI there now ends the rank with status 70, and says why.

**Still open.** That second program works under Open MPI's `mpiexec`, though the standard forbids it. Letting go of our lock would not do, since
Open MPI also holds one of its own round each poll of libfabric. The handler would have to be put off until the poll has returned.

**Test.** `test_a_rare_call_works_under_mpich[fork_in_handler]`, and `tests/known_issues/test_mpi_programs.py`.
