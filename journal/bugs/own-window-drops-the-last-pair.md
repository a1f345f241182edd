# A transfer to a rank's own window lost its last pair

Status: fixed

**Found by** an independent tester (a model). Under Open MPI 4.1, `MPI_MAXLOC` of exactly 5,462 `MPI_DOUBLE_INT` on the rank's own window left rubbish in the last pair, and the job completed.

**Cause.** `ompi_datatype_sndrcv` copies between unlike datatypes in pieces of 64 KiB, and can end before the last. Our reduction of padded pairs used it. So do `pt2pt`'s own `MPI_Put` and `MPI_Get`, which can lose their end under `mpiexec` too.

**Fix.** Both now pack the whole transfer and unpack it.

**Cost.** Such a copy of over 64 KiB takes a buffer of its own size while it lasts. Its time was not measured.

**Test.** `own_pairs` in `tests/fabric/test_calls.py`, and [the drawn calls](../drawn-calls.md).
