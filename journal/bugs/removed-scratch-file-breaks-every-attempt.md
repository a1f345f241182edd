# On GlusterFS, a write to a removed scratch file breaks every attempt

Status: fixed

**Found by** an independent tester (a model). A program that used Python's `TemporaryFile` reached attempt 21, each time with "Stale file handle".

**Cause.** `TMPDIR` lies in the shared tree. The journal and the image both opened the removed file again through `/proc`, which GlusterFS refuses.

**Fix.** The journal keeps nothing of a file with no link, since its own link or copy would hold any file that a checkpoint needs.
The image reads such a file through the rank's own descriptor, by `pidfd_getfd`, if it cannot be opened again. After a restore it lies on the host's own disk.
Where that descriptor is open only to write, or a container forbids the call, the save is refused by name until the file is closed.

**Cost.** One more open for each removed file that a rank holds, at a capture.

**Tests.** `test_a_rank_may_write_to_a_file_that_it_has_made_and_removed` and `test_a_removed_scratch_file_moves_with_its_rank`, in `tests/network`.
