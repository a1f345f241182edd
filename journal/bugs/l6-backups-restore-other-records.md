# A backup that was copied over another restored other records

Status: fixed

**Found by** independent testers (models).

**Cause.** A clean stop deleted SQLite's log, so an earlier copy's log was played over the newer database. Of two databases the
higher number won, and the restored one was deleted. The checkpoint store's only mark was a folder that is usually empty.

**Fix.** A stop leaves an empty log, which overwrites the stale one. Two databases that each have their claim can only come from
copying, so they are refused, and both are named. The mark is a file. The manual has the steps, and a test runs them.

**Test.** `test_the_manuals_backup_restores_deleted_and_suspended_jobs`, and the last two of `tests/store/test_record_checks.py`.

**What lost.** A file that names the current database would have chosen without asking. But a paused leader could write it late,
which looks just like a restore.

**etcd** had no such guard at first. A member now lists its log's files when it stops, and does not start beside any other
(`test_a_backup_that_is_copied_over_a_longer_log_is_refused`). A backup by an earlier release has no list.
