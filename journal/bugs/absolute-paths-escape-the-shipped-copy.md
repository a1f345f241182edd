# An absolute path into a Python job's project means the user's own file

Status: fixed

**Found by** the author of the fix (a model). An import or a constructor that writes to such a path does so at `submit` too. A package from `PYTHONPATH` that opens its data by `__file__` sees an edit that was made while the job waited.

**Cause.** [The first build's copy](../first-build-in-a-copy.md) and a block's directory stand in only for relative paths. Such a package's `__file__` is the original's.

**Fix.** [The build at submission is a traced rank](../whole-folder-and-confined-build.md), and the tracer leads every path into the project to the copy, there and in the blocks.
The project includes its folders on `PYTHONPATH`, which are shipped whole. Any other change stops the build by name.

**Cost.** A job can no longer be steered through a live file in its project; `ebbtide put` does that. On a host that allows no tracing, an absolute path still means
that host's own file, as it does for a program and under `python job.py`.

These had failed before:

| Attempt | Outcome |
| --- | --- |
| Give the package its copy's `__file__` | It then silently missed files outside itself. |
| Mount an overlay on the project, in a user namespace; tried with shell commands, outside Ebbtide | The user's file was kept. But an append to a file of another group failed with `EOVERFLOW`, and renaming a folder with `EXDEV`. An input that was rewritten there kept its old contents outside, which `submit` would upload. |
| Lead Python's `open` to the copy; a prototype within a first build | The user's file was kept. But a constructor that wrote a deck, and ran a program on it, failed: the program read the old deck. |
| Copy each such file at its audit event, and put it back after the build; a prototype too | A line that another writer had appended meanwhile was destroyed, and a child program's write was not seen. |

**Test.** The first four in `tests/job/test_first_build.py`.
