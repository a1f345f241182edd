# A disk that was full for an instant left a hole in a file

Status: fixed

**Found by** an independent tester (a model). A neighbour's `fallocate` filled a disk with over 1 GiB free for under 0.1 s. A C program's table had 5,994 of 6,000 rows, and the job completed.

**Cause.** `directory/room.py` believed ENOSPC only if the disk had been nearly full at its last look, up to 0.1 s before. That was meant for a program which tries how much it can reserve.

**Fix.** Only a `fallocate` that changes no byte is excused so, and its event says `reserves`. Every other call's ENOSPC stops the job by name, and so does that of a rename which the tracer makes by copying.
A write that is cut short counts too, whatever the free space, unless the program's size limit or a bad address explains it.

**Cost.** None in time. On a file system where a signal can cut a write short, such a write is now taken for a full disk, since the two cannot be told apart afterwards.

**Test.** `test_so_is_one_that_finds_the_disk_full_for_an_instant_unless_it_only_asks_for_room` in `tests/directory/test_own_tree.py`,
and `test_a_write_that_a_bad_address_cuts_short_is_not_taken_for_a_full_disk` in `tests/snapshot/test_file_events.py`.
