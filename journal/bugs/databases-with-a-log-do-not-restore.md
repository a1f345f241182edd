# Two kinds of SQLite database with a write-ahead log do not move

Status: open

**Found by** an independent tester (a model).

| the job | how it shows | in 0.4.0 |
| --- | --- | --- |
| Its build opens the database under a name that it draws in `TMPDIR`. | After a move or a resume, the next write fails the job with "unable to open database file". | It failed too. |
| Its build turns the log on, and a step turns it off. | The worker crashes with "disk I/O error" as it restores the database, at a move or a resume, and the job rolls back. | It lost rows, with no warning. |

**Cause.** Not traced. The second error comes from the backup that `put_in_database` makes into the rebuild's database, which has its log on.

**Fix.** None has been tried.

**Test.** `tests/known_issues/test_databases.py`.
