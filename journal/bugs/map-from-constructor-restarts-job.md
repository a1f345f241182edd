# A file that every constructor mapped for writing made a resize start the job again

Status: fixed

**Found by** an independent tester (a model).

**Cause.** Each worker has its own version of the file, and nothing shows which block wrote which byte. So a block had to find the
whole file as it was. 0.4.0 went on, and a block that read its bytes back found zeros.

**Fix.** Each byte of a map that a build has made gets a stamp from a logical clock when it is found changed, and at a merge the
higher stamp wins (`map_stamps.py`). Equal stamps on unlike bytes still start the job again. A rebuild that fills a map in use no
longer wipes the other blocks' bytes.

Comparing both versions with the file as built was rejected. A worker keeps stale bytes of the blocks that have left it, so it
would fail at the second move, and be wrong for a byte that goes back to its first value.

**Cost.** A copy of the map and two bytes of stamps for each byte on the worker's disk, and the stamps in each move and checkpoint.
A map of over 16 MiB that only one of a worker's blocks uses has no stamps.

**Test.** `test_each_block_finds_its_bytes_in_one_map`, in `tests/data/test_files_of_all_blocks.py`.
