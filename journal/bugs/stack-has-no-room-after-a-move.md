# After a move, new memory lay where the stack was to grow

Status: fixed

**Found by** an independent tester (a model).

**How it shows.** On a host without address randomisation, a solver with a large stack died or overwrote its own heap.

**Cause.** The kernel places new mappings by the stack limit at `exec`, which was the worker's.

**Fix.** The empty program of a restore or a mould executes itself again, under the highest limit that the host allows.

**Test.** `tests/snapshot/test_memory_use.py`.
