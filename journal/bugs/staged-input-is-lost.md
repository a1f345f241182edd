# `run` removes an input that a failed script had moved to `TMPDIR`

Status: fixed

**Found by** an independent tester (a model). A wrapper moved its mesh to `TMPDIR`, and its solver failed before it was moved back. `run` removed the user's only copy, with no remark. Under `mpiexec` it would have lain in `TMPDIR`.

**Cause.** The job's removals come back, and its `TMPDIR` does not.

**Fix.** Unless the job has completed, a removed file is kept and named if a rank's `TMPDIR` has that very file, or one with its size and time. It is the version that was shipped.
The first version also went by names, and kept items that had been copied there and then moved to `done/`, as an independent tester (a model) found. A file that has moved within the directory now never counts.

**Cost.** No further reads. A failed job's removal is not applied if it had first copied the file to `TMPDIR` with its time.

**Test.** `tests/programs/test_returns.py`.
