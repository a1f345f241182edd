# A Python program stops when it opens a common log to append

Status: open

**Found by** an independent tester (a model). A program used `open(path, "a")` for each line of a log outside its directory. Somebody else appended a line while it was suspended.
After the resume it failed at once with "the job needs", though a job may append to such a file and run to its end. It keeps its saved work.

**Cause.** Probably that Python's `open` asks for the file's length, which `fabric/c/lengths.c` reports as a use. That was not traced, but the same program runs to its end with `os.open` and `os.write`.

**Test.** `tests/known_issues/test_users_files.py`.
