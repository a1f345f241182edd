# An HDF5 file was never flushed while a thread read another

Status: fixed

**Found by** an independent tester (a model), in [the fix for side threads](housekeeping-trips-over-threads.md), before its release. A job logged to an open HDF5 file while a thread prefetched its input.
It was suspended after 27 steps, and the fetched log had no dataset. With 0.6.0 it had them all.

**Cause.** The flush polled h5py's lock. A thread that reads in a loop gives up the GIL only while it holds that lock, so every poll failed.

**Fix.** If the lock is taken, a thread of ours queues for it and flushes, since the lock has no timeout. The rank waits for that thread, but for 10 s at most, and not at all while an earlier one still queues:
a thread can keep the lock in a callback or a loop over `values()`, and wait there for the next step. To wait without limit, as 0.6.0 did, hangs such a job.

**Cost.** None while the lock is free. Otherwise a step waits for the other thread's call, as in 0.6.0, and 10 s each time that a thread begins to wait with the lock.
A file is flushed only after a call that takes longer than that, so a checkpoint meanwhile holds the last step's writes only in the rank's image.

**Test.** `test_hdf5_files_are_flushed_while_a_thread_reads_in_a_loop` in `tests/rank/test_side_threads.py`.
