"""Real solvers, each written once and run both by Ebbtide and by `mpiexec`. See `python -m benchmarks.solvers -h`."""
