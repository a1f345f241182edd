# Saving into an HDF5 file lost what another program wrote

Status: fixed

**Found by** an independent tester (a model); the manual admitted the part about hard links.

**Cause.** HDF5's lock was let go before the rename, and a writer that takes no lock was not seen at all. A file with hard links
was overwritten in place by a process that could be killed.

**Fix.** The lock is held until the file is replaced. A lease and the file's time stamps show writers that take no lock, at the
start and at the rename; if one opens the old file in that instant, the old file is put back. The copy into a linked file is made
by a process of its own. After a power cut the whole new contents are still beside the file, and the next save names them. Holding
the lease throughout would have stalled the other program for as long as the save takes.

**What failed.** The lease also refused the caller's own open `NamedTemporaryFile`, as a tester found. An empty file is now exempt.

**Left.** On a file system with no leases, a writer that takes no lock and writes nothing during the save cannot be seen.

**Test.** `tests/data/test_other_writers.py`.

[HDF5's own mark](../late-requests-ports-and-readers.md) now shows such a writer, which mends what was left.
