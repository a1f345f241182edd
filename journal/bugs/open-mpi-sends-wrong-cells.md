# Under Open MPI, a subarray sent the wrong cells, and other calls failed

Status: fixed

**Found by** an independent tester (a model). A persistent send or an `MPI_Alltoallw` of an array's second row moved its first, and
`MPI_Mrecv` into a strided datatype delivered nothing. The jobs completed. Also, `MPI_Mrecv` of a synchronous send hung, a shared window and a
second start of `MPI_Bsend_init` failed, early messages filled memory, and conda-forge's Open MPI 5 did not load.

**Cause.** Ebbtide put Open MPI on its `cm` layer, which its `mpiexec` does not choose on such hosts, and which has these faults. The library
also exported only seven of libfabric's functions.

**Fix.** Open MPI runs on `ob1`, over plain sends and receives, and the library exports all of libfabric's names. Its fragments are enlarged to 64 KiB,
since with 4 KiB a tester's program that sent before it received deadlocked. The new test then showed four more faults:

- `MPI_Accumulate` into a subarray's row changed the first row. `open_mpi_windows.c` applies it at the right cells.
- A long `MPI_Get_accumulate` on a target with gaps overran the heap. It is now [made in parts](long-get-accumulate-is-refused.md). Open MPI's own `mpiexec` gave wrong cells in
  288 of the test's 576 checks of that call.
- Under either MPI, a long send that was freed hung if its sender reached `MPI_Finalize` first. The last barrier now keeps MPI working.
- Under `ob1`, the second start of an `MPI_Bsend_init` of over 4 KiB sends stale cells, also under `mpiexec`. Each start is now an `MPI_Bsend`.

MPICH's own test suite, built with Open MPI, showed three hangs in its windows, which are mended too: ranks that contend with
`MPI_Compare_and_swap`, a long transfer under `MPI_MODE_NOCHECK`, and `MPI_Win_flush_local` with transfers to several ranks.

**Cost.** A message of 8 bytes takes 1.14 to 1.32 µs, against 0.84 to 0.90. See [the measurements](../what-right-answers-cost.md).

**Test.** `test_every_way_to_move_data_moves_the_cells_of_every_datatype`, and `test_ranks_contend_for_one_cell_of_a_window`.
