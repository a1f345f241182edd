# A full disk left no controller

Status: fixed

**Found by** an independent tester (a model), and admitted in part.

**Cause.** A stopping leader spent the reserve on logs. The reserve held no inodes. A standby had no room to copy a paused leader's
database.

**Fix.** Logs are [saved within a budget](l11-crash-cuts-a-log.md). The reserve has 32 empty files, and free space counts inodes. An
empty database with a long tail is kept, and the copy overwrites it, so no other program can take that room meanwhile.

**Cost.** `records/` takes the database's size once more for each standby.
**With no room left,** no further paused leader could be replaced. Reusing its file was rejected, since it may still write there. So was
truncating it: another program would take the room. The successor now waits 3 s for it to resign, kills it, and needs no copy. It finds the
process by the lock on its claim. A first version killed it after five failed takeovers, but those had used up the reserve.

The expected failure had all its leaders in one process, so it was replaced by a test with a stopped process and no room at all.

**Test.** `tests/store/test_full_disk.py`.
