# A signal handler hung a rank that waited in MPI

Status: partly fixed

**Found by** an independent tester (a model). A handler of SIGALRM that forked, or called `MPI_Finalize`, never returned.

**Cause.** A waiting thread holds the message library's lock, which the handler took again.

**Fix.** A fork no longer takes the lock if its own thread has it. A handler that finds its thread asleep in a wait may call Open MPI's `MPI_Finalize`. That takes the lock over, and
does without Open MPI's polls, since Open MPI holds a lock of its own round the one that was interrupted. Any other use of the library there ends the rank with status 70, and says why.

**Cost.** It was not measured.

**Still open.** The signal may come while the thread is awake within the library, whose state is then half changed. That is likely only in a rank that exchanges messages often.
The handler would have to be put off, by wrapping every way to install one. The standard forbids such programs, though they mostly work under Open MPI's `mpiexec`.

**Test.** `test_a_rare_call_works_under_mpich[fork_in_handler]`, `test_a_signal_handler_ends_open_mpi_while_its_rank_waits`, and `tests/known_issues/test_mpi_programs.py`.
