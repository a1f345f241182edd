# A stranger's write to an outside file can go unnamed

Status: fixed

**Found by** its author (a model). Seed 1109 of `python -m tests.directory.second_writer` showed it. The write survives, and the job goes on with it in the file.

**Cause.** It falls within one of the job's own calls, so the file's time does not show it. The proof read only the pieces of 1 MiB that the job had changed.

**First fix.** Before a file first changes after a save, the journal gets the checksums of all its pieces. A rollback names the file if any other piece differs.

**Its cost.** The first append to a log of 60 MiB after each save takes 19 to 20 ms, against 2 to 5 (three runs each).

**What that left.** That is done only up to 64 MiB. The rank waits while the file is read, so a job that adds a row to a file of a terabyte would stand still for most of its time.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
