# An absolute path into a Python job's project means the user's own file

Status: open

**Found by** the author of the fix (a model). An import or a constructor that writes to such a path does so at `submit` too. A package from `PYTHONPATH` that opens its data by `__file__` sees an edit that was made while the job waited.

**Cause.** [The first build's copy](../first-build-in-a-copy.md) and a block's directory stand in only for relative paths. Such a package's `__file__` is the original's.

**Fix.** None yet. Use relative paths, and keep the package beside the job. These have failed:

| Attempt | Outcome |
| --- | --- |
| Give the package its copy's `__file__` | It then silently missed files outside itself. |
| Mount an overlay on the project, in a user namespace; tried with shell commands, outside Ebbtide | The user's file was kept. But an append to a file of another group failed with `EOVERFLOW`, and renaming a folder with `EXDEV`. An input that was rewritten there kept its old contents outside, which `submit` would upload. |
| Lead Python's `open` to the copy; rejected by reasoning | Compiled code and child programs would still use the original, so one job would see two versions. |

**Test.** `tests/known_issues/test_absolute_paths_at_submission.py`.
