"""Sees each call of a job's constructor, so that `ebbtide.run` can make it again for each block."""

import os
import random
from collections.abc import Callable
from functools import wraps
from typing import Any

_MOST_TWISTS = 2000  # of 624 words each
_unseeded = [random.getstate()]
os.register_at_fork(after_in_child=lambda: _unseeded.append(random.getstate()))


def recorded(constructor: Callable[..., None]) -> Callable[..., None]:
    """Wraps the `__init__` of a job's class."""

    @wraps(constructor)
    def construct(job: Any, /, *args: Any, **kwargs: Any) -> None:
        from ebbtide.job import copying  # it imports NumPy, which `ebbtide` itself does without

        copying.construct(constructor, job, args, kwargs)

    return construct


def random_is_seeded() -> bool:
    """Whether the global generator of `random` has left the sequence that it was in when Ebbtide was imported."""
    generator, words = random.Random(), random.getstate()[1][:-1]
    generator.setstate(_unseeded[-1])
    for _ in range(_MOST_TWISTS):
        if generator.getstate()[1][:-1] == words:
            return False
        generator.getrandbits(624 * 32)
    return True
