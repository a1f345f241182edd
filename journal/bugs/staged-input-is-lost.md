# `run` removes an input that a failed script had moved to `TMPDIR`

Status: partly fixed

**Found by** an independent tester (a model). A wrapper moved its mesh to `TMPDIR`, and its solver failed before it was moved back. `run` removed the user's only copy, with no remark. Under `mpiexec` it would have lain in `TMPDIR`.

**Cause.** The job's removals come back, and its `TMPDIR` does not.

**Fix.** Unless the job has completed, a removed file is kept and named if a rank's `TMPDIR` has that very file, or one with its size and time. It is the version that was shipped.
The first version also went by names, and kept items that had been copied there and then moved to `done/`, as an independent tester (a model) found. Size and time now count only for a file that has not moved within the directory.

**Cost.** No further reads. A failed job's removal is not applied if it had first copied the file to `TMPDIR` with its time.

**Still open.** The file is still lost if the script has copied it there and removed it, has unpacked or rewritten it there, or has put a new file under its old name.
Nothing shows what a file in `TMPDIR` was made from, and going by names kept files that were rightly removed. Keeping every such file under another name was proposed, and not tried.

**Test.** `tests/programs/test_returns.py`. What is left is in `tests/known_issues/test_clients.py`.
