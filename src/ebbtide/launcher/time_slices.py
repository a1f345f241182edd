"""Lets each of a worker's several ranks compute until it has to wait.

The kernel's own time slice is about 3 ms. It takes the core from a rank whose arrays have just come into the cache, and
gives it to a neighbour whose arrays have not. That made solvers up to a fifth slower. Linux honours a request for
another slice from 6.12 on. See journal/cold-caches.md.
"""

import os
import platform
import struct
from contextlib import suppress

from ebbtide.snapshot import x86_64
from ebbtide.snapshot.ptrace import syscall

KERNELS_SLICE_S, LONGEST_SLICE_S = 0.003, 0.1
LONGEST_SHARED_SLICE_S = 0.02  # another job's rank may have to wait for its end
SPELLS_A_SLICE = 8
_ATTRIBUTES = struct.Struct("=IIQiIQQQ")  # size, policy, flags, nice, priority, slice, deadline and period
_KEEP_POLICY = 0x08


def slice_for(spell_s: float, is_pinned: bool) -> float:
    """0 stands for the kernel's own. A rank that waits yields a whole slice to any stranger, so it is kept short."""
    slice_s = SPELLS_A_SLICE * spell_s
    if slice_s <= KERNELS_SLICE_S:
        return 0.0
    return min(slice_s, LONGEST_SLICE_S if is_pinned else LONGEST_SHARED_SLICE_S)


def set_slice(pid: int, slice_s: float) -> None:
    if platform.machine() == x86_64.MACHINE:
        with suppress(OSError):  # the process has ended, or runs in real time
            nice = os.getpriority(os.PRIO_PROCESS, pid)
            attributes = _ATTRIBUTES.pack(_ATTRIBUTES.size, 0, _KEEP_POLICY, nice, 0, round(slice_s * 1e9), 0, 0)
            syscall("sched_setattr", pid, attributes)
