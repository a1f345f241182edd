# A block's own file stayed behind at a plain resize

Status: fixed

**Found by** an independent tester (a model).

**How it showed.** After a shrink and a growth, a block's log had only the lines since the move. A program that read it gave a
wrong answer, with no warning.

**Cause.** A file written within 20 ms before a build counted as that build's, and later rebuilds set it aside. Putting it back counted
as a use by the arriving block, so the file was taken for a shared one.

**Fix.** Ebbtide's own work on files during a build is put down to no block. A build's files are found by comparing the folder before and after.

**Test.** "files of the blocks that stay" in `tests/data/test_drawn_files.py`, whose generator found it too.
