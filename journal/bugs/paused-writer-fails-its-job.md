# A host that is paused within an outside write fails its job, even with a shared folder

Status: fixed

**Found by** an independent tester (a model), once, under load. We reproduced it with real directories and a call that is held back, and not on a running cluster.

**How it shows.** The job rolls back, and stops by name when it next opens that file. It keeps its saved work, and a resume completes it once the paused host has woken or been ended.

**Cause.** The journal shows a call that has begun and a worker that still holds its lock, so the call may yet land. To go on could give [a wrong result](paused-host-changes-a-finished-jobs-files.md).

**No fix was built.** The job cannot go on safely while that host may wake. It could wait in place of failing, but an own host can stay paused for any time, and the job would hold its machines meanwhile.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
