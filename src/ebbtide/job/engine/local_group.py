"""The blocks of one group that are on one worker. They enter each collective one by one, and leave it together."""

from collections.abc import Collection, Sequence
from typing import Any

from ebbtide.job import reductions
from ebbtide.job.engine import collectives
from ebbtide.job.engine.collectives import WORLD, Call, CollectiveResult, Contribution

_BLOCKS_NAMED = 6


class LocalGroup:
    """Gathers what this worker's blocks pass to a collective of their group, and holds the result for them."""

    def __init__(self, number: int, members: Sequence[int], here: Collection[int]) -> None:
        self.number, self.members = number, members
        # The numbers that this worker's blocks have in the group.
        self.ranks = sorted(here) if number == WORLD else [rank for rank, block in enumerate(members) if block in here]
        self.blocks = [members[rank] for rank in self.ranks]
        self.places = {block: place for place, block in enumerate(self.blocks)}
        self.turn = 0  # how many collectives it has completed in this iteration
        self.call: Call | None = None  # the one under way
        self.caller = 0  # the first block that entered it
        self.mismatch: tuple[int, Call] | None = None  # a block that made another call
        self.boxed = 0  # as in `Contribution`
        self.bulky = False  # the call under way reduces large arrays, so more workers should share the merging
        self.result = CollectiveResult(number, [])
        self.split: Any = None  # the groups of a `Split`, which the first block works out for the others
        self.buffers: dict[int, Any] = {}  # by block, what it passed to the `Alltoall` under way
        self._nodes = reductions.leaves(self.ranks, len(members))
        self._offers: list[Any] = [None] * len(self.ranks)
        self._offered = 0

    def offer(self, block: int, call: Call, value: Any) -> bool:
        """Returns whether the engine must now take the contribution."""
        if not self._offered:
            self.call, self.caller = call, block
        elif call is not self.call and call != self.call:
            self.mismatch = block, call
            return True
        self._offers[self.places[block]] = value
        self._offered += 1
        return self._offered == len(self._offers)

    def contribute(self, iteration: int, now_s: float) -> Contribution:
        call, count, size, boxed = self.call, self._offered, len(self.members), self.boxed
        assert call is not None
        if self.mismatch:
            raise collectives.mismatch(iteration, self.caller, call, *self.mismatch)
        offers, self._offers, self._offered, self.boxed = self._offers, [None] * count, 0, 0
        if count == 1 and type(offers[0]) is float:  # the usual reduction, on a worker with one block
            keys, values = self._nodes, offers
        else:
            keys, values = collectives.pack(call, iteration, size, self.ranks, self._nodes, offers)
        return Contribution(
            call, iteration, self.number, self.turn, size, self.caller, count, keys, values, boxed, now_s
        )

    def resolve(self, result: CollectiveResult) -> None:
        self.call, self.result, self.split, self.bulky = None, result, None, False
        self.turn += 1

    def describe(self) -> str:
        if self.number == WORLD:
            return str(self.call)
        more = ", ..." if len(self.members) > _BLOCKS_NAMED else ""
        return f"{self.call} of the group of blocks {', '.join(map(str, self.members[:_BLOCKS_NAMED]))}{more}"
