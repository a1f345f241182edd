# `simulate` can miss a live bill by more than 3%

Status: partly fixed

**Found by** [a replay](../simulating-shared-cores.md#against-its-targets) of `desk`, which billed 352 machine-minutes against 261 simulated. Later the
simulator predicted 280 for [a fleet of real solvers](../real-fleet.md#adaptive-on-real-machines) that billed 365.

**Causes.** The replay's host was overloaded, and the simulator has no model of a host's CPU. On quiet hosts the two differed by 2.3%. For the real solvers,
it took all machines to be equally fast, and shared their cores by turns that the kernel does not follow.

**Fix.** It now [models uneven machines, and what jobs cost each other](../simulating-measured-load.md). It gives the bills of ten trials with real solvers
within 0.07 of `mpiexec`'s. Its constants were chosen with those trials in view, so that is a fit and not a prediction. On rented machines it is mostly too low, by about 5%.

**Still open.** A workload file says nothing of what else its hosts run, or of its jobs' use of memory bandwidth. With the earlier simulator, we tried to stand
for a busy host with higher `charges`:

| seconds a worker's iteration | 0.003 (the default) | 0.1 | 0.2 | 0.5 |
| --- | --- | --- | --- | --- |
| seconds a change | 0.008 | 1 | 2 | 10 |
| bill | 264 | 380 | 453 | 511 |

Some setting would give 352, but it would be fitted to that one run. The same workload billed 265 on quiet hosts, and no figure is within 3% of both.

**Test.** `tests/known_issues/test_pool.py`, against that replay's bill.
