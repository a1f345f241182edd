# Locks on two ranks at once deadlocked

Status: fixed

**Found by** an independent tester (a model). Under Open MPI 4.1, a rank locked two others, read a number from each, and never returned from its first `MPI_Win_unlock`.

**Cause.** `pt2pt`'s unlock waits for the transfers to all ranks, but starts only those to the one. We had mended that for `MPI_Win_flush_local` alone. `MPI_Win_flush` seemed to hang too, but its source has no such wait: the unlock after it did.

**Fix.** An unlock first flushes all ranks locally. A right program cannot deadlock on that, since MPI allows each `MPI_Win_lock` to wait for its lock.

**Cost.** An unlock waits for its reads before it sends its own message, so one round trip more after `MPI_Get`. It was not measured.

**Test.** The `one_sided` cases of `tests/fabric/test_drawn_calls.py`.
