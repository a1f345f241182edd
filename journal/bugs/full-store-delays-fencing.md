# With a full store and no shared folder, an old attempt changed outside files unnoticed

Status: fixed

**Found by** an independent tester (a model), from reading. We reproduced it with real directories and a store that refuses writes, and not on a running cluster.

**How it showed.** A job rolled back while its store was full. A host of the old attempt woke and added a row to an outside log. The new attempt added the same row, and named no file.

**Cause.** The mark that ends older attempts' leases needs room, so it was put off. The new attempt had compared the files at its start, and never looked again.

**Fix.** Such an attempt remembers the files of which older attempts have given notice. Once its mark is stored, it waits out a lease and compares them again, before it saves or changes one.
If any differs, the job rolls back, and the next attempt treats the file as usual. Waiting for room at the start was rejected, since only a running attempt deletes its older checkpoint to make room.

**Cost.** One second for each such worker, once.

**Test.** `test_an_attempt_that_began_in_a_full_store_yields_if_an_older_one_has_written_since` in `tests/directory/test_others_data.py`.
