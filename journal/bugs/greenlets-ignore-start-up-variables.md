# Greenlet blocks ignore the submitter's `PYTHONPATH`, `LD_LIBRARY_PATH` and `PYTHONOPTIMIZE`

Status: fixed

**Effect.** A block does not find a module or a library that lies only in those folders and was not shipped. If the machine has one of the same name,
the block gets that one. Its assertions run in spite of `PYTHONOPTIMIZE`. The submission makes no remark.

**Cause.** Python and the loader read these variables when a process starts, and a worker's process starts with the machine's.

**Fix.** Every block is now a process, which starts with the submitter's variables.

**Test.** `tests/live/test_start_up_variables.py`.
