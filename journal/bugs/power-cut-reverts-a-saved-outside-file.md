# After a power cut a job went on with old bytes in a file elsewhere

Status: fixed

**Found by** an independent tester (a model). The file had its new time and its old contents, so it passed for the checkpoint's.

**Cause.** Such files were synced only on network file systems.

**Fix.** Changed files and their folders are synced before a checkpoint is stored, before a rank moves, and before an undone record is removed.

**Cost.** Each save and move waits for those syncs. That was not timed.

**Test.** `tests/directory/test_others_data.py`.
