# Private mode misses a common log's length, and a folder that serves as a lock

Status: open

**Found by** its author (a model), by reasoning. With ranks as processes, `tell` or `fstat` on a log that several ranks append to gives the length of the
rank's own part. And every rank's `mkdir` of one name succeeds, so each may think that it came first.

**Cause.** Both must be allowed with no shared file system. Python asks for the position and size of each file that it opens, and `makedirs` ignores
the error, so the calls do not show whether the job uses the answer. No fix was tried.

**Test.** `tests/known_issues/test_private_directories.py`.
