# A map of a read-only file could not be restored

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** An ordinary user's rank in plain mode made a file with mode 0444, mapped it to write, and closed it. Every restore failed with
EACCES.

**Cause.** Only descriptors were checked for whether they could be opened again.

**Fix.** A restore lifts the mode of the user's own file for the moment of the `open`, for maps and descriptors alike. Another user's file that cannot
be opened refuses the save.

**Test.** `test_whatever_becomes_of_a_file_that_is_held_the_rank_is_restored` in `tests/snapshot/test_restorable.py`.
