# An open file is saved under a name that another host has given away, and a renamed map is not flushed

Status: fixed

**Found by** an independent tester (a model), with GlusterFS and MooseFS.

- After a resume, a rank read on in the file that had replaced its input, by another rank or by `put`.
- After another rank had rotated its log, it wrote into the new log at its old offset.
- All that a rank had stored in a map was zero after a resume, if the file had been renamed.

**Cause.** `/proc` follows only the renames that this host has made, and the image believed it. The worker flushed files by the names under which they had been written, and passed over a name that had gone.

**Fix.** While all ranks stand still, each worker goes through its ranks' descriptors and maps (`snapshot/held_files.py`). It refreshes each name, and checks that it leads to the held inode.
If not, it searches the job's folder for the inode. It then flushes by the name that it has verified. The working directory is checked in the same way, at each use.

A file that has no name left is treated as on one host: see [removed files](containers-part-a-deleted-file.md) and [replaced inputs](put-keeps-a-job-from-being-saved.md).

**Cost.** In each pause, two or three round trips for each held file, and a flush of each that is open to write. The search walks the job's folder, but only after another host has renamed or replaced a held file.

**Tests.** `tests/network/test_ranks.py`. The drawn program of `test_on_hosts.py` rotates held logs and maps through moves and rollbacks.
