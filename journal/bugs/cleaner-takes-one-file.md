# A cleaner took one file, and the job completed without it

Status: partly fixed

**Found by** an independent tester (a model). A job unpacked an archive of old files, one was removed for its age, and the result was 640 for 1650.

**Cause.** A mark as old as the tree's oldest file stood in for a check, and was dated only when the tree was built.

**Fix.** Before a tree is saved or moved, every name that its listing and journal say is there must be there. That takes one `lstat` for each.

The journal also logs the start and end of each call on a name. So a removal is noticed even if the job itself removes and remakes that name between the same two saves.

**Left.** A Python job's `TMPDIR` has no journal, and is not checked. Its files keep their times through a move, so a cleaner can take an old one, as it can under `mpiexec`.
Nor is a removal noticed below [a folder that the job renames](busy-folder-loses-files.md) between the same two saves.

**Test.** `tests/directory/test_own_tree.py`. What is left is in `tests/known_issues/test_files.py`.
