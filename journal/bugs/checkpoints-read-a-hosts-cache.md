# Checkpoints and results are read through one host's cache

Status: fixed

**Found by** an independent tester (a model), with GlusterFS and MooseFS.

- A log came back without its last 3 to 35 lines, or with zeros in their place after a resume. A restart file came back from step 5 of 9, or as it had been shipped.
- With no fault, attempts broke over "Stale file handle", or blamed a cleaner for a file that another rank had removed.
- With the checkpoints on that file system too, a save waited 30 s for a cached miss to expire.

**Cause.** The worker that stores the tree took names, sizes and the absence of journal records from its host's cache. So did the check for cleaners, and the store in a folder.

**Fix.** Each of those lookups now reaches the server (`base/lookups.py`). A record that never changes is refreshed only after a miss.
ESTALE counts as "another host has removed it" only if the journal has the record that must come before such a removal. Otherwise the attempt breaks, and nothing is guessed.

While testing the fix, its author found that with `stat-prefetch` off, GlusterFS keeps a file's old pages for good after an overwrite of the same length. So through FUSE the journal reads with `O_DIRECT`.

**Cost.** See the [design](../files-on-a-network-file-system.md#costs).

**Tests.** `tests/network/test_checkpoints.py`.
