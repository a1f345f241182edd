# A rollback erased what others had written to a file elsewhere

Status: fixed

**Found by** an independent tester (a model). Two jobs filled a row each of one mapped array, and one job's rollback zeroed the other's row.
On a host that lacked a work file, a rollback made one of zeros. An edit in the second after a kill was undone.

**Cause.** Any change that was made while a call or a map was under way counted as the job's, and so did a missing file.

**Fix.** A file is undone only [on proof](../writes-elsewhere.md). A mapped file that has changed has none, so it is left alone and named, and its old version is put beside it.
That also replaces the half undone array that a rollback across two boundaries left.

The first proof had a checksum of each whole page, which took in whatever a stranger had written there during the call. With a single rank, a value that recurred then made such a page pass
for the job's own. Renamed, spliced and appended bytes had no checksums at all. Now each write's own bytes are summed (`directory/pages.py`), and the sums follow a file through its renames.

The bytes of a splice, a clone or a punched hole are summed just after the call. A stranger's write to that very range, during that call, cannot be told from them.
It would also have been lost with no rollback, had it come an instant sooner.

**Cost.** A short append takes 198 to 223 µs, against 175 to 182 (three runs each, on a busy host).
The journal grows by 28 bytes for each write of part of a page, and by the bytes that it replaces. If ranks write different bytes to one range at the same instant, the file may be left alone and named.

**Test.** `tests/directory/test_others_data.py`, `python -m tests.directory.second_writer`, and the tests of maps in `tests/directory/test_elsewhere.py`.
