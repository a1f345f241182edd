# An older MPICH's Fortran and C++ libraries did not fit the MPICH that a rank gets

Status: partly fixed

**Found by** an independent tester (a model). Built with MPICH 4.0.2, `MPI_UNWEIGHTED` of `mpi_f08` was a null pointer, and `MPI::Op::Init` an undefined symbol.

**Cause.** A rank gets only the C library of MPICH 5.0.2. The older bindings use private names that it lacks.

**Fix.** `mpich_bindings.c` fills in the two constants for weights, and supplies every function that those libraries lack: for operations and error handlers in C++, and `MPIX_Delete_error_*`.

MPICH 5.0.2 also refuses some reductions that 4.0.2 allows beyond the standard: logical ones of Fortran's integers, and any of `MPI_CHARACTER`. The library's hooks now give those calls the C type of the same size.

**Cost.** It was not measured.

**Still open.** The persistent forms, such as `MPI_Allreduce_init`, and some of those for large counts, still fail by name. A hook would make mpi4py believe that Open MPI 4.1 has them.
Hooks on only the `PMPI_` names would not, but Debian's Fortran library of MPICH 4.0.2 calls the `MPI_` ones.

**Test.** `test_the_bindings_of_an_older_mpich_work` and the test after it. What is open is in `tests/known_issues/test_mpi_programs.py`.
