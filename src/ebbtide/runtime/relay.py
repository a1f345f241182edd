"""Collectives reach the coordinator through a few workers on each machine, and their verdicts return the same way.

Those workers are the speakers. In an iteration of many collectives, a few speakers leave the coordinator out: each
sends its branch's part to all the others, and works out the same verdict for itself.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import groupby

from ebbtide.job import collectives
from ebbtide.job.collectives import REDUCTIONS, Collector, Contribution, Tree, Verdict
from ebbtide.protocol.peer import Epoch

BRANCH_SEATS = 8  # a relay and those below it, all on one machine
FEW_COLLECTIVES = 3  # an iteration's first ones, whose latency is not worth more links or CPU
FEW_SPEAKERS = 4  # their messages grow as the square


def spread(verdict: Verdict, seats: Sequence[int], epoch: Epoch) -> Iterator[tuple[Sequence[int], Verdict]]:
    """What to send to which of `seats`. What one block gathers goes down its own branch alone."""
    if verdict.only_for is not None:
        branch: int | None = epoch.owners[verdict.only_for]
        while branch is not None and branch not in seats:
            branch = epoch.relays.get(branch)
        if branch is not None:
            yield [branch], verdict
        seats, verdict = [seat for seat in seats if seat != branch], verdict.hollow()
    yield seats, verdict


class Relay:
    """Merges a worker's contribution with those of the workers below it. The order of additions is the blocks' own."""

    def __init__(self, blocks: int) -> None:
        self.heard: list[Contribution] = []
        self._tree = Tree(blocks)
        self._tallies = Collector(blocks), Collector(blocks)  # another speaker can be one collective ahead
        self.stand_alone()

    def stand_alone(self) -> None:
        self.above: int | None = None
        self.below: list[int] = []
        self.fellows: list[int] | None = None  # the other speakers, if this is one of a few

    def take_up(self, epoch: Epoch, seat: int) -> None:
        self.above = epoch.relays.get(seat)
        self.below = [other for other, relay in epoch.relays.items() if relay == seat]
        self.fellows = None
        if self.above is None and len(speakers := set(epoch.owners) - epoch.relays.keys()) <= FEW_SPEAKERS:
            self.fellows = sorted(speakers - {seat})

    @property
    def unanswered(self) -> Contribution | None:
        return self.heard[0] if self.heard else self._tallies[0].pending or self._tallies[1].pending

    def tally(self, turn: int, branch: Contribution) -> Verdict | None:
        """Returns the verdict, once every speaker has been heard."""
        return self._tallies[turn % 2].add(branch)

    def add(self, contribution: Contribution) -> Contribution | None:
        """Returns the whole branch's, once all of it has been heard."""
        if not self.below:
            return contribution
        heard = self.heard
        heard.append(contribution)
        first = heard[0]
        call, root, iteration = first.call, first.root, first.iteration
        if contribution.call != call or contribution.root != root:
            raise collectives.mismatch(iteration, first.block, deed(first), contribution.block, deed(contribution))
        if len(heard) <= len(self.below):
            return None
        self.heard = []
        keys, values, count, boxed = [], [], 0, False
        for one in heard:
            keys += one.keys
            values += one.values
            count += one.count
            boxed |= one.boxed
        if call in REDUCTIONS:
            self._tree.add(call, iteration, keys, values)
            keys, values = self._tree.drain()
        return Contribution(call, root, iteration, first.block, count, keys, values, boxed)


def deed(contribution: Contribution) -> str:
    return f"called {collectives.describe(contribution.call, contribution.root)}"


def choose_relays(machines: Mapping[int, str]) -> dict[int, int]:
    """For each of these seats that does not speak to the coordinator itself, the seat through which it speaks."""
    relays: dict[int, int] = {}
    for _, group in groupby(sorted(machines, key=lambda seat: (machines[seat], seat)), machines.__getitem__):
        seats = list(group)  # the oldest leads, so that growth seldom changes who does
        relays |= {seat: seats[at - at % BRANCH_SEATS] for at, seat in enumerate(seats) if at % BRANCH_SEATS}
    return relays
