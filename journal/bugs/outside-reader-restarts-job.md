# `tail` on a log in a worker's folder started the job again

Status: fixed

**Found by** an independent tester (a model).

**Cause.** The kernel reports that a file was read, but not by whom. Any reading of a file that a block misses counted as that block's.

**Fix.** It counts only if the job could have made it: through a stream that can read, a program, or compiled code (`unseen_access.py`).
A program stops counting once a round ends with no child or daemon left.
For such jobs the restart stays, since the other choice is a wrong answer. `fanotify` names the reader, but containers often forbid it.

**Test.** `test_another_program_may_read_a_log_that_a_block_misses`. What is left is in `tests/known_issues/test_files.py`.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
