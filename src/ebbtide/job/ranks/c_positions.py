"""Gives each block its own positions of C's `strtok` and `getopt`, if one of the job's libraries calls them.

Most code leaves that of `strtok` in a buffer that is gone. So one that cannot travel is no loss until it is used. For
the same reason neither is in a context's images, where any change counts as an effect of the code that has run.
"""

import ctypes
import weakref
from collections.abc import Callable, Mapping
from functools import cache
from typing import Any, NamedTuple

from ebbtide.job.ranks import c_runtime, heap, late_memory, losses, thunks
from ebbtide.job.ranks.context import Context, Region, process
from ebbtide.job.ranks.heap import Span, libc

Spans = Callable[[], Mapping[tuple[Any, ...], Span]]  # gives the memory that travels, by name
Place = tuple[tuple[Any, ...], int]  # such a name, and an offset

_REGION, _AS_BUILT = "libc.positions", ((), 0)
_CALLS = ("strtok", "getopt", "getopt_long", "getopt_long_only", "__posix_getopt")
_Strtok = ctypes.CFUNCTYPE(*[ctypes.c_void_p] * 3)
_strtok, _optind = _Strtok(("strtok", libc)), ctypes.c_int.in_dll(libc, "optind")
_REAL = thunks.address_of(_strtok)


class Positions(NamedTuple):
    token: int = 0  # an address
    option: int = 1


_positions: weakref.WeakKeyDictionary[Context, Positions] = weakref.WeakKeyDictionary()
_guards: dict[int, int] = {}  # for each word through which a library calls `strtok`: a thunk that checks the position


@cache
def _token() -> ctypes.c_size_t:
    text = heap.lasting_memory(1)  # which is empty, so the position stays at its start
    place, former = c_runtime.word_set_by(lambda: _strtok(text, text), text)
    (word := ctypes.c_size_t.from_address(place)).value = former
    return word


@cache
def _has_begun_options() -> ctypes.c_int:
    """Unless this is 0, `getopt` goes on within its last argument. glibc keeps it before the pointer into that."""
    heap.view(text := heap.lasting_memory(4), 3)[:] = b"-ab"
    _optind.value, arguments = 0, (ctypes.c_void_p * 3)(text, text)
    place, _ = c_runtime.word_set_by(lambda: libc.getopt(2, arguments, b"ab"), text + 2)
    return ctypes.c_int.from_address(place - 8)


def token() -> int:
    """The current block's position of `strtok`."""
    return _token().value if _guards else 0


def _set_token(address: int) -> None:
    for slot, guard in _guards.items():
        _token().value = address
        heap.set_word(slot, _REAL if address else guard)


def start_at(context: Context, address: int) -> None:
    """Gives a block that position, unless it has one."""
    if context is process.current:
        _set_token(token() or address)
    elif address and not _positions.get(context, Positions()).token:
        _positions[context] = _positions.get(context, Positions())._replace(token=address)


class _Swapped(Region):
    def read(self) -> list[bytes]:
        _positions[process.current] = Positions(token(), _optind.value)
        return []

    def write(self, image: list[bytes]) -> None:
        address, option = _positions.get(process.current, Positions())
        if option == 1:
            _has_begun_options().value = 0
        _optind.value = option
        _set_token(address)


def _go_on(_: None, delimiters: int) -> Any:
    if not token():
        losses.raise_in_job(
            "C's `strtok` was to go on in a string that has not moved with its block. Keep the string in a static "
            "array, or in memory that the constructor or the cache hook allocates in C"
        )
    _set_token(token())  # so that later calls are not checked
    return _strtok(None, delimiters)


def add_library(base: int, imports: Mapping[str, list[int]]) -> None:
    if "strtok" in imports and thunks.ARE_SUPPORTED:
        guard = thunks.gate(_strtok, thunks.sieve(_REAL, _Strtok(_go_on), [0]), imports)
        _guards.update(dict.fromkeys(heap.writable_slots(base, imports["strtok"]), guard))
    if not imports.keys().isdisjoint(_CALLS) and _REGION not in process.regions:
        process.add(_Swapped(_REGION, [memoryview(b"")], lambda: process.regions[_REGION].write([])))


def save(as_built: int, spans: Spans) -> tuple[Place | None, int] | None:
    if _REGION not in process.regions:
        return None
    if (address := token()) == as_built:
        return _AS_BUILT, _optind.value
    places = ((name, address - start) for name, (start, end) in spans().items() if start <= address < end)
    return next((one for one in places if one[0][0] != late_memory.NAME), None), _optind.value


def restore(saved: tuple[Place | None, int] | None, spans: Spans) -> None:
    place, _optind.value = saved or (None, _optind.value)
    if place is None:
        _set_token(0)
    elif place != _AS_BUILT:
        start, end = spans().get(place[0], (0, 0))
        _set_token(start + place[1] if start + place[1] < end else 0)
