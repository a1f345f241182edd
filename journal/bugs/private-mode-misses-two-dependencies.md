# Private mode misses a common log's length, and a folder that serves as a lock

Status: partly fixed

**Found by** its author (a model), by reasoning. `tell` or `fstat` on a log that several ranks append to gave the length of the
rank's own part. And every rank's `mkdir` of one name succeeded, so each could think that it came first. So did every rank's `flock`.

**Cause.** Both must be allowed with no shared file system. Python asks for the position and size of each file that it opens, and `makedirs` ignores
the error, so the calls do not show whether the job uses the answer.

**Fix.** The coordinator settles which `mkdir` came first. A lock counts as a need, and so do `tell` and `seek` on a Python job's file object.
[The options](../files-like-mpiexec.md) are in the journal.

**Left.** `os.fstat`, `os.lseek`, and the same calls in compiled code or an MPI program, as from `ftell`. C's library and `cat` make them unasked, and `ftell` may make none.

**Test.** `TakesTheLead`, `LocksToLead` and `HeadsAnEmptyLog` in `tests/data/test_like_mpiexec.py`. What is left is in `tests/known_issues/test_private_directories.py`.
