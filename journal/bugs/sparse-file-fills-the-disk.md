# A sparse file could be saved but never restored

Status: fixed

**Found by** an independent tester (a model). A file of 600 MiB had 1 MiB of data, on a disk of 256 MiB. Every resumption failed with "the disk is full", and so did a rename of it.

**Cause.** A new tree, the journal's copies and a moving rank's parcel had every byte written out.

**Fix.** Trees and the journal leave a hole for each 64 KiB of zeros, and a parcel leaves out pieces of zeros. Our first parcel was itself a sparse file. Reading a hole through a map takes room on tmpfs, so the test's worker died of SIGBUS.
Room that a job has reserved with `fallocate` and not yet written is no longer reserved after a restore.

**Cost.** One comparison for each 64 KiB, which ends at the first byte that is not zero.

**Test.** The tests of sparse files in `tests/directory/test_room.py`.
