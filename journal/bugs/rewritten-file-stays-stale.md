# A file that was written anew stayed stale on the other workers

Status: fixed

**Found by** an independent tester (a model). A job failed with status 74 after a resume, though its log was right.

**Cause.** Each worker saved its own list of stale files.

**Fix.** A checkpoint and a moving rank also say which files have been written anew.

In between, the worker tells the coordinator. Another believes that if it had found the very same stale file, and now sees a change, since each host may have its own file of that name.

**Cost.** One more entry in a checkpoint for each such file. That was not timed.

**Test.** `tests/directory/test_others_data.py`.
