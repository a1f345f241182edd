"""Makes the files that the job holds open fit to be read from its working directory."""

import ctypes
import gc
import io
import os
import re
import stat
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from ebbtide.job.ranks.rank import Rank

Patches = list[tuple[int, bytes]]  # bytes, each to be written at an offset

# Outer layers go first. Any other class counts as 1, since it may be a compressor between text and a buffer.
_FLUSH_ORDER: dict[type, int] = {io.TextIOWrapper: 0, io.BufferedWriter: 2, io.BufferedRandom: 2, io.FileIO: 3}
# How the files begin whose writer keeps state of its own: gzip, bzip2, xz, zip, HDF5.
_STATEFUL = (b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"PK\x03\x04", b"\x89HDF")
_STATEFUL_SUFFIXES = (".gz", ".bz2", ".xz", ".zip", ".npz")


def descriptors(root: Path) -> dict[int, str]:
    """The descriptors that are open for writing on files under the root, with their paths."""
    found = {}
    for link in Path("/proc/self/fd").iterdir():
        with suppress(OSError):  # it has just been closed
            if (path := os.readlink(link)).startswith(f"{root}/") and link.lstat().st_mode & stat.S_IWUSR:
                found[int(link.name)] = path
    return found


def flush(root: Path, ranks: Iterable[Rank], closing: bool) -> None:
    """Writes out what Python, h5py, C and GNU Fortran hold in buffers, as the end of a script would."""
    if not (written := descriptors(root)):
        return
    objects = gc.get_objects()
    kinds = {kind for kind in set(map(type, objects)) if issubclass(kind, io.IOBase)}
    streams = [one for one in objects if type(one) in kinds]
    for stream in sorted(streams, key=lambda one: _FLUSH_ORDER.get(type(one), 1)):
        with suppress(Exception):  # it is closed, has no descriptor, or is of a class of the job's own
            if stream.fileno() in written:
                stream.close() if closing else stream.flush()
    if h5f := sys.modules.get("h5py.h5f"):
        for file in h5f.get_obj_ids(types=h5f.OBJ_FILE):
            h5f.flush(file)
    for library in set(re.findall(rb"(/.*/libgfortran[^/ \n]*)\n", Path("/proc/self/maps").read_bytes())):
        ctypes.CDLL(os.fsdecode(library))._gfortran_flush_i4(None)
    ctypes.CDLL(None).fflush(None)


def stateful(root: Path) -> set[str]:
    """The open files that must not be changed under their writer, since it keeps state about their contents."""
    found = set()
    for path in set(descriptors(root).values()):
        with suppress(OSError), open(path, "rb") as file:
            if path.endswith(_STATEFUL_SUFFIXES) or file.read(8).startswith(_STATEFUL):
                found.add(path)
    return found


def endings(root: Path) -> dict[str, Patches | None]:
    """What makes a copy of each open file read as if it had been closed. None if nothing is known that does."""
    return dict.fromkeys(stateful(root))
