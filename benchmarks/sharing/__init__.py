"""Jobs that share the cores of one machine, against `mpiexec`."""
