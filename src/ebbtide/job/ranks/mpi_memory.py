"""Keeps MPICH's shared memory from outliving its process.

MPICH removes its file in /dev/shm only in `MPI_Finalize`, which a worker never reaches. A process that is the only
rank needs no name for that memory, and without one the kernel frees it however the process ends.
"""

import ctypes
import os

_libc = ctypes.CDLL(None)  # `removals` would keep Python's own call from removing the file


def unlink_shared_memory() -> None:
    if "PMI_RANK" not in os.environ and "PMIX_RANK" not in os.environ:  # `mpiexec` sets one of them
        _libc.unlink(b"/dev/shm/mpich_shm_%x_0" % os.getpid())
