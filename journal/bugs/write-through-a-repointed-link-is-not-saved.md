# A write through a link that was being repointed was never saved

Status: fixed

**Found by** an independent tester (a model). Rank 0 pointed `current` at one folder after another, while rank 1 rewrote `current/status`. The job read "new" in
43 to 69 of 300 files that the user got as "old", and completed. Nothing was moved or killed.

**Cause.** The tracer resolved the path and told the journal of one file. The kernel then resolved it again, and emptied another. The first record of that file
had the size 0, so no piece counted as overwritten, and new contents of the old length passed for the stored ones.
`truncate`, `mkdir` and `chmod` had the same race, and so had a thread's `chdir` or `dup2` during another thread's call.

**Fix.** [Bytes are destroyed only through a descriptor](../destroying-through-a-descriptor.md), which also has the cost.

**Test.** `tests/snapshot/test_raced_paths.py` forces each race.
