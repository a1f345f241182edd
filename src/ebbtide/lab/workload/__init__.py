"""Workloads: descriptions of a cloud, its jobs and its faults, which `simulate` and `replay` both run.

`format` and `report` define the input and output files. `costs` turns a job's description into seconds for each block
and iteration. `synthetic` is the real job that a replay submits, and `program` is the same as an MPI program.
`compute` spends the costs of both. `generate` makes new workloads from a seed, and `export` from finished jobs.
`compare` plots several reports.
"""
