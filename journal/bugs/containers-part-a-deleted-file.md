# Hosts that are containers on one computer parted a deleted file that their ranks shared

Status: fixed

**Found by** an independent tester (a model). Two ranks counted by turns in a removed scratch file, on two hosts with their own process ids and one volume. After a suspension the job completed with 50 in place of 100.

**Cause.** A tracer looked for other holders in `/proc`, and took a local file system to mean that all of them show there. A named pipe that two ranks held had the same fault.

**Fix.** With each capture, every worker lists the deleted files and named pipes that its ranks hold, by inode. The coordinator refuses the hold if one that is to be copied has two holders, and either can write.
Ranks that stay in a move are listed too. The search by tracer has gone, and so have the marks that told which scratch files are a rank's own on Lustre. `/proc` is still searched for a file outside the job's folders, which any program may hold.

We did not let an unwritten file be parted, with a stop at a later write. This very program has not written its file when it is suspended, so its checkpoint could never have led to the end. A refused save lets it finish.

**Cost.** A move reads the descriptors and maps of each rank that stays: 0.31, 0.49 and 0.24 ms for a small Python rank, on a host with a load of 52 on 32 cores. A save no longer searches other processes, and on a cluster file system a rank's own removed files no longer keep it from being saved.

**Test.** `tests/snapshot/test_sharing.py`, and the tests of shared deleted files in `tests/runtime/test_saving.py` and `tests/network/test_ranks.py`.
