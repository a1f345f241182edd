# `simulate` can miss a live bill by more than 3%

Status: open

**Found by** [a replay](../simulating-shared-cores.md#against-its-targets) of `desk`, which billed 352 machine-minutes against 261 simulated.

**Cause.** The host was overloaded, and the simulator has no model of a host's CPU. On quiet hosts the two differed by 2.3%.

**Why it is open.** A workload file says nothing of what else its hosts run. No fix was tried. A caller who has measured the overheads can pass
them as `charges`.

**Test.** `tests/known_issues/test_pool.py`, against that replay's bill.
