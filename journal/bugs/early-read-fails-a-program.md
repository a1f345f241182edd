# With no shared folder, a program failed if one rank rewrote a file that others had read long before

Status: fixed

**Found by** an independent tester (a model). All ranks read a shipped restart file, and rank 0 wrote it anew at the end. The job failed by name, and again at a resume.

**Cause.** A program has no iterations, and reads of an open file are not traced. So nothing showed when a rank had read it last.

**Fix.** A program's ranks [announce](private-mode-does-not-order-by-messages.md) a change to a file too, and the tracer stops at `close`.
A rank that has opened and closed a file before any announcement needs nothing. One that still has it open or mapped needs it, as before. So does one that has looked at it over eight times, since it may be waiting for the change.

At first a file counted as closed though `O_PATH` or an unread message held it, and the rank silently saw the old one. An independent tester (a model) found that, and both now count.

**Cost.** In such a program, to open and close a file of its directory takes 797 to 924 µs, against 199 to 311, and any other file 190 to 211 µs, against 141 to 197 (three runs each, on a busy host).

**Test.** `test_a_program_may_rewrite_a_file_once_its_other_ranks_have_closed_it` in `tests/directory/test_on_a_cluster.py`, and `tests/directory/test_private_mode.py`.
