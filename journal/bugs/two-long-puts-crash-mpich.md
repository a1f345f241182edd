# Under MPICH, two long one-sided transfers crashed the job

Status: fixed

**Found by** an independent tester (a model). A halo exchange with one `MPI_Put` of 32 KB for each neighbour died of SIGSEGV.

**Cause.** The library offered no remote reads, so MPICH 5.0.2 sent such data as a pipeline of active messages. One that has queued behind
another overwrites its own header.

**Fix.** `reads.c` serves reads over the streams, and only within a region that is registered and still open. Windows stay on active messages.

**Cost.** It was not measured.

**Test.** `test_every_way_to_move_data_moves_the_cells_of_every_datatype`, and `test_a_rank_serves_reads_only_from_within_an_open_region`.
