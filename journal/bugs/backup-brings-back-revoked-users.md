# A restored backup brings back revoked users

Status: open

**Found by** an independent tester (a model). We reproduced it: a token that was revoked after the backup holds again. The operator's own token never expires, and only a new cluster replaces it.

**Cause.** A token's proof comes from the master key, and whether it holds from the records. A backup has both.

**Proposed fix.** A restore renews every user's serial, unless the replaced records can still be read. The operator's token gets a serial too.

**Test.** Expected to fail, in `tests/known_issues/test_security.py`.

**An attempt.** On a local cluster we revoked one user and renewed another after a backup, and restored it. Both old tokens held again, and the renewed one did not.
We then carried `users list --json` across the restore, and revoked whom it showed as revoked. That closed the first token, but not the second: the list does not show a renewal. It also needs the replaced cluster to answer.

**What stands in the way.** A restore is a plain copy of all folders, so no controller can tell it from a restart. It needs a command of its own, or a record of ended tokens outside the backup.
