# `simulate` can miss a live bill by more than 3%

Status: open

**Found by** [a replay](../simulating-shared-cores.md#against-its-targets) of `desk`, which billed 352 machine-minutes against 261 simulated.

**Cause.** The host was overloaded, and the simulator has no model of a host's CPU. On quiet hosts the two differed by 2.3%.

Nor does it show what [real solvers](../real-fleet.md#adaptive-on-real-machines) cost each other on shared cores. That part has no test of its own.

**Why it is open.** A workload file says nothing of what else its hosts run. We tried to stand for a busy host with higher `charges`:

| seconds a worker's iteration | 0.003 (the default) | 0.1 | 0.2 | 0.5 |
| --- | --- | --- | --- | --- |
| seconds a change | 0.008 | 1 | 2 | 10 |
| bill | 264 | 380 | 453 | 511 |

Some setting would give 352, but it would be fitted to that one run. The same workload billed 265 on quiet hosts, and no figure is within 3% of both.

**Test.** `tests/known_issues/test_pool.py`, against that replay's bill.
