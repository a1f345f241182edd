# Two odd names lost their files in silence

Status: fixed

**Found by** an independent tester (a model). After a resumption, an open file whose name ends with " (deleted)" got none of the later writes, and a file with a path of 4,000 bytes was gone.
A named pipe's mode went from 666 to 644, a folder's time of 0 became the present, and a file's group was lost.

**Cause.** `/proc` marks a removed file by that ending, and we believed it. The host's path for a file is longer than the rank's, and ENAMETOOLONG was taken for the program's own mistake. A pipe was made under the umask, a time of 0 meant that none was kept, and no owner was kept at all.

**Fix.** A name with that ending counts as removed only if it does not lead to the same inode. That holds for the working directory and the program too. A call that would make a path of over 3,500 bytes stops the job by name,
also if it renames a folder above one. A pipe gets its mode, and a time of 0 is kept as 1 ns. A listing has a file's user and group if they are not the job's own, and a restore sets them as far as it may.

**Cost.** A rename that lengthens a folder's path walks the folder once more.

**Test.** The tests of names in `tests/launcher/test_loose_ends.py`, and the last of `tests/directory/test_room.py`.
