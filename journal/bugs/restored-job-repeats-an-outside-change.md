# A job from a backup repeats a change to an outside file in silence

Status: partly fixed

**Found by** an independent tester (a model). A total came to 102 for 101, in a file that the job had first touched after the backup.

**Cause.** The notices and the journal go back with the backup.

**Fix.** The store's mark shows when the store was copied to its place. A job that saved or was submitted before that may have run on in between, so its workers are told that span (`directory/unnoted.py`).
The job stops by name before it appends to a file that was last changed in the span, changes it in place, or replaces, renames or removes it after reading it. It may read such a file, or write it anew.
The user puts the file back or touches it, and resumes. A job that starts `--from` it has the same spans.
We first took the mark's `ctime`. A tester (a model) showed that `chown -R` or a backup by hard links then stopped right jobs, so a folder's mark is now dated by its birth, where the file system keeps that.

**Cost.** The links' version rose to 9. A move of the store looks like a restore, so a job then also stops over a file that others changed between its last save and the move. The reads of such a job are traced from then on.

**Still open.** A restore that keeps the mark's time, as by a file system's snapshot, Garage's disks, `rsync` over the old folder or a rename of the backup, gives no span, or too short a one. Nor is a file noticed that has been removed or emptied, or that was changed again after the restore.
A mark on each outside file, in an extended attribute, would need no clock. It was not built, since it would stay on users' files and NFSv3 has none.

**Test.** `tests/directory/test_unnoted.py`, and the last test of `tests/control/test_copied_store.py`; for the rest, `tests/known_issues/test_files.py`.
