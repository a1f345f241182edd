"""Gathers an array of any size in one block, in rounds, so that no process on the way holds much of it."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import Block

ROUND_CELLS = 4 << 20  # in all blocks together. It counts cells, not bytes, so that all blocks agree on the rounds


def gather_regions(
    block: Block, own: NDArray[Any], shape: Sequence[int], region_of: Callable[[int], tuple[slice, ...]], root: int
) -> NDArray[Any] | None:
    """Returns to block `root` an array of `shape`, with each block's `own` values in that block's region."""
    rounds = max(1, -(-math.prod(shape) // ROUND_CELLS))
    whole = np.empty(shape, own.dtype) if block.index == root else None
    for number in range(rounds):
        pieces = block.gather(_share(own, number, rounds), root)
        if whole is not None and pieces is not None:
            for index, piece in enumerate(pieces):
                _share(whole[region_of(index)], number, rounds)[...] = piece
    return whole


def _share(array: NDArray[Any], number: int, rounds: int) -> NDArray[Any]:
    """A view of the cells that go in one round. It cuts the first axis that is long enough, or the longest."""
    axis = int(np.argmax(np.minimum(array.shape, rounds)))
    length = array.shape[axis]
    return array[(slice(None),) * axis + (slice(length * number // rounds, length * (number + 1) // rounds),)]
