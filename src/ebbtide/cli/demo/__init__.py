"""`ebbtide demo`: real solvers under `mpiexec`, and then on a real cluster that loses a machine."""
