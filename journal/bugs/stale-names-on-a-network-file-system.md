# On a network file system, ranks read and write files that another host has replaced

Status: fixed

**Found by** an independent tester (a model), with GlusterFS and MooseFS. `mpiexec` was right on the same mounts, and every job completed with no warning.

- Rank 0 removed all outputs, and after a barrier each rank wrote its own anew. Rank 1's never came back.
- Rank 0 replaced a file in each step, and rank 1 read the shipped version every time.
- A rank that had moved read an older version of its own file. So did one whose host had only stored a checkpoint.
- A `put` reached the ranks on different hosts 9 to 16 steps apart.

**Cause.** A host trusts the names that it has cached. Ordinarily the server answers ESTALE for a removed file, and the kernel looks again. But the undo journal's hard link
kept that file alive, so the stale name went on working. Saves also cached names that no rank there had used, and a move brought a rank to another host's cache.

**Fix.** The tracer refreshes each name on a call's way, in the job's folder and in unsaved paths, and a restore does so for all the names of its image (`snapshot/remote_names.py`).
A host whose cache nothing can bypass stops the job by name (`directory/cache_trial.py`). The [design](../files-on-a-network-file-system.md) has the options and the costs.

The same mistake was in `--unsaved` paths, in the test of whether a user's path means the job's copy, and in the notes of blocks that write one name.

**Tests.** `tests/network/test_ranks.py`, and `tests/network/test_on_hosts.py`, which compares drawn operations with `mpiexec` and shows the stop.
