"""A mixed fleet on one host, held against `mpiexec`. See `python -m benchmarks.bill -h`."""
