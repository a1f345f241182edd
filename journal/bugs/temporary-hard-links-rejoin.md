# Hard links in `TMPDIR` that a hook had parted were one file again after a move

Status: fixed

**Found by** the generator of file operations, with seed 63. One of the two names had the other's contents.

**Cause.** The rebuild made its link again, and the restore wrote both names in place. In the same code, a new link whose name sorted first
took the place of a file that the build held open.

**Fix.** Every link is saved, and the build's files are joined and parted to match before any is written. An open file keeps its inode.

**Test.** `tests/ranks/test_temporary_folders.py`.
