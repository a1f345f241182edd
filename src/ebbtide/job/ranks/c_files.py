"""The files that the job's compiled code opens with `fopen` or `open`.

A build treats them as `rewriting` and `removals` do Python's. A descriptor that it has opened keeps its position.
"""

import ctypes
import os
import re
import stat
import weakref
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from ctypes import c_char_p, c_int, c_size_t
from functools import cache
from pathlib import Path
from typing import Any

from ebbtide.job.ranks import c_threads, elf, heap, removals, rewriting, thunks
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.removals import Removals, name_of

Imports = Mapping[str, list[int]]

# The libraries through which Fortran and C++ reach files, each with the imports that show its use.
_RUNTIMES = {
    "libgfortran": re.compile("^_gfortran_(st_open|system|execute_command_line|unlink|rename)"),
    "libstdc++": re.compile("basic_(filebuf|o?fstream)|filesystem"),
}
_CURRENT_FOLDER = -100  # AT_FDCWD
_STREAM_OPENER = ctypes.CFUNCTYPE(c_size_t, c_char_p, c_char_p, use_errno=True)
_OPENER = ctypes.CFUNCTYPE(c_int, c_char_p, c_int, c_int, use_errno=True)
_slots: dict[int, tuple[int, int]] = {}  # by the address of an import: what it holds, and what it holds in a build
_libc = ctypes.CDLL(None, use_errno=True)
_libc.fopen.restype = _libc.fdopen.restype = c_size_t
_opened: weakref.WeakKeyDictionary[Context, list[tuple[int, os.stat_result]]] = weakref.WeakKeyDictionary()


def add_library(base: int, imports: Imports) -> None:
    """One that calls `fdopen` has its positions in its streams."""
    starts = tuple(filter(c_threads.is_start, imports))  # the calls of those threads cannot come to Python
    stream, bare = _STREAM_OPENER(_fopen), _OPENER(_open if "fdopen" in imports else _open_noted)
    for name, function in {"fopen": stream, "fopen64": stream, "open": bare, "open64": bare}.items():
        if name in imports:
            heap.divert(base, imports[name], thunks.gate(_libc[name], function, starts))
    _divert_in_builds(base, imports, _OTHER_CALLS, starts)
    for runtime, use in _RUNTIMES.items():
        if any(map(use.search, imports)):
            loaded = rf"(?m)^(\w+)-\S+ r\S+ 0+ \S+ \S+ +(/.*/{re.escape(runtime)}[^/ \n]*)$"
            for start, path in re.findall(loaded, os.fsdecode(Path("/proc/self/maps").read_bytes())):
                _add_runtime(int(start, 16), path, starts)


@cache
def _add_runtime(base: int, path: str, starts: tuple[str, ...]) -> None:
    _divert_in_builds(base, elf.Elf(Path(path).read_bytes()).imports(), _OPENERS | _OTHER_CALLS, starts)


def _divert_in_builds(base: int, imports: Imports, calls: Mapping[str, Any], starts: tuple[str, ...]) -> None:
    for name in imports.keys() & calls.keys():
        for slot in heap.writable_slots(base, imports[name]):
            if starts or slot not in _slots:
                first = _slots[slot][0] if slot in _slots else heap.word_at(slot)
                _slots[slot] = first, thunks.address_of(thunks.gate(_libc[name], calls[name], starts))
            if removals.current():
                heap.set_word(slot, _slots[slot][1])


@contextmanager
def diverted() -> Iterator[None]:
    """Surrounds a build. At other times the runtimes are left alone, since any library's threads may call them."""
    try:
        for slot, (_, function) in _slots.items():
            heap.set_word(slot, function)
        yield
    finally:
        for slot, (first, _) in _slots.items():
            heap.set_word(slot, first)


def _rewritten(path: bytes | None, flags: int, mode: int = 0o666) -> int | None:
    with suppress(OSError):  # C's own call will fail too, and say why
        return rewriting.open_for_build(path, flags, mode) if path else None
    return None


def _fopen(path: bytes | None, how: bytes) -> int:
    descriptor = _rewritten(path, rewriting.flags_of(how.partition(b",")[0].decode()))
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


def _guarded(name: str, allows: Callable[..., object], *types: Any, result: Any = c_int) -> Any:
    """C's function of this name, which a build calls unless `allows` returns False."""
    kind = ctypes.CFUNCTYPE(result, *types, use_errno=True)
    real = kind((name, _libc))

    def call(*args: Any) -> Any:
        with suppress(OSError, TypeError):  # C's own call says what is wrong
            if (build := removals.current()) and allows(build, *args) is False:
                return 0
        return real(*args)

    return kind(call)


def _removes(build: Removals, path: bytes, folder: int = _CURRENT_FOLDER) -> bool:
    name = name_of(path, None if folder == _CURRENT_FOLDER else folder)
    try:
        return build.removes(name, os.path.isdir(name) and not os.path.islink(name))
    except FileNotFoundError:  # it only seems to be gone
        return False


def _shortens(_: Removals, descriptor: int, size: int) -> bool:
    return not ((rewrites := rewriting.current()) and rewrites.keeps_end(descriptor, size))


_OPENERS = dict.fromkeys(("fopen", "fopen64"), _STREAM_OPENER(_fopen)) | dict.fromkeys(
    ("open", "open64"), _OPENER(_open)
)
_OTHER_CALLS = {
    **{name: _guarded(name, _removes, c_char_p) for name in ("remove", "unlink", "rmdir")},
    **{name: _guarded(name, _shortens, c_int, ctypes.c_int64) for name in ("ftruncate", "ftruncate64")},
    "unlinkat": _guarded("unlinkat", lambda build, at, path, _: _removes(build, path, at), c_int, c_char_p, c_int),
    "rename": _guarded("rename", lambda build, *paths: build.renames(*map(name_of, paths)), c_char_p, c_char_p),
    "mkdir": _guarded("mkdir", lambda build, path, _: build.makes_folder(name_of(path)), c_char_p, c_int),
    "system": _guarded("system", lambda build, command: build.starts_program([command]), c_char_p),
    "popen": _guarded("popen", lambda build, one, _: build.starts_program([one]), c_char_p, c_char_p, result=c_size_t),
}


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
