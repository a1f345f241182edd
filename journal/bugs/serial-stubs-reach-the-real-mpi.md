# A serial library's own stubs of MPI were sent to the real MPI

Status: fixed

**Found by** an independent tester (a model). An mpi4py program loaded a library that defines its own `MPI_Allreduce`, and completed with a wrong sum.

**Cause.** The message library is preloaded, so its wrappers come before the stubs. Each passed its call to the first MPI that it found.

**Fix.** `binding.c` finds, for each call site, the definition that the caller would have reached. After a tail call the caller is not
known. If several libraries then define the name, the rank stops and says so.

**Cost.** It was not measured.

**Test.** `test_a_serial_library_reaches_its_own_stubs_of_mpi`.
