# A resumed job lists the copies that its own stop has left

Status: open

**Found by** an independent tester (a model), once, in a load with faults. A job's host was cut off, and its next attempt stopped by name over an outside file.
A plain `resume` then undid the files rightly. The job hashed its folder's listing, and completed with other output than a plain run.

**Cause.** The stop put the old versions beside the files, as `NAME.JOB`, and nothing removes those once a later attempt has undone the files itself.
The stop was probably [that of a paused writer](paused-writer-fails-its-job.md), which was not proved.

**No fix was tried,** for lack of time. A successful undo could remove a copy that is still as it was offered.

**Test.** `tests/known_issues/test_paused_hosts.py`.
