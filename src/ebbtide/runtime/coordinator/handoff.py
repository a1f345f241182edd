"""One change of members or map, from the asking to the last boundary that it takes."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

import numpy as np
from numpy.typing import NDArray

from ebbtide.protocol.control import Assignment
from ebbtide.protocol.peer import Place, Prepare
from ebbtide.runtime.coordinator.rounds import Layout
from ebbtide.runtime.relay import collective_links


class Step(Enum):
    ASKED = auto()  # its newcomers do not all listen yet
    PREPARING = auto()  # nothing is named yet, so it can be dropped at no cost
    READY = auto()
    SWITCHING = auto()  # an epoch of it is named: from here on, losing a party ends the term


@dataclass
class Handoff:
    plan: int
    assignment: Assignment | None  # None for a rebalance
    workers: dict[int, str]
    coordinator: int
    from_workers: int
    deadline: float  # for being ready
    target: NDArray[np.int32] | None = None
    order: list[int] = field(default_factory=list)  # blocks that should change host in this order
    step: Step = Step.ASKED
    unready: set[int] = field(default_factory=set)
    began: int = 0  # the first iteration in which any work was done for it
    first: int = 0  # the iteration of its first wave
    last: int | None = None  # the iteration of its last wave, once that is named
    moved_blocks: int = 0
    lengthy: bool = False  # its waves will take long
    pause_s: float = 0.0

    @property
    def seats(self) -> set[int]:
        return {*self.workers, self.coordinator}

    def orders(
        self, layout: Layout, partners: Mapping[int, Sequence[int]], places: Mapping[int, Place]
    ) -> dict[int, Prepare]:
        """What each party has to do beforehand."""
        assert self.target is not None
        target: list[int] = self.target.tolist()
        gives: defaultdict[int, dict[int, int]] = defaultdict(dict)
        takes: defaultdict[int, list[int]] = defaultdict(list)
        peers: defaultdict[int, list[int]] = defaultdict(list)
        linked: set[frozenset[int]] = set()
        moving = np.flatnonzero(layout.owners != self.target).tolist()
        for block in moving:
            giver, taker = layout.epoch.owners[block], target[block]
            gives[giver][block] = taker
            takes[taker].append(block)
            linked.add(frozenset((giver, taker)))
        for block in moving:
            for partner in partners.get(block, ()):
                pair = frozenset((target[block], target[partner]))
                if len(pair) == 2 and pair not in linked:
                    linked.add(pair)
                    peers[target[block]].append(target[partner])
        before = set(collective_links({seat: places[seat].machine for seat in layout.members}))
        for seat, other in collective_links({seat: places[seat].machine for seat in self.workers}):
            if (seat, other) not in before and frozenset((seat, other)) not in linked:
                peers[seat].append(other)

        members = set(layout.members)
        everyone = {seat: places[seat] for seat in sorted(members | self.workers.keys())}
        newcomers = {seat: place for seat, place in everyone.items() if seat not in members}
        parties = list(everyone) if newcomers else sorted(gives.keys() | takes.keys() | peers.keys())
        orders = {
            seat: Prepare(self.plan, newcomers if seat in members else everyone, peers[seat], gives[seat], takes[seat])
            for seat in parties
        }
        if self.coordinator != layout.epoch.coordinator:
            orders[self.coordinator] = Prepare(self.plan, everyone, sorted(self.workers), {}, [])
        return orders
