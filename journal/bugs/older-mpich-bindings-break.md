# An older MPICH's Fortran and C++ libraries did not fit the MPICH that a rank gets

Status: partly fixed

**Found by** an independent tester (a model). Built with MPICH 4.0.2, `MPI_UNWEIGHTED` of `mpi_f08` was a null pointer, and `MPI::Op::Init` an undefined symbol.

**Cause.** A rank gets only the C library of MPICH 5.0.2. The older bindings use private names that it lacks.

**Fix.** `mpich_bindings.c` fills in the two constants for weights, and supplies every function that those libraries lack: for operations and error handlers in C++, and `MPIX_Delete_error_*`.

**Still open.** MPICH 5.0.2 refuses, by name, some reductions that 4.0.2 allows beyond the standard: logical ones of `MPI_INTEGER`, and any of `MPI_CHARACTER`.

**Test.** `test_the_bindings_of_an_older_mpich_work`, and `tests/known_issues/test_mpi_programs.py`.
