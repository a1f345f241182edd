# Under Open MPI, a loop of split collective writes crawled

Status: fixed

**Found by** an independent tester (a model), with MPICH's own test `f77/io/writeallbef`.

**How it showed.** 3,000 pairs of `MPI_File_write_at_all_begin` and `_end` take 0.1 s under `mpiexec`. In a rank they had not ended after a minute.

**Cause.** `_end` polls until a thread has written the record. It sends nothing and has no hook, so the message library took the whole loop for one wait, and its naps grew to 100 ms.

**Fix.** The library defines `aio_return`, so the end of any asynchronous transfer ends a wait, in whichever call of either MPI.

**Cost.** It was not measured.

**Test.** `test_a_loop_of_split_collective_writes_is_not_taken_for_one_long_wait`.
