# `check` ignores the `threads` of a program's job file

Status: fixed

**Found by** an independent tester (a model). With `threads = 4` each rank had one, so `check` judged another computation than a cluster would run.

**Cause.** The key was not passed on.

**Fix.** The check's ranks get those threads, and it starts fewer workers to make room for them. Its time for such programs was not measured; others do the same work as before.

**Test.** `tests/programs/test_check_threads.py`.
