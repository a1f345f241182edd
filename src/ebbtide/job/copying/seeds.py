"""Tells from a Mersenne Twister's state whether the user has seeded it."""

import functools
import random
from typing import Any

import numpy as np

_WORDS, _SHIFT, _MATRIX = 624, 397, 0x9908B0DF
_TOP, _ALL = 1 << 31, (1 << 32) - 1
_MOST_TWISTS, _MOST_TWISTS_BACK = 2000, 40


def follows(first: tuple[int, ...], words: tuple[int, ...]) -> bool:
    """Whether draws lead from the `first` words of a state to these."""
    generator = random.Random()
    generator.setstate((3, (*first, _WORDS), None))
    for _ in range(_MOST_TWISTS):
        if generator.getstate()[1][:-1] == words:
            return True
        generator.getrandbits(_WORDS * 32)
    return False


def numpys_may_have_been_set() -> bool:
    """`numpy.random.set_state` leaves the mark of an unseeded generator. Very many draws look the same."""
    bits: Any = np.random.get_bit_generator()  # type: ignore[attr-defined]
    if bits.seed_seq is None or type(bits) is not np.random.MT19937:
        return False
    first, now = (tuple(one.state["state"]["key"].tolist()) for one in (np.random.MT19937(bits.seed_seq), bits))
    return not follows(first, now)


@functools.cache
def comes_from_a_seed(words: tuple[int, ...]) -> bool:
    """Python mixes a user's seed into the state again and again, but 624 words of the system's entropy once each."""
    state, blank = list(words), [19650218]
    for at in range(1, _WORDS):
        blank.append(_spread(blank[-1], 1812433253) + at & _ALL)
    for _ in range(_MOST_TWISTS_BACK):
        keyed = [(state[at] + at & _ALL) ^ _spread(state[at - 1], 1566083941) for at in range(_WORDS)]
        key = {keyed[at] - (blank[at] ^ _spread(keyed[at - 1], 1664525)) & _ALL for at in range(_WORDS)}
        if len(key) < _WORDS // 2:
            return True
        _twist_back(state)
    return False


def _spread(word: int, factor: int) -> int:
    return (word ^ word >> 30) * factor & _ALL


def _twist_back(state: list[int]) -> None:
    def joined(at: int) -> int:
        """The top bit of the earlier word `at`, and the other bits of the next."""
        twisted = state[at] ^ state[(at + _SHIFT) % _WORDS]
        return (twisted ^ _MATRIX) << 1 | 1 if twisted & _TOP else twisted << 1

    for at in reversed(range(_WORDS)):
        state[at] = joined(at) & _TOP | joined(at - 1) & _TOP - 1
