"""The two trees of a collective's round.

Offers go up a tree that the blocks' numbers fix, since it decides the order of a sum. The answer comes down a tree that
follows the placement. Otherwise a block could be waiting for its core, behind a neighbour that already computes again,
while it holds the answer for blocks whose own core is idle. See journal/cold-caches.md.
"""

from array import array
from collections.abc import Hashable, Iterable, Sequence
from functools import lru_cache

RADIX = 8  # a power of two, so that a parent holds whole subtrees of the reductions' binary tree


@lru_cache(maxsize=256)
def upward_tree(rank: int, count: int) -> tuple[int | None, list[range]]:
    """A block's parent, and its children level by level."""
    levels, span = [], 1
    while span < count and not rank % (span * RADIX):
        levels.append(range(rank + span, min(rank + span * RADIX, count), span))
        span *= RADIX
    return rank - rank % (span * RADIX) if rank else None, [level for level in levels if level]


def pack_numbers(numbers: Iterable[int]) -> bytes:
    return array("H", numbers).tobytes()


def pack_names(names: Iterable[Hashable]) -> bytes:
    """Numbers the names in the order in which they first appear."""
    numbers: dict[Hashable, int] = {}
    return pack_numbers(numbers.setdefault(name, len(numbers)) for name in names)


@lru_cache(maxsize=16)
def relays(members: Sequence[int], own: int, places: tuple[bytes, ...], ranks: bytes) -> dict[int, bytes]:
    """To whom rank `own` sends an answer that is due to `ranks`, the farthest first, and to whom each passes it on.

    `places` may have each block's machine, and its worker. Since an answer names those that it is due to, every block
    gets it once even if the blocks disagree about the places.
    """
    tiers = [memoryview(tier).cast("H") for tier in places]
    seen: list[dict[int, int]] = [{} for _ in tiers]
    branches: dict[tuple[int, int], list[int]] = {}
    for rank in memoryview(ranks).cast("H"):
        branch = len(tiers), rank
        for depth, tier in enumerate(tiers):
            if (place := tier[members[rank]]) != tier[members[own]]:
                branch = depth, seen[depth].setdefault(place, len(seen[depth])) % RADIX
                break
        branches.setdefault(branch, []).append(rank)
    return {first: pack_numbers(rest) for _, (first, *rest) in sorted(branches.items())}
