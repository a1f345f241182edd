# `ebbtide.run` left a file empty that the job had not closed

Status: fixed

**Found by** an independent tester (a model), with a stream in a global or in `sys.stdout`. `check` then warned of a difference that a cluster did not show.

**Cause.** Only a block's context held the stream, and Python's exit does not finalize that.

**Fix.** A run and a check end by flushing the files that were opened during them.

**Test.** `tests/ranks/test_files_left_open.py`.
