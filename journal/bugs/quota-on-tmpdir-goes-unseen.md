# A quota that shows only at a close went unseen in `TMPDIR`

Status: fixed

**Found by** its author (a model), from a lead. It was shown with a stand-in for the quota, not on a file system that has one.

**Cause.** A write that fails with `EDQUOT` was heard. But a file system may report a quota only when a file is closed, and only the job's directory was tried for that before a save.
In shared mode `TMPDIR` lies on another disk.

**Fix.** That disk is tried too, if the rank has written there.

**Cost.** One more trial of a disk before each save. That was not timed.

**Test.** `test_a_quota_that_shows_only_at_a_close_is_noticed_in_a_ranks_home` in `tests/directory/test_own_tree.py`.
