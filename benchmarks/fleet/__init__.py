"""A fleet of real solvers on real machines, held against `mpiexec`. See `python -m benchmarks.fleet -h`."""
