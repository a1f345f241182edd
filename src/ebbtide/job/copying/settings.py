"""The settings of Python, NumPy and the C library that hold for a whole process, and that can change an answer."""

import ctypes
import decimal
import random
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

from ebbtide.job.construction import unseeded_states
from ebbtide.job.copying import seeds

_C_STATE_BYTES = 8, 32, 64, 128, 256  # by the type of glibc's generator, which its state's first word gives
_libc, _libm = ctypes.CDLL(None), ctypes.CDLL("libm.so.6")
_libc.initstate.restype = _libc.malloc.restype = ctypes.c_void_p


def _python_generator() -> object:
    """None if `random` was unseeded when Ebbtide was imported, and is still in that sequence."""
    first, state = unseeded_states[-1][1][:-1], random.getstate()
    return None if seeds.follows(first, state[1][:-1]) and not seeds.comes_from_a_seed(first) else state


def _numpy_generator() -> object:
    is_seeded = np.random.get_bit_generator().seed_seq is None  # type: ignore[attr-defined]
    return np.random.get_state(legacy=False) if is_seeded else None


def _c_generator() -> bytes:
    state = _libc.initstate(1, spare := ctypes.create_string_buffer(128), len(spare))
    _libc.setstate(ctypes.c_void_p(state))
    return ctypes.string_at(state, _C_STATE_BYTES[ctypes.c_int32.from_address(state).value % len(_C_STATE_BYTES)])


def _set_c_generator(state: bytes) -> None:
    ctypes.memmove(memory := _libc.malloc(len(state)), state, len(state))
    _libc.setstate(ctypes.c_void_p(memory))


# A generator that nobody has seeded reads as None, so that each block has its own, as on a cluster.
_TABLE: dict[str, tuple[Callable[[], object], Callable[[Any], object]]] = {
    "the generator of `random`": (_python_generator, random.setstate),
    "the generator of `numpy.random`": (_numpy_generator, np.random.set_state),
    "the generator of C's `rand`": (_c_generator, _set_c_generator),
    "the rounding mode": (_libm.fegetround, _libm.fesetround),
    "the context of `decimal`": (decimal.getcontext, decimal.setcontext),
    "NumPy's handling of errors": (np.geterr, lambda value: np.seterr(**value)),
    "NumPy's print options": (np.get_printoptions, lambda value: np.set_printoptions(**value)),
    "the recursion limit": (sys.getrecursionlimit, sys.setrecursionlimit),
}


class Settings:
    """Reads and writes this process's settings by name."""

    NAMES = tuple(_TABLE)

    def __getitem__(self, name: str) -> object:
        return _TABLE[name][0]()

    def __setitem__(self, name: str, value: object) -> None:
        if value is not None:
            _TABLE[name][1](value)
