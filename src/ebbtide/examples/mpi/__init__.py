"""Ordinary mpi4py programs, which run under `mpiexec` or `ebbtide run` alike."""
