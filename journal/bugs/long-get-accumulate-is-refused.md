# Under Open MPI, a long `MPI_Get_accumulate` on a target with gaps was refused

Status: fixed

**Found by** the generated test of transfers, in which it overran the heap.

**Cause.** Beyond 8 KB, Open MPI 4.1's `pt2pt` component receives into its packed buffer with the window's datatype, and sends from the window as if it were packed.

**Fix.** MPI makes the call atomic only for each cell, so the library makes it in parts that each fit one fragment. One part for each contiguous run took 17 s in the test, so a part has up to 128.

Pairs with padding, such as `MPI_DOUBLE_INT`, were refused at first. They now go [one at a time](open-mpi-accumulates-pairs-wrongly.md).

**Cost.** It was not measured.

**Test.** The generated test of transfers no longer skips these cases, and `test_a_rare_call_works_under_both[get_accumulate]` and `[padded_pairs]` check the window too.
