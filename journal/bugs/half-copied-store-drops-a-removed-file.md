# In a half-copied store, a resumed job does without a file that it had removed

Status: partly fixed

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

**Still open.** A job of an earlier release that has no count, because it was running at a crash or a `down --now`, or because ed243df4 stopped it. Nothing tells objects that are on their way from none.
To hold every such job in a copied store until its owner answers would stall all the running jobs of a cluster that is moved and upgraded at once, though hardly any has changed an outside file.

**Tests.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py` and `tests/control/test_copied_store.py`; for the open part, `tests/known_issues/test_half_copied_store.py`.
