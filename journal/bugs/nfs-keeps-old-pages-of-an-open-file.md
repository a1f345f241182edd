# On NFS, ranks that keep one file open lose each other's writes

Status: fixed

**Found by** an independent tester (a model), in the [first run on real NFS](../files-on-a-network-file-system.md#on-real-nfs). Two ranks on two hosts kept one file open, and each wrote and synced 40 bytes of its own in it.

- With both ranges in one page, the job completed with 1 of the second rank's 40 bytes, with no fault. `mpiexec` on the same mounts left all.
- With a page each, it completed with 6 of the 40 after a suspension.
- A rank that had moved read its own stores to a map as they were before.

**Cause.** We took it that NFS drops a file's pages when it sees a new time. It does not while any process of that host has the file open for writing, even with `actimeo=0`.
So checkpoints had old bytes. And the pages that a worker had read or written stayed cached, and NFS widens a rank's write to the whole of a cached page.

**Fix.** NFS is treated as FUSE already was (`file_systems.keeps_old_pages`). The journal reads with `O_DIRECT`, the tracer drops a changed file's pages before an open or a restore, and ranks give up their shared maps' pages before a move.

**Cost.** Checkpoints read changed pieces from the server, and a rank's first open of a file drops its host's pages of it. That was not timed, since the guest was emulated.

**Test.** `tests/network/test_old_pages_on_nfs.py`, on GlusterFS mounts that are passed off as NFS.
