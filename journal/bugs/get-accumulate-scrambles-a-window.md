# `MPI_Get_accumulate` scrambled a window whose rows were shuffled

Status: fixed

**Found by** an independent tester (a model). Under Open MPI 4.1, a call of over 8 KiB whose target datatype took rows out of order, with no gaps, fetched 4,000 wrong cells and left 4,000 in the window. The job completed.

**Cause.** The component `pt2pt` mixes packed cells with the window's, unless the two lie alike. We sent such a call in parts only if its size and extents showed gaps, and a shuffle leaves those equal.

**Fix.** A datatype counts as contiguous only if Open MPI's own walk of it gives one run, from its start.

**Cost.** One step of a walk for each such call of over 8 KiB. It was not measured apart.

**Test.** `shuffled_rows` in `tests/fabric/test_calls.py`, and [the drawn calls](../drawn-calls.md).
