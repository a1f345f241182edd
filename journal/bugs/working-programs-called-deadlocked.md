# Programs that were computing were ended as deadlocked, and a deadlock of threads looked healthy

Status: fixed

**Found by** an independent tester (a model). A loop of short steps with `MPI_Win_fence` on a window of one rank ended with 124. So did a
program that computed while a second thread waited in `MPI_Recv`. With two threads that waited for ever, the job ran on.

**Cause.** The library took any run of empty polls for one wait, and one thread's wait for the whole rank's. It took a thread's contending
for MPICH's lock for work.

**Fix.** The blocking calls and the windows' synchronisation are wrapped. A return from one ends the wait, and short absences within one are
no work. A rank counts as blocked only if it has used next to no processor time outside waits, none of its processes runs, and each thread
waits for MPI or for another thread. `ebbtide.run` looks at the threads in the same way.

**Cost.** A deadlocked program that also has a thread in a timed sleep is not named with 124. It is left to `stall_s`.

**Test.** `tests/programs/test_deadlocks.py` and `tests/rank/test_waiting_threads.py`.
