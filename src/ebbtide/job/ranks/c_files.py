"""The files that the job's compiled code opens with `fopen` or `open`.

A rebuild treats them as `rewriting` does Python's. A descriptor that the build has opened keeps its position.
"""

import ctypes
import os
import stat
import weakref
from collections.abc import Mapping
from contextlib import nullcontext, suppress
from ctypes import c_char_p, c_int, c_size_t

from ebbtide.job.ranks import heap, rewriting
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.losses import LostError

_libc = ctypes.CDLL(None, use_errno=True)
_libc.fopen.restype = _libc.fdopen.restype = c_size_t
_opened: weakref.WeakKeyDictionary[Context, list[tuple[int, os.stat_result]]] = weakref.WeakKeyDictionary()


def add_library(base: int, imports: Mapping[str, list[int]]) -> None:
    """It must start no threads. One that calls `fdopen` has its positions in its streams."""
    stream = ctypes.CFUNCTYPE(c_size_t, c_char_p, c_char_p, use_errno=True)(_fopen)
    bare = ctypes.CFUNCTYPE(c_int, c_char_p, c_int, c_int, use_errno=True)(
        _open if "fdopen" in imports else _open_noted
    )
    for name, function in {"fopen": stream, "fopen64": stream, "open": bare, "open64": bare}.items():
        if name in imports:
            heap.divert(base, imports[name], function)


def _rewritten(path: bytes | None, flags: int, mode: int = 0o666) -> int | None:
    with suppress(OSError):  # C's own call will fail too, and say why
        if path and flags & (os.O_WRONLY | os.O_RDWR):
            rewriting.unshare(path)
        if path and (rewrites := rewriting.current()) and rewrites.concerns(path, bool(flags & os.O_TRUNC)):
            return rewrites.open(path, flags, mode)
    return None


def _fopen(path: bytes | None, how: bytes) -> int:
    access = os.O_RDWR if b"+" in how else os.O_RDONLY if how[:1] == b"r" else os.O_WRONLY
    start = {b"w": os.O_CREAT | os.O_TRUNC, b"a": os.O_CREAT | os.O_APPEND}.get(how[:1], 0)
    descriptor = None if b"x" in how else _rewritten(path, access | start)
    return int(_libc.fopen(path, how) if descriptor is None else _libc.fdopen(descriptor, how))


def _open(path: bytes | None, flags: int, mode: int) -> int:
    descriptor = _rewritten(path, flags, mode & 0o7777)
    return int(_libc.open(path, flags, mode) if descriptor is None else descriptor)


def _open_noted(path: bytes | None, flags: int, mode: int) -> int:
    descriptor, is_building = _open(path, flags, mode), process.current.while_current is not nullcontext
    if (
        descriptor >= 0
        and is_building
        and not flags & os.O_APPEND
        and stat.S_ISREG((status := os.fstat(descriptor)).st_mode)
    ):
        earlier = [one for one in _opened.get(process.current, []) if one[0] != descriptor]
        _opened[process.current] = [*earlier, (descriptor, status)]
    return descriptor


def _is_open(descriptor: int, status: os.stat_result) -> bool:
    with suppress(OSError):
        return os.path.samestat(os.fstat(descriptor), status)
    return False


class Descriptors:
    """Those that one block's build has opened and left open, in that order."""

    def __init__(self, context: Context) -> None:
        self._open = [one for one in _opened.get(context, []) if _is_open(*one)]
        self._first = self._positions()

    def _positions(self) -> dict[int, int]:
        return {at: os.lseek(one[0], 0, os.SEEK_CUR) for at, one in enumerate(self._open) if _is_open(*one)}

    def save(self) -> dict[int, int]:
        return {at: position for at, position in self._positions().items() if position != self._first[at]}

    def restore(self, positions: Mapping[int, int], inherits: bool) -> None:
        for at, position in positions.items():
            if at < len(self._open) and position <= os.fstat(self._open[at][0]).st_size:
                os.lseek(self._open[at][0], position, os.SEEK_SET)
            elif not inherits:
                raise LostError("a file that compiled code opened in the build cannot be brought back to its position")
