# A full disk left no controller

Status: partly fixed

**Found by** an independent tester (a model), and admitted in part.

**Cause.** A stopping leader spent the reserve on logs. The reserve held no inodes. A standby had no room to copy a paused leader's
database.

**Fix.** Logs are [saved within a budget](l11-crash-cuts-a-log.md). The reserve has 32 empty files, and free space counts inodes. An
empty database with a long tail is kept, and the copy overwrites it, so no other program can take that room meanwhile.

**Cost.** `records/` takes the database's size once more for each standby.

**Test.** The last three of `tests/store/test_full_disk.py`.

**Left.** Once each standby's room is used, and while another program takes all that is freed, no further paused leader can be replaced.
Reusing the paused leader's file was rejected, since it may still write there. So was truncating it: that program would take the room.
`tests/known_issues/test_stores.py` shows it.
