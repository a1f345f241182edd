# Under Open MPI, a long `MPI_Get_accumulate` on a target with gaps is refused

Status: open

**Found by** the generated test of transfers, in which it overran the heap.

**Cause.** Beyond 8 KB, Open MPI 4.1's `pt2pt` component receives into its packed buffer with the window's datatype, and sends from the window as if it were packed.

**So far.** The rank stops before the call, and says why. Splitting the call in two would lose its atomicity. MPICH is not affected.

**Test.** `tests/known_issues/test_mpi_programs.py`.
