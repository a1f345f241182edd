# A program that opened a job's SQLite database missed rows, and lost its own

Status: fixed

**Found by** an independent tester (a model), with no fault or move. 0.4.0 was right.

**Cause.** Ebbtide reads the job's files after a build and at each checkpoint, and a process loses its locks on a file when it closes any descriptor
of it. So the program took itself for the last user, and removed the write-ahead log that the job went on writing.

A database in exclusive locking mode had the opposite trouble: Ebbtide's own connection was locked out, and that crashed the worker at each move.

**Fix.** The two locks that a connection with such a log always holds are taken again before the job's code goes on (`sqlite_locks.py`). A locked
database is reached through the job's own connection.

That left a gap while a checkpoint copied the database, and the locks of an open transaction were never taken again. Now a lock of the open file
description, which no closing drops, covers each of the job's locks for as long as Ebbtide reads its files. To hold one for good would keep SQLite
from folding its log in when it closes. The suite under load showed just that for an arriving block's database, which was covered through a descriptor that
SQLite had kept from a checkpoint's connection. It is now left out by its inode.

**Test.** `test_a_database_keeps_its_locks`, and `tests/data/test_databases_with_logs.py`.
