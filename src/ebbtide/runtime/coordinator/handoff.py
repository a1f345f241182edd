"""The record of one handoff, from the request to its last boundary, and the `Prepare` messages that it needs."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

import numpy as np
from numpy.typing import NDArray

from ebbtide.protocol.control import Assignment
from ebbtide.protocol.peer import Place, Prepare
from ebbtide.runtime.coordinator.rounds import EpochLayout


class Step(Enum):
    """The stages of a handoff, in order."""

    ASKED = auto()  # some of its new tasks do not listen yet
    PREPARING = auto()  # no epoch of it is scheduled, so it can be dropped at no cost
    READY = auto()
    SWITCHING = auto()  # an epoch of it is scheduled, so losing a participant ends the attempt


@dataclass
class Handoff:
    """One resize or rebalance. Its owner, `Reconfiguration`, moves it through its steps."""

    handoff_id: int  # numbers the handoffs of an attempt
    assignment: Assignment | None  # None for a rebalance
    workers: dict[int, str]
    coordinator: int
    from_workers: int
    timed_from: float  # every participant must be ready within an allowance of this time
    target: NDArray[np.int32] | None = None
    order: list[int] = field(default_factory=list)  # blocks that should change host in this order
    step: Step = Step.ASKED
    unready: set[int] = field(default_factory=set)
    began: int = 0  # the first iteration in which any work was done for it
    first: int = 0  # the iteration of its first wave
    last: int | None = None  # the iteration of its last wave, once that is scheduled
    moved_blocks: int = 0
    lengthy: bool = False  # its waves will take longer than `LENGTHY_S`
    pause_s: float = 0.0
    held_s: float = 0.0  # for which all ranks were held for it, which is the least that its pause can be
    refused_at: float | None = None  # when its next wave was first refused

    @property
    def tasks(self) -> set[int]:
        return {*self.workers, self.coordinator}

    @property
    def switching(self) -> bool:
        return self.step is Step.SWITCHING

    def orders(
        self, layout: EpochLayout, partners: Mapping[int, Sequence[int]], places: Mapping[int, Place]
    ) -> dict[int, Prepare]:
        """The `Prepare` for each participant: the blocks that it gives and takes, and the links that it opens.

        Those links carry nothing. They show that the machines of a moved rank and of its partners can reach each other,
        while the handoff can still be dropped at no cost.
        """
        assert self.target is not None
        target: list[int] = self.target.tolist()
        gives: defaultdict[int, dict[int, int]] = defaultdict(dict)
        takes: defaultdict[int, list[int]] = defaultdict(list)
        peers: defaultdict[int, list[int]] = defaultdict(list)
        linked: set[frozenset[str]] = set()
        moving = np.flatnonzero(layout.owners != self.target).tolist()
        for block in moving:
            sender, receiver = layout.epoch.owners[block], target[block]
            gives[sender][block] = receiver
            takes[receiver].append(block)
            for partner in partners.get(block, ()):
                pair = frozenset((places[receiver].machine, places[target[partner]].machine))
                if len(pair) == 2 and pair not in linked:
                    linked.add(pair)
                    peers[receiver].append(target[partner])

        members = set(layout.members)
        everyone = {task: places[task] for task in sorted(members | self.workers.keys())}
        newcomers = {task: place for task, place in everyone.items() if task not in members}
        participants = list(everyone) if newcomers else sorted(gives.keys() | takes.keys() | peers.keys())
        orders = {
            task: Prepare(
                self.handoff_id, newcomers if task in members else everyone, peers[task], gives[task], takes[task]
            )
            for task in participants
        }
        if self.coordinator != layout.epoch.coordinator:
            orders[self.coordinator] = Prepare(self.handoff_id, everyone, sorted(self.workers), {}, [])
        return orders


@dataclass(frozen=True)
class Wave:
    """The moves that a handoff would make at one boundary. Nothing is fixed until their epoch is announced."""

    handoff: Handoff
    owners: NDArray[np.int32]  # after those moves
    expected_s: float
