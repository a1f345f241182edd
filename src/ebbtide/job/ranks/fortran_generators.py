"""Finds the generators behind GNU Fortran's RANDOM_NUMBER, which RANDOM_SEED cannot read or set one at a time.

Each thread has one, and takes its seed from a master at its first draw. Neither has a symbol. So a new thread sets a
seed, and they are the memory that this changes.
"""

import ctypes
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from ctypes import c_int, c_size_t, c_ssize_t
from functools import partial

import numpy as np

from ebbtide.job.ranks import heap, thunks
from ebbtide.job.ranks.heap import libc

_STATE_BYTES = 40  # a flag that it has a seed, and four words, as of GCC 10
_MOST_KEYS = 1024


def find(library: ctypes.CDLL) -> tuple[memoryview, Callable[[], memoryview]] | None:
    """The master, and what gives the calling thread's. None if this runtime keeps them in another way."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(_find, library).result()


def _find(library: ctypes.CDLL) -> tuple[memoryview, Callable[[], memoryview]] | None:
    seed, numbers = library._gfortran_random_seed_i4, (c_int * 64)(*os.urandom(64))
    path = os.path.realpath(heap.library_at(thunks.address_of(seed))[0])
    spans = [(low, high - low) for low, high, modes, name in heap.mappings() if name == path and "w" in modes]
    before = {low: heap.view(low, size).tobytes() for low, size in spans}
    seed(None, descriptor_of(numbers), None)
    keys = [key for key in range(_MOST_KEYS) if _is_seeded(libc.pthread_getspecific(key))]
    for low, data in before.items():
        changed = np.flatnonzero(heap.words_of(data) != heap.words_of(heap.view(low, len(data)))).tolist()
        if len(changed) >= 4 and changed[-1] - changed[0] <= 4:
            at = 8 * changed[-1] + 8 - _STATE_BYTES
            (master := heap.view(low + at, _STATE_BYTES))[:] = data[at : at + _STATE_BYTES]
            return (master, partial(_of_this_thread, keys[0])) if len(keys) == 1 else None
    return None


def descriptor_of(numbers: "ctypes.Array[c_int]") -> "ctypes.Array[c_ssize_t]":
    """Its data, an offset, the size of an item, its rank and type, a span, a stride and two bounds."""
    return (c_ssize_t * 8)(ctypes.addressof(numbers), -1, 4, 1 << 32 | 1 << 40, 4, 1, 1, len(numbers))


def _is_seeded(state: int) -> bool:
    return (heap.size_at(state) or 0) >= _STATE_BYTES and heap.word_at(state) == 1


def _of_this_thread(key: int) -> memoryview:
    if not (state := libc.pthread_getspecific(key)):
        libc.pthread_setspecific(key, c_size_t(state := libc.calloc(1, _STATE_BYTES)))
    return heap.view(state, _STATE_BYTES)
