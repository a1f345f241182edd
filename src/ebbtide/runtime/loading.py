"""Builds a job in a process on a cluster's machine. The process belongs to that job from then on."""

from pathlib import Path

import numpy as np

from ebbtide.job.api import Job, JobError
from ebbtide.job.inputs import use_source
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.program import Program
from ebbtide.protocol.control import Ticket
from ebbtide.runtime.inputs import StoredInputs

CODE_FOLDER = "code"  # within a process's own folder: its copy of the shipped files


def build_job(ticket: Ticket, folder: Path) -> Job:
    """Imports and builds the job from this process's own copy of its files. Raises JobError."""
    spec = ticket.spec
    refuse_mpi()
    use_source(StoredInputs(ticket, folder))
    np.random.seed()  # a forked process would repeat its parent's stream; Python reseeds `random` by itself
    job = Program(folder, spec.entry).__enter__().build(spec.params)
    if job.blocks != spec.blocks:
        raise JobError(f"the job has {job.blocks} blocks, but was submitted with {spec.blocks}")
    return job
