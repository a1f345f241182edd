# A job file's key below `[env]` becomes a variable

Status: fixed

**Found by** an independent tester (a model). `stdin` at the end of the file was ignored, and the program gave 100 for 5000. `3.10` in that table arrived as `3.1`.

**Cause.** Only tables with fixed keys were checked, and numbers were turned back into text.

**Fix.** Both are refused, with the remedy.

**Cost.** Its effect on speed was not measured.

**Test.** `tests/job/test_first_build.py`.
