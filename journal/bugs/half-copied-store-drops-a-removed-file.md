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

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
