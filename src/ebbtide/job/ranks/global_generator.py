"""Gives each block the bit generator that it has put behind NumPy's global functions with `set_bit_generator`.

It is an attribute of this module, and so is swapped and saved as the builtins are.
"""

import sys
from functools import wraps
from typing import Any

import numpy as np

from ebbtide.job.ranks.context import Region, process

_REGION = "numpy.random's bit generator"

chosen: Any = None  # saved variables name it
_set, _get = vars(np.random)["set_bit_generator"], vars(np.random)["get_bit_generator"]
_first = _get()  # a region has its memory


def _follow() -> None:
    if _get() is not (wanted := chosen or _first):
        spare = (memory := process.regions["numpy.random"].parts[1]).tobytes()
        _set(wanted)
        memory[:] = spare


class _Choice(Region):
    def read(self) -> list[bytes]:
        return []

    def write(self, image: list[bytes]) -> None:
        _follow()


def install() -> None:
    region = process.regions["numpy.random"]
    seed = region.reset

    def reset() -> None:
        """It seeds the first bit generator, and none that a block has chosen."""
        _set(_first)
        seed()
        _follow()

    @wraps(_set)
    def set_bit_generator(bits: Any) -> None:
        _set(bits)
        if process.current.index >= 0:
            process.note_builtin(f"{__name__}:chosen")
            process.start_swapping("numpy.random")  # for its spare normal deviate
            process.start_swapping(_REGION)
        vars(sys.modules[__name__])["chosen"] = None if bits is _first else bits

    region.reset = reset
    process.add(_Choice(_REGION, [memoryview(b"")], _follow), slice(1))
    vars(np.random)["set_bit_generator"] = set_bit_generator
