# Greenlet blocks ignore the submitter's `PYTHONPATH`, `LD_LIBRARY_PATH` and `PYTHONOPTIMIZE`

Status: open

**Effect.** A block does not find a module or a library that lies only in those folders and was not shipped. If the machine has one of the same name,
the block gets that one. Its assertions run in spite of `PYTHONOPTIMIZE`. The submission makes no remark.

**Cause.** Python and the loader read these variables when a process starts, and a worker's process starts with the machine's.

**Test.** `tests/known_issues/test_environment.py`. With `--runtime processes`, the same job obeys all three.
