# Its owner's own edit made an older job count as somebody else's work

Status: fixed

**Found by** an independent tester (a model), who tried to break [the bounds on another's work](anothers-work-leaves-the-folder.md). On a cluster with users, a job of 0.6.0 got its owner's `put` after the upgrade. Its `../result` then came to `_parent`. No release had this.

**Cause.** An older record does not say who has made its edits, so any edit counts as another's. The new one was counted among them.

**Fix.** The record is settled before a new edit is added.

**Test.** `test_its_owners_first_edit_does_not_make_an_older_job_anybodys` in `tests/control/test_trust.py`.
