# A Python program stops when it opens a common log to append

Status: fixed

**Found by** an independent tester (a model). A program used `open(path, "a")` for each line of a log outside its directory. Somebody else appended a line while it was suspended.
After the resume it failed at once with "the job needs", though a job may append to such a file and run to its end. It keeps its saved work.

**Cause.** Python's `open` asks for the file's length, which `fabric/c/lengths.c` reports as a use. `rank/intentions.py` excuses that, but only ranks that began in private mode loaded it.

**Fix.** Every traced rank's Python loads it, since a restore may begin to watch the rank's reads.

**Cost.** A program's `PYTHONPATH` has one more folder in shared mode too, and each Python that it starts takes [a few milliseconds longer](../a-common-logs-length.md).

**Test.** `tests/directory/test_users_files.py`.
