# The flush after each hook hung or failed a Python job with threads

Status: fixed

**Found by** an independent tester (a model). A job stayed at iteration 0 while a C library's thread waited in `fgets`. Another, whose thread wrote HDF5 snapshots, failed within 125 steps with "Invalid location identifier".

**Cause.** `fflush(NULL)` takes every stream's lock. The flush of HDF5 listed the open objects, and the thread closed one before it was asked for its file.

**Fix.** The message library walks glibc's streams, and flushes those whose lock is free and that write to a file or to the rank's output. The flush of HDF5 holds h5py's lock throughout.
A thread keeps that lock within a callback, so the flush [waits for it only a while](hdf5-log-is-not-flushed-beside-a-reader.md).

**Cost.** What a thread is writing at that moment is flushed after a later hook. A pipe to a child is no longer flushed, as in a plain script. The time was not measured.

**Test.** `tests/rank/test_side_threads.py`.
