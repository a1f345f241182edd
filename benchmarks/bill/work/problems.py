"""The problems that a job of a mix can solve. The fleet's `jobs.py` and `solvers.py` are copied beside this file."""

import json
from dataclasses import replace

from clocked import Clocked, ClockedTight
from jobs import JOBS, MINUTES, WORKERS, FleetJob

CLOCKED = {
    job.name: job
    for job in (
        FleetJob("swing", Clocked, 0, 50, serial=300, swing=(0.6, 15, 0)),
        FleetJob("ripple", Clocked, 0, 50, serial=300, swing=(0.3, 6, 0.6)),
        FleetJob("tide", Clocked, 0, 55, serial=250, swing=(0.7, 30, 0.4)),
        FleetJob("hotspot", Clocked, 0, 40, swing=(0.5, 10, 0.25), hot=(0.25, 2, 15)),
        FleetJob("steady", Clocked, 0, 45, serial=300),
        FleetJob("chatter", ClockedTight, 0, 60, swing=(0.4, 15, 0.5)),
    )
}


def make_solver(problem, size, iterations, slowness, index, parts):
    """One of `parts` parts of a job whose fixed size is `size`. Its load swings as in the fleet's half hour."""
    job = (JOBS | CLOCKED)[problem]
    tiles = -(-job.tiles // WORKERS // 3) * 3 * size  # as many to a worker as in the fleet, and whole for three blocks
    job = replace(job, tiles=tiles, iterations_a_minute=iterations / MINUTES)
    if problem in CLOCKED:
        return job.solver(job, index, parts, {int(cpu): factor for cpu, factor in json.loads(slowness).items()})
    return job.solver(job, index, parts)
