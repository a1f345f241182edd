# Two kinds of SQLite database with a write-ahead log do not move

Status: fixed

**Found by** an independent tester (a model).

| the job | how it shows | in 0.4.0 |
| --- | --- | --- |
| Its build opens the database under a name that it draws in `TMPDIR`. | After a move or a resume, the next write fails the job with "unable to open database file". | It failed too. |
| Its build turns the log on, and a step turns it off. | The worker crashes with "disk I/O error" as it restores the database, at a move or a resume, and the job rolls back. | It lost rows, with no warning. |

**Cause.** A temporary database was restored into memory, where it can have no log. That also parted any such database from its file, so that a second
connection by name missed later rows. In the second case, the log counted as a file that a hook had removed, and was removed under the rebuild's connection.

**Fix.** A temporary database is restored into its file, and gets its first name back. The log of an open database is left to SQLite.

**Test.** `tests/data/test_databases_with_logs.py`.

**A later fault.** A temporary database that its build had removed was given back a name that it never had, so the job started again. An independent tester (a model)
found this, and `test_a_temporary_database_that_its_build_has_removed_moves` shows it.
