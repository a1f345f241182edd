# An ordinary user's restore emptied the cluster, and stopped at a read-only folder

Status: fixed

**Found by** an independent tester (a model), who ran [the mended backup and restore](backup-goes-on-after-an-error.md) without root. A suspended job had been shipped with a read-only folder.
The restore deleted most of the cluster's directory and stopped there, and would each time. A folder that a job had closed stopped the backup, with the cluster down. No release had this.

**Cause.** A job's last tree can stay in `job-directories` after `down`, with the job's own modes. The restore now deletes where it used to rename, and both stop at the first error.

**Fix.** Both first open those trees, which no later attempt uses. The restore makes any other folder writable once it has been copied aside.

**Test.** `test_an_ordinary_user_backs_up_and_restores_though_folders_are_closed` in `tests/upgrade/test_backups.py`.
