"""Starts MPI before any of the job's code, and ends it after all of it. See `fabric/c/block.c`."""

import ctypes
import importlib.util
import os
from typing import TYPE_CHECKING

from ebbtide.fabric.environment import hide_from_children
from ebbtide.rank.native import library

if TYPE_CHECKING:
    from mpi4py.MPI import Intracomm


def start_mpi() -> None:
    """Loads the MPI that mpi4py uses without importing `mpi4py.MPI`, since the job may still set `mpi4py.rc`."""
    stand_ins = library()
    extension = importlib.util.find_spec("mpi4py.MPI")
    assert extension is not None
    stand_ins.ebbtide_start_mpi(ctypes.c_void_p(ctypes.CDLL(extension.origin)._handle))
    hide_from_children(os.environ)


def serve_mpi_by(quiet: "Intracomm") -> None:
    """Lets a block's waits move the job's own MPI messages, by probing a communicator on which nobody sends."""
    from mpi4py import MPI

    library().ebbtide_serve_mpi_by(ctypes.c_void_p(quiet.handle), MPI.ANY_SOURCE)


def end_mpi_at_exit() -> None:
    """For a rank that has finished its last hook."""
    library().ebbtide_end_mpi_at_exit()
