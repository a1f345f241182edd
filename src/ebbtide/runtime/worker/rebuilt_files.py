"""Tells whether another job's version of a file still has what this job's build, with other parameters, has written."""

import os
import sys
from typing import BinaryIO

import numpy as np

from ebbtide.runtime.worker.carried_files import PIECE_BYTES

_HDF5, _SQLITE = b"\x89HDF", b"SQLite format 3"


def keeps_what_was_built(path: str, saved: BinaryIO, is_stream: bool) -> bool:
    """Zeros count as room for the steps. A stream's heading, and a database, are not compared."""
    with open(path, "rb") as built:
        head = saved.read(len(_SQLITE))
        if head.startswith(_HDF5):
            return "h5py" not in sys.modules or _keeps_datasets(path, saved)
        if is_stream or head == _SQLITE:
            return True
        if saved.seek(0, os.SEEK_END) < os.path.getsize(path):
            return False
        saved.seek(0)
        while piece := built.read(PIECE_BYTES):
            if not _keeps(piece, saved.read(len(piece))):
                return False
    return True


def _keeps(built: bytes, saved: bytes) -> bool:
    new, old = (np.frombuffer(one, np.uint8) for one in (built, saved))
    return len(new) == len(old) and not new[new != old].any()


def _keeps_datasets(path: str, saved: BinaryIO) -> bool:
    h5py = sys.modules["h5py"]
    try:
        with h5py.File(path, "r") as built, h5py.File(saved, "r") as former:
            names: list[str] = []
            built.visit(names.append)
            for name in names:
                if not isinstance(new := built[name], h5py.Dataset) or not new.size or new.dtype.hasobject:
                    continue
                if getattr(old := former.get(name), "maxshape", None) != new.maxshape:
                    return False
                part = tuple(map(slice, new.shape))
                if new.id.get_storage_size() and not _keeps(new[part].tobytes(), old[part].tobytes()):
                    return False
    except OSError:
        return False
    return True
