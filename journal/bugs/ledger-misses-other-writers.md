# A table's ledger does not know every writer

Status: open

**Found by** an independent tester (a model). A script appended about 1,000 rows a second while three jobs' rows were taken back. It lost 6 rows of 18,062, and in another run the fetch had not ended after a minute.

**Cause.** [The ledger](../runs-that-append-to-one-file.md) was flushed between a rollback's last look at the file and its truncation. And the rollback began again whenever the file had grown.

**Fix.** It reorders the file once. Just before it truncates, it reads what has come since, and then appends that again.

**What remains.** A script's `>>` takes no lock, and Linux has no truncation that depends on a file's size.

- A row that comes between that read and the truncation is lost. A kill just after the truncation loses the rows that were read.
- A sync is killed after it has noted a range and before it writes. If a script then appends the very same bytes, they pass for the job's, which are not added.
- Each Unix user has a ledger of their own, since notes are trusted only if they are one's own. After one user's rollback the other's ranges have moved. That user's next sync names a clash, keeps the table in `.ebbtide-kept`, and exits with 74. An edit of earlier rows does the same.

A script that appends under `flock table` is safe from the first.

**Tests.** `tests/programs/test_appends.py`. The expected failures are in `tests/known_issues/test_appends.py`.
