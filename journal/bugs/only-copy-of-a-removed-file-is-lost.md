# A rollback or a failure lost the only copy of a file that the job had removed

Status: fixed

**Found by** an independent tester (a model). A job packed a file, the producer made a new one of that name, and the rollback removed the packed copy.
Another job moved a file into its directory and failed, and the file was nowhere.

**Cause.** The removed bytes were only in the undo journal. That was applied only by a later attempt, only under the file's own name, and was lost with its machine.

**First fix.** Before a rank removes a file that the job has not made, its worker stores it (`store/removed_files.py`), until the removal is saved.
The next attempt puts it back, or beside its name if that is taken. Meanwhile `result --files` fetches it, and the job's error says so if the worker that fails has removed it.

A job that is submitted `--from` a stopped one gets its own copies of those files, and puts them back.

A file that does not fit in the store is still in the journal. The worker also makes a spare copy on the file's disk, and the log says where.
It lies in the highest folder that the job can write, since in the file's own folder it would show in the job's listings, and fail its `rmdir`.
At first it made none if the journal was in a shared folder. But `--from` reads no journal, so it did not put such a file back; that was seen once on a cluster, and then reproduced in a test. With a full store, a removal now costs that copy on any cluster.

**What that left.** With no room in the store, and no room or higher folder on its own disk, the file is only in the journal, and the job's log says so. Only `resume` then puts it back, and with no shared folder it is lost with the machine.
No place that outlasts the machine is left, so the only cure is to refuse the removal. Waiting for room hung a job that deleted files to make some.
`delete` takes the stored copy with the rest of the job. It leaves a spare, which the job's log has named.

**Rule.** [A job changes only what it owns](../a-job-changes-only-what-it-owns.md): any other change stops it beforehand, so nothing is left to undo. The code that this bug was in is gone.

**Cost.** Such a job needs `--own`, or else `--unsaved`, with which its owner accepts that those paths are never rolled back.

**Test.** `tests/snapshot/test_fence.py`, and for earlier releases' jobs `tests/directory/test_older_jobs.py`.
