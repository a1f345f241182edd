# A completed job keeps copies of the files that it removed last

Status: fixed

**Found by** an independent tester (a model). A job moved a private folder into its directory and completed. The store still had the removed file under `removed-contents/`.

**Cause.** A worker stores an outside file before a rank removes it, and drops the copy once later checkpoints have passed the removal (`Notices.forget_before`).
Neither the job's end nor the archiver's sweep dropped what was left.

**Fix.** The sweep of a completed job drops them, with the ranks' memory.

**Test.** `tests/directory/test_users_files.py`.
