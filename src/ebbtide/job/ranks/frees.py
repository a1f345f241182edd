"""Keeps what the job's libraries free during a build from being reused until the build's memory has been followed.

C code may leave a pointer as it is after `free`. Were the memory behind it given to someone else, that would be taken
for the block's, and a restore would write over it. So for a while the libraries' calls of `free` only shrink it.
"""

import ctypes
from collections.abc import Container, Iterator, Mapping
from contextlib import contextmanager

from ebbtide.job.ranks.heap import libc, set_word, view, word_at, writable_slots

MOST_HELD = 20_000  # after that a build runs at full speed again
_FUNCTIONS = ("free", "_ZdlPv", "_ZdlPvm", "_ZdaPv", "_ZdaPvm")  # the others are C++'s `delete`
_LEAST_BYTES = 24

_slots: list[int] = []  # where the libraries keep those functions' addresses
_diverted: dict[int, int] = {}  # with what they held
_building: list[list[int]] = []  # what the running build has freed, if one runs


def _hold(address: int) -> None:
    if not _building or len(_building[-1]) >= MOST_HELD:
        libc.free(address)
        _restore()
    elif address:
        _building[-1].append(kept := libc.realloc(address, _LEAST_BYTES))
        view(kept, _LEAST_BYTES)[:] = bytes(_LEAST_BYTES)


_HOLD = ctypes.CFUNCTYPE(None, ctypes.c_size_t)(_hold)


def add_library(base: int, imports: Mapping[str, list[int]]) -> None:
    """It must be one that is never called with the interpreter in the middle of something, and starts no threads."""
    _slots.extend(writable_slots(base, (offset for name in _FUNCTIONS for offset in imports.get(name, ()))))
    _divert()


def _divert() -> None:
    for slot in _slots if _building else ():
        _diverted.setdefault(slot, word_at(slot))
        set_word(slot, ctypes.cast(_HOLD, ctypes.c_void_p).value or 0)


def _restore() -> None:
    while _diverted:
        set_word(*_diverted.popitem())


@contextmanager
def held_in(held: list[int]) -> Iterator[None]:
    _building.append(held)
    _divert()
    try:
        yield
    finally:
        _building.pop()
        _restore()


def release(held: list[int], pointed_to: Container[int]) -> None:
    for address in held:
        if address not in pointed_to:
            libc.free(address)
    held.clear()
