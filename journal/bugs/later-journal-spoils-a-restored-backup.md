# An undo journal from after a backup was applied to the restored files

Status: fixed

**Found by** an independent tester (a model). The cluster and a job's outside files were restored from one backup. A restart file of a later time appeared among them, and the job completed with 320 for 220.
In another job a sound file was called stale.

**Cause.** The shared folder is not part of a backup, so the journal of the later attempts stayed. It reached back only to their own older checkpoint, and the next attempt undid it as far as that.

**Fix.** The store has a notice of every change in its own history. A journal of which it has none is undone only if it reaches back to where the new attempt begins.
Otherwise it only serves to name the files that are still just as those attempts left them.

**Cost.** A rollback may list the store once more for each older attempt. That was not timed.

**Test.** `test_a_journal_from_after_a_backup_is_undone_only_if_it_reaches_back` in `tests/directory/test_others_data.py`.
