# A job completed with lines missing, after its worker's disk had been full

Status: partly fixed

**Found by** an independent tester (a model): 230 of 400 lines, or empty logs, with no warning.

**Cause.** Ebbtide flushes the job's streams at a checkpoint and at the end, and ignored all errors. C's library then drops its buffer.

**Fix.** After a flush that the disk has refused, the worker saves and moves nothing more. If its own disk is full, that counts against the
machine, and the job rolls back. Otherwise the job fails, and keeps its work. So does one whose temporary files find no room at a restore: they may
never fit, and the job would buy machines for ever.

A tester then showed just that for a job whose own log filled the disk: 50 attempts. So the machine is blamed only if the job has under a quarter of what
is on it, and the errors of a `logging.FileHandler`, which the job has already had, do not count.
Another tester showed that this cut a log short when others had filled the disk. A handler's errors now count if the machine is to blame.

**Still open.** That failure at a restore also comes if `TMPDIR` is full only for a moment. And a job that holds over a quarter of the disk still
completes with its handler's log cut short when others fill it, as an independent tester (a model) showed (`tests/known_issues/test_files.py`).

**Test.** `tests/data/test_tight_disk.py`.

**A later fault.** The rule for who has filled a disk added up the files' lengths, so a job with a sparse file failed when another
program filled it. An independent tester (a model) found this. The rule now counts the blocks that the files take, and
`test_a_sparse_file_is_not_what_has_filled_the_disk` shows it.
