# Four rare things that right programs do still hang or fail them

Status: open

**Found by** an independent tester (a model). Each has its test in `tests/known_issues/test_mpi_calls.py`.

**A collective call in an attribute's delete callback can deadlock,** under MPICH. Our short collectives stood aside while a thread freed any communicator, so ranks chose unlike protocols.
They now do so only for the communicator that is being freed, which `sum_in_a_callback` in `tests/fabric/test_calls.py` shows. A call on that one itself still deadlocks, if one rank has a request open on it: its callback then runs within `MPI_Wait`.

**The first MPI call from each place in a program clears its `dlerror`,** since `bind_call` uses the loader. glibc has no call that puts an error back.

**A loop of `MPI_Request_get_status_any`, `_all` or `_some`, or of `MPIX_Stream_progress`, is called a deadlock.** Those are not wrapped, so their polls pass for one wait.
Wrapping the first three is not enough: mpi4py would then find our names under Open MPI, which lacks the calls.

**A long wait calls Python from within MPI,** to say what a block waits for. That hangs a job if another thread's compiled kernel holds the GIL and calls MPI. It also runs signal handlers there, so an exception of theirs fails the job.
The wait should be noted in shared memory, for the worker to describe.
