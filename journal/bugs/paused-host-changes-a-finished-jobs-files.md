# A paused host overwrote a finished job's file, and its locks reached the new attempt

Status: partly fixed

**Found by** an independent tester (a model). A completed job's result went back from step 29 to 14 when a paused host woke. A program could not lock its own HDF5 file.

**Cause.** Only a shared journal could be fenced. A new tree had hard links to the old tree's unchanged files, and locks belong to the inode.

**Fix.** Each attempt marks its start in the store. A worker admits a change elsewhere only within a second of finding no later mark, and a new attempt waits that second.
A new tree has only copies.

**Left.** Nothing stops a call that was admitted before the pause, or a store into a map. With a shared folder the journal shows that, and the job stops by name. With none it does not.

**Test.** `tests/directory/test_others_data.py` and `tests/directory/test_rollbacks.py`. What is left is in `tests/known_issues/test_files.py`.
