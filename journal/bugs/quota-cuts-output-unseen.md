# A write that a quota refused went unseen

Status: fixed

**Found by** an independent tester (a model). A job completed with half of its output, since the quota had room again at the next save.

**Cause.** A write's result was heard only if the disk had little free space, and a quota does not show there.

**Fix.** The result of every write is heard.

**Cost.** A short write in the job's directory takes 108 to 118 µs, against 80 to 87. In `TMPDIR` it takes 47 to 52, against 30 to 37 (three runs each, on a busy host).

**Test.** `tests/directory/test_own_tree.py`.
