# A takeover on a full disk could use up the room of two standbys

Status: fixed

**Found by** the test suite, in one run on busy cores.

**Cause.** A copy frees the unused tail of its room. If another program took that at once, SQLite could not turn the write-ahead log on, so the
finished copy was deleted, and the next try took another standby's room. A successor also tried the rooms by name, even a nearly empty one.

**Fix.** The mode is written into the copy's header, which needs no space. The largest room is taken.

**Test.** `tests/store/test_full_disk.py::test_a_copy_needs_only_the_largest_room_though_all_that_it_frees_is_taken`.
