"""Presents the static memory of a library that the user has loaded with `ctypes` as one variable."""

import ctypes
import struct
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.loading.user_code import is_users_file

STATICS = "<static memory>"  # its key, after the name of a variable that holds the library or one of its functions
_LOADED, _READ_ONLY_LATER, _WRITABLE = 1, 0x6474E552, 2  # ELF's PT_LOAD, PT_GNU_RELRO and PF_W
_libc = ctypes.CDLL(None)


class _Allocated:
    """Stands for memory that the library points to. Its size is unknown, so it cannot be copied."""

    def __reduce__(self) -> NoReturn:
        raise TypeError("it points to memory that the library does not hold")


def any_library_of(value: Any) -> ctypes.CDLL | None:
    """The value may be a library, or one of its functions."""
    if issubclass(type(value), ctypes._CFuncPtr) and isinstance(value._objects, dict):  # type: ignore[attr-defined]
        value = value._objects.get("0")
    return value if issubclass(type(value), ctypes.CDLL) else None


def library_of(value: Any) -> ctypes.CDLL | None:
    """One that is loaded by a bare name is the system's, and its memory is full of this process's own affairs."""
    library = any_library_of(value)
    return library if library and "/" in (path := str(library._name)) and is_users_file(path) else None


def declarations(library: ctypes.CDLL) -> str:
    """What has been set on the Python object. It also keeps each function that is called, which is no change."""
    members = {name: one for name, one in vars(library).items() if not name.startswith("_")}
    usual = None, ctypes.c_int, False
    declared = {
        name: (one.argtypes, one.restype, bool(one.errcheck)) if isinstance(one, ctypes._CFuncPtr) else one  # type: ignore[attr-defined]
        for name, one in sorted(members.items())
    }
    return repr([library._handle, *(item for item in declared.items() if repr(item[1]) != repr(usual))])


def read_statics(library: ctypes.CDLL) -> tuple[object, ...]:
    """The same in every process that has set the library alike, wherever it is loaded."""
    words = _words(library)
    pointers = _pointers(words)
    plain = np.setdiff1d(np.flatnonzero(words), np.fromiter(pointers, np.intp), assume_unique=True)
    return plain.tobytes(), words[plain].tobytes(), tuple(pointers.items())


def write_statics(library: ctypes.CDLL, statics: tuple[Any, ...]) -> None:
    places, contents, pointers = statics
    words = _words(library)
    if (own := _pointers(words)) != dict(pointers):
        raise ValueError(f"ebbtide.run cannot carry a pointer that you have set in {library._name}")
    words[np.setdiff1d(np.flatnonzero(words), np.fromiter(own, np.intp), assume_unique=True)] = 0
    words[np.frombuffer(places, np.intp)] = np.frombuffer(contents, np.uint64)


def _words(library: ctypes.CDLL) -> NDArray[np.uint64]:
    """A view of its last writable segment, which holds `.data` and `.bss`."""
    base = ctypes.c_uint64.from_address(library._handle).value  # the first field of glibc's `link_map`
    offset, size, count = struct.unpack_from("<32xQ14xHH", ctypes.string_at(base, 64))
    headers = list(struct.iter_unpack("<II8xQ16xQ8x", ctypes.string_at(base + offset, size * count)))
    start, end = max((at, at + length) for kind, flags, at, length in headers if kind == _LOADED and flags & _WRITABLE)
    start = max([start, *(at + length for kind, _, at, length in headers if kind == _READ_ONLY_LATER)]) // 8 * 8
    memory = (ctypes.c_uint64 * max(0, -((start - end) // 8))).from_address(base + start)
    return np.frombuffer(memoryview(memory), np.uint64)


def _pointers(words: NDArray[np.uint64]) -> dict[int, object]:
    """For each word that is an address: how far into some library it points, or `_Allocated`."""
    areas = (line.split()[0].split(b"-") for line in Path("/proc/self/maps").read_bytes().splitlines())
    edges = np.array([int(edge, 16) for area in areas for edge in area if len(edge) < 16], np.uint64)
    used, found, place = np.flatnonzero(words), dict[int, object](), (ctypes.c_uint64 * 4)()
    for index in used[np.searchsorted(edges, words[used], "right") % 2 == 1].tolist():
        address = int(words[index])
        found[index] = address - place[1] if _libc.dladdr(ctypes.c_void_p(address), place) else _Allocated()
    return found
