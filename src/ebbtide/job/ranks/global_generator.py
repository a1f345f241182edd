"""Gives each block the bit generator that it has put behind NumPy's global functions with `set_bit_generator`.

It is an attribute of this module, and so is swapped and saved as the builtins are.
"""

import copy
import sys
from functools import wraps
from typing import Any

import numpy as np

from ebbtide.job.ranks.context import Context, Region, process

_REGION = "numpy.random's bit generator"

chosen: Any = None  # saved variables name it
_set, _get = vars(np.random)["set_bit_generator"], vars(np.random)["get_bit_generator"]


def _follow() -> None:
    if _get() is not (wanted := chosen or process.twister):
        spare = (memory := process.regions["numpy.random"].parts[1]).tobytes()
        _set(wanted)
        memory[:] = spare


class _Choice(Region):
    def read(self) -> list[bytes]:
        return []

    def write(self, image: list[bytes]) -> None:
        _follow()


def _note_choice() -> None:
    vars(sys.modules[__name__])["chosen"] = None if _get() is process.twister else _get()


def give_copy(context: Context, bits: Any) -> None:
    """For `ebbtide.run`, whose caller may have chosen a bit generator."""
    if bits is not None:
        context.builtins[f"{__name__}:chosen"] = copy.deepcopy(bits)


def install() -> None:
    region = process.regions["numpy.random"]
    seed = region.reset

    def reset() -> None:
        """It seeds the first bit generator, and none that a block has chosen."""
        _set(process.twister)
        seed()
        _follow()

    @wraps(_set)
    def set_bit_generator(bits: Any) -> None:
        _set(bits)
        if process.current.index >= 0:
            process.note_builtin(f"{__name__}:chosen")
            process.start_swapping("numpy.random")  # for its spare normal deviate
            process.start_swapping(_REGION)
        _note_choice()

    _note_choice()
    region.reset = reset
    process.add(_Choice(_REGION, [memoryview(b"")], _follow), slice(1))
    vars(np.random)["set_bit_generator"] = set_bit_generator
