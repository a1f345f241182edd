"""Builds a job in a process on a cluster's machine. The process belongs to that job from then on."""

from pathlib import Path

from ebbtide.job.inputs import use_source
from ebbtide.job.mpi_guard import refuse_mpi
from ebbtide.job.program import Program
from ebbtide.job.ranks.rank import ProgramRanks
from ebbtide.protocol.control import Ticket
from ebbtide.runtime.inputs import StoredInputs

CODE_FOLDER = "code"  # within a process's own folder: its copy of the shipped files


def build_job(ticket: Ticket, folder: Path) -> ProgramRanks:
    """Imports and builds the job from this process's own copy of its files. Raises JobError."""
    spec = ticket.spec
    refuse_mpi()
    use_source(StoredInputs(ticket, folder))
    return ProgramRanks(Program(folder, spec.entry).__enter__(), spec.params, spec.blocks)
