# A listener whose name had gone spoiled every save

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** A rank listened on a Unix socket whose folder it had removed, or whose name it had bound again. Every restore failed in `bind`.

**Cause.** The image had the address that the socket was first bound to.

**Fix.** The capture finds the names that lead to the socket's inode. One with no name is bound under a scratch name, which is then removed. The names
of closed sockets are restored too.

**Test.** `test_whatever_becomes_of_a_file_that_is_held_the_rank_is_restored` in `tests/snapshot/test_restorable.py`.
