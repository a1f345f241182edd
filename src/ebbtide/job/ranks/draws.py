"""Notes the seeds that NumPy takes from the system during a build, so that another build can be given the same."""

import os
import sys
import weakref
from collections.abc import Callable
from functools import cache
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_digest

from ebbtide.job.loading.user_code import callers_frame
from ebbtide.job.ranks.context import Context, process

Seeds = dict[str, list[str]]  # in hexadecimal, by the function of the user's that has caused them

_MOST_SEEDS = 256  # of one function

_builds: weakref.WeakKeyDictionary[Context, tuple[Seeds, Seeds]] = weakref.WeakKeyDictionary()


class Start(NamedTuple):
    """How a block's first build began its random numbers."""

    seeds: Seeds
    generators: dict[str, bytes]  # a hash of each global one that had been used


def record(context: Context, repeated: Seeds) -> Seeds:
    """The block gets the `repeated` seeds, and then new ones. Returns the table that they are added to in its build."""
    _install()
    return _builds.setdefault(context, ({}, repeated))[0]


def conclude(context: Context, start: Start, generators: dict[str, list[bytes]]) -> None:
    """The build has ended, and has left these images. That of `drand48` also holds its state before its seeding."""
    _builds.pop(context, None)
    start.generators.update(
        {name: xxh3_64_digest(b"".join(one)) for name, one in generators.items() if name != "drand48"}
    )


@cache
def _install() -> None:
    draw: Callable[[int], int] = vars(np.random.bit_generator)["randbits"]

    def draw_or_repeat(bits: int) -> int:
        seed = draw(bits)
        if (build := _builds.get(process.current)) and (frame := callers_frame(sys._getframe())):
            caller = f"{os.path.basename(frame.f_code.co_filename)}:{frame.f_code.co_name}"
            noted, repeated = build[0].setdefault(caller, []), build[1].get(caller, [])
            seed = int(repeated[len(noted)], 16) if len(noted) < len(repeated) else seed
            noted += [f"{seed:x}"] * (len(noted) < _MOST_SEEDS)
        return seed

    vars(np.random.bit_generator)["randbits"] = draw_or_repeat
