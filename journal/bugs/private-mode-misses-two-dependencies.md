# Private mode misses a common log's length, and a folder that serves as a lock

Status: partly fixed

**Found by** its author (a model), by reasoning. `tell` or `fstat` on a log that several ranks append to gave the length of the
rank's own part. And every rank's `mkdir` of one name succeeded, so each could think that it came first. So did every rank's `flock`.

**Cause.** Both must be allowed with no shared file system. Python asks for the position and size of each file that it opens, and `makedirs` ignores
the error, so the calls do not show whether the job uses the answer.

**Fix.** The coordinator settles which `mkdir` came first. A lock counts as a need, and so does [a question about the length](../a-common-logs-length.md).
[The options](../files-like-mpiexec.md) are in the journal.

**Left.** A folder's times and count of links are those of the rank's own copy, and `stat` does not show whether they are wanted. And a rank that looks for a folder, and then makes
it, does not find the one that another has made. To call that a need would stop `if not exists: mkdir`. To ask the coordinator at each lookup would stop constructors that
all clear one output folder, which 0.5.0 allowed.

A question about the length is heard by wrappers of libc's functions. A raw system call, or `fstatat` with an empty name, goes round them, and silently gets
the length of the rank's own part. This part has no test of its own.

**Test.** `TakesTheLead`, `LocksToLead` and `HeadsAnEmptyLog` in `tests/data/test_like_mpiexec.py`, and `tests/directory/test_ways_to_learn.py`. What is left is in
`tests/known_issues/test_private_directories.py`.
