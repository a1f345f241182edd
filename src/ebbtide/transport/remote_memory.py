"""Copies bytes straight from the memory of another process, with the system call that MPI libraries use for it."""

import ctypes
import os
import weakref

import numpy as np
from numpy.typing import NDArray

from ebbtide.base import linux

Extents = NDArray[np.uint64]  # a row for each stretch of memory: its address and its length

_MOST_ROWS = 1024  # IOV_MAX
_PR_SET_PTRACER = 0x59616D61
_AGENT = os.getpgrp()  # this module is imported before any task is forked

_libc = ctypes.CDLL(None, use_errno=True)
_readv = _libc.process_vm_readv
_readv.restype = ctypes.c_ssize_t
_readv.argtypes = ctypes.c_int, ctypes.c_char_p, ctypes.c_ulong, ctypes.c_char_p, ctypes.c_ulong, ctypes.c_ulong


def allow_siblings() -> None:
    """Lets the other workers read this one's memory, where the kernel's Yama module would not.

    They all descend from the agent, which led their process group until each got its own. A kernel without that module
    refuses the call, and has no need of it.
    """
    _libc.prctl(_PR_SET_PTRACER, *map(ctypes.c_ulong, (_AGENT, 0, 0, 0)))


def _after(extents: Extents, nbytes: int) -> Extents:
    """The extents without their first `nbytes`."""
    ends = np.cumsum(extents[:, 1])
    row = int(np.searchsorted(ends, nbytes, side="right"))
    rest = extents[row:].copy()
    left = ends[row] - np.uint64(nbytes)
    rest[0] = rest[0].sum() - left, left
    return rest


class RemoteMemory:
    """The memory of the process that has this id now, and never of a later one that is given the same id."""

    def __init__(self, pid: int) -> None:
        self._pid, self._handle = pid, linux.pidfd_open(pid)
        weakref.finalize(self, os.close, self._handle)

    def read(self, source: Extents, target: Extents, nbytes: int) -> None:
        """Copies `source`, which has `nbytes`, to the start of `target`. After an OSError the target holds anything."""
        while True:
            local, remote = target[:_MOST_ROWS], source[:_MOST_ROWS]
            copied = _readv(self._pid, local.tobytes(), len(local), remote.tobytes(), len(remote), 0)
            if copied <= 0:
                raise OSError(number := ctypes.get_errno(), os.strerror(number))
            if not (nbytes := nbytes - copied):
                break
            source, target = _after(source, copied), _after(target, copied)
        linux.pidfd_send_signal(self._handle, 0)  # it still exists, so the id was its own throughout
