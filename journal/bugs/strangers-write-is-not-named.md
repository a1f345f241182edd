# A stranger's write to an outside file can go unnamed

Status: partly fixed

**Found by** its author (a model). Seed 1109 of `python -m tests.directory.second_writer` showed it. The write survives, and the job goes on with it in the file.

**Cause.** It falls within one of the job's own calls, so the file's time does not show it. The proof read only the pieces of 1 MiB that the job had changed.

**Fix.** Before a file first changes after a save, the journal gets the checksums of all its pieces. A rollback names the file if any other piece differs.

**Cost.** The first append to a log of 60 MiB after each save takes 19 to 20 ms, against 2 to 5 (three runs each).

**Left.** That is done only up to 64 MiB. The rank waits while the file is read, so a job that adds a row to a file of a terabyte would stand still for most of its time.

**Test.** `tests/directory/test_others_data.py`. What is left is in `tests/known_issues/test_files.py`.
