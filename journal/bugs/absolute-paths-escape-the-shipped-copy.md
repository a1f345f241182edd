# An absolute path into a Python job's project means the user's own file

Status: open

**Found by** the author of the fix (a model). An import or a constructor that writes to such a path does so at `submit` too. A package from `PYTHONPATH` that opens its data by `__file__` sees an edit that was made while the job waited.

**Cause.** [The first build's copy](../first-build-in-a-copy.md) and a block's directory stand in only for relative paths. Such a package's `__file__` is the original's.

**Fix.** None yet. Giving the package its copy's `__file__` was tried: it then silently missed files outside itself. Use relative paths, and keep the package beside the job.

**Test.** `tests/known_issues/test_absolute_paths_at_submission.py`.
