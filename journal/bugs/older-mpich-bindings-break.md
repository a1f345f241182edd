# An older MPICH's Fortran and C++ libraries did not fit the MPICH that a rank gets

Status: partly fixed

**Found by** an independent tester (a model). Built with MPICH 4.0.2, `MPI_UNWEIGHTED` of `mpi_f08` was a null pointer, and `MPI::Op::Init` an undefined symbol.

**Cause.** A rank gets only the C library of MPICH 5.0.2. The older bindings use private names that it lacks.

**Fix.** `mpich_bindings.c` fills in the two constants for weights, and supplies `MPII_Op_set_cxx`.

**Still open.** An error handler that is made through the C++ bindings, and Fortran's `MPIX_Delete_error_*`, end the job with an undefined symbol.
MPICH 5.0.2 also refuses some reductions that 4.0.2 allows beyond the standard.

**Test.** `test_the_bindings_of_an_older_mpich_work`, and `tests/known_issues/test_mpi_programs.py`.
