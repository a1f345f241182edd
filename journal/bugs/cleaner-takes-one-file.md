# A cleaner took one file, and the job completed without it

Status: partly fixed

**Found by** an independent tester (a model). A job unpacked an archive of old files, one was removed for its age, and the result was 640 for 1650.

**Cause.** A mark as old as the tree's oldest file stood in for a check, and was dated only when the tree was built.

**Fix.** Before a tree is saved or moved, every name that its listing and journal say is there must be there. That takes one `lstat` for each.

**Left.** A removal is missed if the job removes and makes that name before it, and makes it again after it, all between two saves. A Python job's `TMPDIR` has no journal, and is not checked.

**Test.** `tests/directory/test_own_tree.py`. What is left is in `tests/known_issues/test_files.py`.
