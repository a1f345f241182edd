"""The installed Python that a saved rank still needs. Its image holds only what it has imported so far."""

import os
from pathlib import Path

import msgspec

from ebbtide.job.spec import JobSpec
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.head import decode


def installs_for(spec: JobSpec) -> list[str]:
    """The paths that must last for as long as a rank that starts on this host."""
    if _runs_on_our_python(spec):
        return [str(Path(msgspec.__file__).parents[1]), str(Path(__file__).parents[1])]
    python = None if spec.ships_python else spec.interpreter
    return [python.path] if python and os.path.isabs(python.path) and os.path.exists(python.path) else []


def unrecorded_installs(spec: JobSpec, head: bytes) -> list[str]:
    """For a rank whose release recorded none. The link to MPICH in its home shows where that release was installed."""
    python = spec.interpreter
    if not (python.is_ebbtides if python else spec.program is None):
        return installs_for(spec)
    return [os.fsdecode(entry.target) for entry in decode(head).home if entry.path == b"/mpi/libmpi.so.12"]


def check_installs(paths: list[str]) -> None:
    """Raises `Unfit`."""
    for path in paths:
        if not os.path.exists(path):
            raise Unfit(f"the install that the job began with lacks {path} on this host. Install it at that path again")


def _runs_on_our_python(spec: JobSpec) -> bool:
    if spec.program is None:
        return spec.python is None
    python = spec.program.python
    return bool(python and python.is_ebbtides and not os.path.exists(python.path))
