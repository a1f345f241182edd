"""Says which of the files that the job holds open in its working directory can be copied, and how."""

from contextlib import suppress
from pathlib import Path

from ebbtide.job.ranks import hdf5_flags, writers

Patches = list[tuple[int, bytes]]  # bytes, each to be written at an offset

# How the files begin whose writer keeps state of its own: gzip, bzip2, xz, zip, HDF5.
_STATEFUL = (b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"PK\x03\x04", b"\x89HDF")
_STATEFUL_SUFFIXES = (".gz", ".bz2", ".xz", ".zip", ".npz")
_HEAD_BYTES = 64 << 10


def stateful(root: Path) -> set[str]:
    """The open files that must not be changed under their writer, since it keeps state about their contents."""
    found = set()
    for path in set(writers.open_descriptors(root).values()):
        with suppress(OSError), open(path, "rb") as file:
            if path.endswith(_STATEFUL_SUFFIXES) or file.read(8).startswith(_STATEFUL):
                found.add(path)
    return found


def endings(root: Path) -> dict[str, Patches | None]:
    """What makes a copy of each open file read as if it had been closed. None if nothing is known that does."""
    found: dict[str, Patches | None] = dict.fromkeys(stateful(root))
    for descriptor, path in writers.open_descriptors(root).items():
        if writers.flushes_whole(descriptor):
            with suppress(OSError), open(path, "rb") as file:
                closed = hdf5_flags.as_closed(head := file.read(_HEAD_BYTES))
                found[path] = [] if closed == head else [(0, closed)]
    return found
