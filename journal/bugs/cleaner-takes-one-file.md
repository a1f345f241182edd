# A cleaner took one file, and the job completed without it

Status: closed; what is left is no bug

**Found by** an independent tester (a model). A job unpacked an archive of old files, one was removed for its age, and the result was 640 for 1650.

**Cause.** A mark as old as the tree's oldest file stood in for a check, and was dated only when the tree was built.

**Fix.** Before a tree is saved or moved, every name that its listing and journal say is there must be there. That takes one `lstat` for each.

The journal also logs the start and end of each call on a name. So a removal is noticed even if the job itself removes and remakes that name between the same two saves.

*A renamed folder.* Every loss below [a folder that the job renames](busy-folder-loses-files.md) was at first excused, since other ranks' calls there may be recorded under the old path.
Each call now finds out whether it has met such a rename. Only the name that it has worked on is then left unchecked, until the next save.

*`TMPDIR` and `/dev/shm`.* These travel in the rank's image, and have no journal. The worker now remembers the names that the rank's calls have left there (`directory/home_names.py`).
It checks one before it is made again, and all at each capture and at the rank's end. On a cluster, a job that had lost one of ten such files rolled back once and gave the right sum.
An independent tester (a model) found that a child which was killed within such a call turned the check off. Such a call now counts as over.

**Cost.** To make and remove a file takes 918 to 1,415 µs in the job's directory, against 785 to 1,537, and 334 to 673 µs in `/dev/shm`, against 345 to 541 (three runs each, on a busy host).

**Left.** That unchecked name, wherever it occurs in the tree. The racing call has gone through a descriptor, so its worker does not know in which folder it has landed.

**Test.** `tests/directory/test_own_tree.py` and `tests/directory/test_home_names.py`.

**Why it was once closed.** `mpiexec` notices no removal at all. One of ten inputs was removed from outside while a program ran under MPICH 5.0.2, and it gave 48 for 55, with status 0.
So Ebbtide's check is an extra, and where it misses, the job gets what it would have got anyway. The [limits](../../docs/limits.md#as-under-mpiexec) say to keep cleaners out.

**Opened again, and closed.** An independent tester (a model) noted that the loss remains, and we reproduced it: after such a race the job is saved without the file, and nothing is said.
Two engineers (models) then ran it under MPICH 5.0.2. In the first run, one of two inputs was removed from outside, and the script printed the other with status 0. In the second, one rank removed `running/table` while another
renamed `running`, and `table` was removed from outside. The job went on without it, with status 0, three times in three. No move or rollback has a part in this.
