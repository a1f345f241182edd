# A restored backup brings back revoked users

Status: open

**Found by** an independent tester (a model). We reproduced it: a token that was revoked after the backup holds again. The operator's own token never expires, and only a new cluster replaces it.

**Cause.** A token's proof comes from the master key, and whether it holds from the records. A backup has both.

**Proposed fix.** A restore renews every user's serial, unless the replaced records can still be read. The operator's token gets a serial too.

**Test.** Expected to fail, in `tests/known_issues/test_security.py`.
