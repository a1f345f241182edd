# MPICH divided by zero in a receive of records

Status: fixed

**Found by** [the drawn calls](../drawn-calls.md), at seed 141. A receive into whole rows of a subarray of `{float[3]; int[2]}` died of SIGFPE. So it does under MPICH's own libfabric, but not under UCX, which its `mpiexec` chooses.

**Cause.** If a datatype that is not plainly contiguous has no more runs than the provider takes, MPICH receives in place and then counts the numbers. For a record of unlike numbers of one size, that count seems to divide by the size of no type.

**Fix.** The provider says that a receive takes no list of runs, so MPICH packs. Its variable `ENABLE_PT2PT_NOPACK` would also have made it pack sends.

**Cost.** One more copy for a receive into a subarray of whole rows. Two ranks swapped 8 KB in 3.3, 5.1 and 4.8 µs before, and 4.8, 6.2 and 3.8 after; and 1 MB in 68, 110 and 99 µs before, and 128, 94 and 82 after.
The host had more work than cores, and its noise hides the cost. Packing both sides took 1.1 to 2.9 times as long for 1 MB.

**Test.** The `mpich-two_sided` case of `tests/fabric/test_drawn_calls.py`.
