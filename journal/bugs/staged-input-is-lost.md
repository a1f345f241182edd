# `run` removes an input that a failed script had moved to `TMPDIR`

Status: fixed

**Found by** an independent tester (a model). A wrapper moved its mesh to `TMPDIR`, and its solver failed before it was moved back. `run` removed the user's only copy, with no remark. Under `mpiexec` it would have lain in `TMPDIR`.

**Cause.** The job's removals come back, and its `TMPDIR` does not.

**What failed.** The first fix kept a removed file if a rank's `TMPDIR` had that very file, or one with its size and time. It missed a file that had been copied, unpacked or rewritten there, or whose name had been
used again, since nothing shows what a file in `TMPDIR` was made from. Going by names kept files that were rightly removed.

**Rule.** Whatever a sync overwrites or removes is kept in `.ebbtide-kept/JOB`, whether or not the job completes. Nothing looks at `TMPDIR` any more. See [syncing](../syncing.md).

**Cost.** One rename for each such file, and its room on the disk until the user deletes it.

**Test.** `tests/programs/test_returns.py`.
