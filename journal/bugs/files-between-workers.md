# A block that reads other blocks' files gets an answer that depends on the workers

Status: fixed

**Found by** an independent tester (a model). Each block saved a part, and after a barrier block 0 joined all that `glob` found. On two workers
it joined half of them, and `check` passed the job. The same happened when the blocks took turns in one HDF5 file. 0.4.0 does the same.

**Cause.** Each worker has its own directory, and files pass between workers only with blocks. For the same reason a block does not see that a step on
another worker has removed a file, and the size of a log counts only a part if several blocks or a program may append to it.
A table that each worker makes when it is missing may differ in a time stamp, as `.mat` and `.gz` files do. A block that reads the other version after
a move starts the job again, where 0.4.0 went on.

Another tester (a model) found that a fetch gives two workers' parts of one log only once if their bytes are equal, since it takes them for copies.
No fix of that was tried.

**Tried.** `check` now warns if a step or `result` reads, through Python or h5py, a file that another block's has written. It cannot fail the job,
since one that makes the file where it is missing is right.

No code was written for the cluster. The right answer needs a file system that the workers share, or files that travel with every message.
A worker cannot stop the job either: a listing that lacks other workers' files looks like that of a block which lists its own.

**Test.** `tests/known_issues/test_files_between_blocks.py`, and the last test of `tests/job/test_check.py`.

An independent tester (a model) found that a block's own `fort.21` does not come with it, so the job starts again. The cause was not traced, and no fix was tried.

**Since 0.5.0** every block is a process, and [its files are compared with those of `mpiexec`](../files-like-mpiexec.md). That ended what was left, and the tests are in `tests/data`.
