# In a half-copied store, a resumed job does without a file that it had removed

Status: fixed

**Found by** an independent tester (a model). With no shared folder, a job had removed an outside input since its last save, and failed. It was resumed when a copy had brought its checkpoint, but not
`removed/` and `elsewhere/`. It completed with 0 for 42, and the file was not put back.

**Cause.** Those objects are written after the checkpoint, so nothing names them, and their absence passes for "none".

**First fix.** Within seconds of a job's stop, the leader records how many such objects it has. In a store that has been copied since, a resumed job waits until as many are there, or until it is resumed again.

At first that second resume counted even before the store had been asked, and also ended the [check for changes since a backup](restored-job-repeats-an-outside-change.md), as another tester showed. It now does neither.

**Its cost.** The count comes from a listing that was made already. In a copied store, such a job starts up to 2 s later.

**What that left.** Nothing is counted if the controller stops before that listing, as after a crash or a quick `down --now`, or if an earlier release stopped the job. To cover a crash, every change of an outside file
would have to wait for the leader's commit, and jobs could no longer run on without a controller.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so today's jobs store no such objects, and cannot meet this bug.

A job that an earlier release ran still has them, and they are what stops it by name. The wait was at first deleted with the undo, so such a job went on silently in a half-copied store. A review of the deleted tests found that.
The wait is back, and goes by the count that the earlier release has recorded.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**The last gap.** A job of an earlier release has no count if it was running at a crash or a `down --now`, or if ed243df4 stopped it. Those releases also wrote 0 both for "none" and for "not counted".
Nothing tells objects that are on their way from none. We first left that open, so as not to stall the running jobs of a cluster that is moved and upgraded at once. But a wait costs less than a wrong answer.

**Second rule.** A record of format 3 or 4 whose job has run, and which has no count, is read as having more objects than any store can show. So in a store that is younger than the job, it waits by name until its owner
resumes it. A job that b21e84fa suspended with its ranks held at the checkpoint has no such objects, and does not wait.
The owner's word, like the count, holds for that one copy of the store. The doubt ends only when the job iterates again, which shows that its workers have read the objects and let it run.
It goes by the time of the submission, since a new leader may record an old checkpoint, and so renew the time of the last save.

**Cost.** One `ebbtide resume JOB` for each such job, and only if the store has been copied since the job was submitted.

**Tests.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py` and `tests/control/test_copied_store.py`.
