# A restored rank read on in another version of its input

Status: fixed

**Found by** an independent tester (a model). An input was replaced while a Fortran program was suspended, and the sum mixed both versions.

**Cause.** An image checked only files that were open read-only and older than the job. A checkpoint had states only of files that the job had changed.

**Fix.** Each capture tells the worker of all other files that are open or mapped. Their states, with a hash up to 64 MiB, go into the checkpoint and move with the rank.

**Cost.** A capture hashes each such input once while its times stay the same. That was not timed.

**Test.** `tests/directory/test_others_data.py`.
