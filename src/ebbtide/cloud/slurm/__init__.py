"""Machines from Slurm. Each is a batch job on one node, which an ordinary user submits and cancels.

    spec.py         the `[cloud.slurm]` table, and the options of `sbatch` that it stands for
    commands.py     runs Slurm's commands
    allocations.py  reads `squeue`
    folder.py       the files that the controllers and the nodes share
    batch.py        the batch script, and what it tells the node
    provider.py     the `Provider` calls
    guest.py        what runs in an allocation
    scratch.py      that allocation's folder on its node

See journal/slurm.md.
"""
