# A job completed with lines missing, after its worker's disk had been full

Status: fixed

**Found by** an independent tester (a model): 230 of 400 lines, or empty logs, with no warning.

**Cause.** Ebbtide flushes the job's streams at a checkpoint and at the end, and ignored all errors. C's library then drops its buffer.

**Fix.** After a flush that the disk has refused, the worker saves and moves nothing more. If its own disk is full, that counts against the
machine, and the job rolls back. Otherwise the job fails, and keeps its work. So does one whose temporary files find no room at a restore: they may
never fit, and the job would buy machines for ever.

A tester then showed just that for a job whose own log filled the disk: 50 attempts. So the machine is blamed only if the job has under a quarter of what
is on it, and the errors of a `logging.FileHandler`, which the job has already had, do not count.
Another tester showed that this cut a log short when others had filled the disk. A handler's errors now count if the machine is to blame.

A job that held over a quarter of the disk still completed with its log cut short. So did any job whose disk had room again by the next checkpoint, since
`logging` only prints its errors. Those errors are now seen as they happen (`dropped_records.py`), and a record counts as dropped unless a buffer has kept it and
later writes it. Who filled the disk is settled at that moment. A job that sets `logging.raiseExceptions = False` is not failed for its log.

A restore or a move that finds no room for temporary files, or for what a build writes, now tries again for 300 s before the job fails (`room.py`).

**Cost.** A job whose own log fills the disk fails, where it completed with a part of the log.

**Test.** `tests/data/test_tight_disk.py`.

**A later fault.** The rule for who has filled a disk added up the files' lengths, so a job with a sparse file failed when another
program filled it. An independent tester (a model) found this. The rule now counts the blocks that the files take, and
`test_a_sparse_file_is_not_what_has_filled_the_disk` shows it.
