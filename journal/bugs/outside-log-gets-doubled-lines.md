# A log outside the directory gets doubled lines if its journal is lost

Status: fixed

**Found by** its author (a model). The job runs to its end, and then fails with status 74 and the name of the file.

**Cause.** With no shared folder, the proof of which lines are the job's is lost with its machine. A log that others append to cannot be cut back either.

**What that left.** To cut without proof would destroy others' lines, and to store the proof would take a stored object for each line. To stop at the first append [would strand the job](../writes-elsewhere.md), which the manual promises will run to its end.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
