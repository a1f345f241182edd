"""Compares another job's version of a file with what this job's build, with other parameters, has written."""

import os
import sys
from contextlib import suppress
from typing import Any, BinaryIO

import numpy as np

from ebbtide.runtime.worker.carried_files import PIECE_BYTES

_HDF5, _NPY, _SQLITE = b"\x89HDF", b"\x93NUMPY", b"SQLite format 3"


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


def fill_larger(path: str, saved: BinaryIO) -> bool:
    """Copies the saved arrays into the start of the build's, if those only have more room. Returns whether it has."""
    saved.seek(0)
    head = saved.read(len(_NPY))
    saved.seek(0)
    with suppress(OSError, ValueError):
        if head == _NPY:
            return _fill([(np.load(path, "r+"), np.load(saved))])
        if head.startswith(_HDF5) and (h5py := sys.modules.get("h5py")):
            with h5py.File(path, "r+") as built, h5py.File(saved, "r") as former:
                return _fill_hdf5(built, former, h5py.Dataset)
    return False


def _fill_hdf5(built: Any, former: Any, dataset: type) -> bool:
    """An attribute that differs is taken if the build left it at zero. Any other may be the build's or a step's."""
    former.visit((names := ["/"]).append)
    if not all(name in built and set(former[name].attrs) <= set(built[name].attrs) for name in names):
        return False
    attributes = [(built[name].attrs, key, old) for name in names for key, old in former[name].attrs.items()]
    changed = [(new, key, old) for new, key, old in attributes if not np.array_equal(new[key], old)]
    if any(np.count_nonzero(new[key]) for new, key, _ in changed):
        return False
    if not _fill([(built[name], former[name]) for name in names if isinstance(former[name], dataset)]):
        return False
    for new, key, old in changed:
        new[key] = old
    return True


def _fill(pairs: list[tuple[Any, Any]]) -> bool:
    places = [(new, tuple(map(slice, old.shape)), old) for new, old in pairs if old.size]
    for new, part, old in places:
        if (getattr(new, "dtype", None), getattr(new, "ndim", None)) != (old.dtype, old.ndim):
            return False
        built, saved = np.asarray(new[part]), np.asarray(old[part])
        if not np.array_equal(built, saved) and (old.dtype.hasobject or not _keeps(built.tobytes(), saved.tobytes())):
            return False
    for new, part, old in places:
        new[part] = old[part]
    return True
