# A host ignored its limits under cgroup v1

Status: fixed

**Found by** an independent tester (a model). A host that was limited to 1.2 GiB offered its share of the computer's 125. Two jobs that said `--memory 420M` ran at once, with 32 kills and 14 rollbacks each.

**Cause.** `join` read only v2's `memory.max` and `cpu.max`. Keepers, and agents and Slurm machines that were not told their memory, knew of no limit at all.

**Fix.** All ask `base/allowance.py`. It finds the process's groups through its mounts, and reads the limits of both versions on each group that it can see. `memory.high` counts too, since a group above that crawls.

**Cost.** About 0.2 ms when a host or an agent starts. Real limits have been run only under v1; v2 is tested with files that stand in for the kernel's.

**Test.** `test_a_host_offers_its_cores_and_not_their_threads_within_its_containers_limits` in `tests/cloud/test_own_hosts.py`.
