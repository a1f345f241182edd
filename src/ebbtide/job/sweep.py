"""Deals independent cases out to blocks, and collects their results."""

from collections.abc import Iterable, Sequence
from itertools import product
from typing import Any, Self

from ebbtide.job.api import Block
from ebbtide.job.cuts import index_among


def _in_order(name: str, items: Iterable[Any]) -> Sequence[Any]:
    if isinstance(items, set | frozenset):
        raise TypeError(f"a set's order differs between workers: pass sorted({name})")
    return items if isinstance(items, Sequence) else list(items)


class Sweep:
    """Independent cases, dealt to blocks round-robin so that neighbours, which tend to cost alike, are spread out."""

    def __init__(self, cases: Iterable[Any], blocks: int) -> None:
        self.cases = _in_order("cases", cases)
        if not 1 <= blocks <= len(self.cases):
            raise ValueError(f"{len(self.cases)} cases cannot be dealt to {blocks} blocks")
        self.blocks = blocks

    @classmethod
    def product(cls, blocks: int, **axes: Sequence[Any]) -> Self:
        """A case for every combination, as a dict by axis name. The last axis varies fastest."""
        points = product(*(_in_order(name, axis) for name, axis in axes.items()))
        return cls([dict(zip(axes, point, strict=True)) for point in points], blocks)

    def share(self, block: Block) -> Sequence[Any]:
        """The block's cases."""
        return self.cases[index_among(self.blocks, block) :: self.blocks]

    def gather(self, block: Block, results: Iterable[Any], root: int = 0) -> list[Any] | None:
        """Given a result for each of the block's cases, return all cases' results, in order, in block `root`."""
        mine = list(results)
        if len(mine) != len(self.share(block)):
            raise ValueError(f"block {block.index} has {len(self.share(block))} cases, but {len(mine)} results")
        shares = block.gather(mine, root)
        if shares is None:
            return None
        return [shares[case % self.blocks][case // self.blocks] for case in range(len(self.cases))]
