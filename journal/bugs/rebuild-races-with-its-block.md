# A rebuild and its running block met in a file outside the working directory

Status: fixed

**Found by** the suite under load, and by an independent tester (a model). The steps made and removed a file that the build writes too. One read the
rebuild's text, or did not find its own file. A rotated log got a moved block's records.

| cause | fix |
| --- | --- |
| A restore removed the path again, though another block had made it in its next step. | Only the rebuild's own file is removed. |
| To look for the file, make it, mark it and remove it were separate calls. | Workers take turns, by a lock on the folder, and a rebuild makes the file with `O_EXCL`. |
| A command wrote into the rebuild's file, which stayed hidden. | A path that a command names, and that has come back before, is not hidden. |
| A program cannot be made to take turns. | A block whose hooks have made such a path again is built only once it has stopped. |
| The rebuild had opened a log that the block then rotated. | Its descriptor is given the file that has the name now. |
| Another block's new log could get both the descriptor and the inode of a rotated one, which then seemed renamed. | A handler's file is followed only while the handler holds that descriptor. |

Which of the first two the suite met is not known. Beside busy loops, the test whose program makes the file failed 3 times in 32 before the fix, and never in 32 after it.
The last row comes from reading, after the test of rotation had lost a record once in 53 such runs. It has since passed 96, which is too few to prove that cause.

**Cost.** A move of such a block pauses the job for its build.

**Test.** The last four tests of `tests/ranks/test_files_elsewhere.py`, and `RotatesALogElsewhere`. The lock has no test of its own.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
