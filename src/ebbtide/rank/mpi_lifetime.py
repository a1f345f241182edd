"""Starts MPI before any of the job's code, and ends it after all of it. See `fabric/c/block.c`."""

import ctypes
import importlib.util
import os

from ebbtide.fabric.environment import hide_from_children


def start_mpi() -> None:
    """Loads the MPI that mpi4py uses without importing `mpi4py.MPI`, since the job may still set `mpi4py.rc`."""
    stand_ins = ctypes.CDLL(os.environ["EBBTIDE_LIBBLOCK"], ctypes.RTLD_GLOBAL)
    extension = importlib.util.find_spec("mpi4py.MPI")
    assert extension is not None
    stand_ins.ebbtide_start_mpi(ctypes.c_void_p(ctypes.CDLL(extension.origin)._handle))
    hide_from_children(os.environ)


def end_mpi_at_exit() -> None:
    """For a rank that has finished its last hook."""
    ctypes.CDLL(None).ebbtide_end_mpi_at_exit()
