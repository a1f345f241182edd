# A rollback or a failure lost the only copy of a file that the job had removed

Status: partly fixed

**Found by** an independent tester (a model). A job packed a file, the producer made a new one of that name, and the rollback removed the packed copy.
Another job moved a file into its directory and failed, and the file was nowhere.

**Cause.** The removed bytes were only in the undo journal. That was applied only by a later attempt, only under the file's own name, and was lost with its machine.

**Fix.** Before a rank removes a file that the job has not made, its worker stores it (`store/removed_files.py`), until the removal is saved.
The next attempt puts it back, or beside its name if that is taken. Meanwhile `result --files` fetches it, and the job's error says so if the worker that fails has removed it.

**Left.** A file that does not fit in the store is only in the journal, and the job's log says so. Waiting for room hung a job that deleted files to make some.
A job submitted `--from` the failed one does not put the file back, and `delete` takes the stored copy.

**Test.** `tests/directory/test_others_data.py`. What is left is in `tests/known_issues/test_files.py`.
