# A stranger's write to an outside file can go unnamed

Status: open

**Found by** its author (a model). Seed 1109 of `python -m tests.directory.second_writer` shows it. The write survives, and the job goes on with it in the file.

**Cause.** It falls within one of the job's own calls, so the file's time does not show it. The proof reads only the pieces of 1 MiB that the job has changed.

**Left.** To see it, the worker would have to hash the whole file after each save. That was not built.

**Test.** `tests/known_issues/test_files.py`.
