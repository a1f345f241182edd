# A completed job keeps copies of the files that it removed last

Status: open

**Found by** an independent tester (a model). A job moved a private folder into its directory and completed. The store still had the removed file under `removed-contents/`.

**Cause.** A worker stores an outside file before a rank removes it, and drops the copy once later checkpoints have passed the removal (`Notices.forget_before`).
Neither the job's end nor the archiver's sweep drops what is left, so those copies take room until the job is deleted.

**Test.** `tests/known_issues/test_users_files.py`.
