"""Public MPI programs, unchanged, under `mpiexec` and as disturbed jobs."""
