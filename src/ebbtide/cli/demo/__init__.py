"""`ebbtide demo`: a real solver under `mpiexec`, and then on a real cluster that loses a machine."""
