# A resumed job lists the copies that its own stop has left

Status: fixed

**Found by** an independent tester (a model), once, in a load with faults. A job's host was cut off, and its next attempt stopped by name over an outside file.
A plain `resume` then undid the files rightly. The job hashed its folder's listing, and completed with other output than a plain run.

**Cause.** The stop put the old versions beside the files, as `NAME.JOB`, and nothing removes those once a later attempt has undone the files itself.
The stop was probably [that of a paused writer](paused-writer-fails-its-job.md), which was not proved.

The same happened if the user copied the old version back, or if the job wrote the file anew and so never stopped.

**First fix.** A copy goes once the job is past it: when an attempt begins and finds the file as the job expects it, and when the job writes the file anew, which would have destroyed the old version anyway.
It is removed only if it has the offered size, time and bytes. Those are compared with the file itself in the first case, and with the journal in the second. A copy that somebody has edited stays.
So does a second version of a removed file, which somebody else has made and the job has removed too, since nothing else holds it.

That first fix removed a user's own backup which had that name and those bytes, as an independent tester (a model) showed. So the store now has a note of each copy that a worker makes, by its inode and `ctime`, and no other file is removed.

**What that left.** A copy with no note stays, and the job may list it: one that 637d5ffb made, one whose note the store did not take or cannot be asked for, and one that has got another mode or link since. Nothing tells those from a user's own.

**Its cost.** One stored object for each copy. Each attempt makes one more `lstat` for each outside file that it knows, and reads a copy before it removes it. That was not measured.
Once a job has written the file anew, a job that starts `--from` its earlier checkpoint no longer finds the old version beside it.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
