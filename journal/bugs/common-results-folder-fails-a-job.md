# Jobs that shared a new results folder failed at a rollback

Status: fixed

**Found by** an independent tester (a model). Two jobs called `makedirs` on one folder, and wrote a file each. The one that had made it failed after a rollback.

**Cause.** The undo could not remove the folder, so it was stale, with every path below it.

**First fix.** A folder that holds only others' files is theirs. The job's first repeated `mkdir` of it succeeds.

The tester's script later failed once more in that way. If two jobs make the folder at the same moment, both undo it. One could then remove it just as the other was judging it, or the other had recorded it as an old folder.
Two jobs in threads showed that in 52 of 200 runs, and in none after the fix. Now a folder that has gone meanwhile is not stale, and a rank's `mkdir` is recorded as that of a missing name even if another has just come first. Neither adds work to a call.

**Its cost.** A rollback looks into each folder that it could not remove. That was not timed.

**What that left.** A rollback removes a folder that the job has made if it is still empty, and the job then makes it again. Another program that has found the folder earlier, and first writes there just in between, gets `ENOENT` (12 of those 200 runs).
Nothing shows that another has looked. To leave every folder in place would make a job skip what it does under `if not exists`, and keep its `mkdir` locks taken.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
