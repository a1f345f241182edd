# A rollback erased what others had written to a file elsewhere

Status: partly fixed

**Found by** an independent tester (a model). Two jobs filled a row each of one mapped array, and one job's rollback zeroed the other's row.
On a host that lacked a work file, a rollback made one of zeros. An edit in the second after a kill was undone.

**Cause.** Any change that was made while a call or a map was under way counted as the job's, and so did a missing file.

**Fix.** A file is undone only [on proof](../writes-elsewhere.md). A mapped file that has changed has none, so it is left alone and named, and its old version is put beside it.
That also replaces the half undone array that a rollback across two boundaries left.

**Left.** Somebody else's write can still be undone if it falls wholly within one of the job's calls on that file, and then only if several ranks write the file
and do more than append, or the job has renamed it or spliced into it since the save, or it overwrites bytes that the job has appended.
A tester also lost a row once with a single rank, which wrote recurring values into the same page. That cause is not confirmed.

**Test.** `tests/directory/test_others_data.py`, `python -m tests.directory.second_writer`, and the tests of maps in `tests/directory/test_elsewhere.py`. What is left is in `tests/known_issues/test_files.py`.
