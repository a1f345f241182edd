# `run` removes an input that a failed script had moved to `TMPDIR`

Status: fixed

**Found by** an independent tester (a model). A wrapper moved its mesh to `TMPDIR`, and its solver failed before it was moved back. `run` removed the user's only copy, with no remark. Under `mpiexec` it would have lain in `TMPDIR`.

**Cause.** The job's removals come back, and its `TMPDIR` does not.

**Fix.** Unless the job has completed, a removed file is kept and named if a rank's `TMPDIR` has one with its name, its origin, or its size and time. It is the version that was shipped.

**Cost.** No further reads. A failed job's true removal is not applied if a scratch file happens to have the same name.

**Test.** `tests/programs/test_returns.py`.
