# Blocks run other modules than the job loaded when it was submitted

Status: fixed

**Found by** an independent tester (a model). A module that was found through `PYTHONPATH` or an absolute folder on `sys.path` was read live, so an edit during the wait changed the answer. A folder that was taken off `sys.path` again was not shipped. `import_module("wave")` gave Python's `wave`, not the project's. A linked script imported from beside the link.

**Cause.** Folders were read from `sys.path` once, after the build, and nothing led an absolute folder to its shipped copy.

**Fix.** [The first build](../first-build-in-a-copy.md) notes the import path at every import, and the job's spec maps such folders to their copies, which come first in blocks and their children.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
