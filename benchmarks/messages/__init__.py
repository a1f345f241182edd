"""The message library beside `mpiexec`."""
