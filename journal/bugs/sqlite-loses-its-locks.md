# A program that opened a job's SQLite database missed rows, and lost its own

Status: partly fixed

**Found by** an independent tester (a model), with no fault or move. 0.4.0 was right.

**Cause.** Ebbtide reads the job's files after a build and at each checkpoint, and a process loses its locks on a file when it closes any descriptor
of it. So the program took itself for the last user, and removed the write-ahead log that the job went on writing.

A database in exclusive locking mode had the opposite trouble: Ebbtide's own connection was locked out, and that crashed the worker at each move.

**Fix.** The two locks that a connection with such a log always holds are taken again before the job's code goes on (`sqlite_locks.py`). A locked
database is reached through the job's own connection.

**Still open.** A program that closes the database just while a checkpoint copies it can still find no lock (`tests/known_issues/test_databases.py`).

**Test.** `test_a_database_keeps_its_locks`.
