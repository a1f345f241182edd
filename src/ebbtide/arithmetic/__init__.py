"""Keeps a job's answer independent of the machines that compute it.

NumPy, OpenBLAS and the C library choose their kernels by the processor, and different kernels round differently.
`kernels` gives every machine of a cluster the same settings for that choice. `probes` measures what a machine then
computes, as a `fingerprint`. The scheduler keeps each job on machines with one fingerprint. `libraries` finds
the parts of it that a job does not depend on.
"""
