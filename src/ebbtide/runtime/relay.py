"""The route of a collective among the workers that hold its blocks. The coordinator has no part in it.

On each machine the oldest of those workers is the leader. It merges the contributions of the others, so that one
message leaves the machine, and passes the result back to them. A few leaders send to each other, and each works out the
same result for itself. More leaders than that send to the first, which answers them.

Large arrays take longer to merge than to pass on, so within a machine they reach the leader through a tree.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

FEW_LEADERS = 4  # their messages grow as the square
BULKY_FAN = 4  # of that tree


@dataclass(frozen=True, slots=True)
class Route:
    """One worker's place in the collectives of one group."""

    above: int | None  # it sends its merged contribution there, and gets the result from there
    below: list[int]  # it merges their contributions, and sends them the result
    others: list[int]  # the other leaders, if it is one of a few
    relays: Mapping[int, int]  # `above`, for every worker below this one, and perhaps others
    ideal_s: float  # how long MPI would take

    def towards(self, seat: int | None) -> int | None:
        """The worker in `below` through which the result reaches `seat`, if there is one."""
        while seat is not None and seat not in self.below:
            seat = self.relays.get(seat)
        return seat


def _parent(place: int) -> int:
    """The place with its lowest nonzero digit cleared. So a branch is a run of workers, as a subtree of blocks is."""
    unit = BULKY_FAN
    while place % unit == 0:
        unit *= BULKY_FAN
    return place - place % unit


def choose_relays(machines: Mapping[int, str], bulky: bool = False) -> dict[int, int]:
    """Given each worker's machine, the worker to which it sends its contributions. Those at the top are left out."""
    mates: dict[str, list[int]] = {}
    for seat in sorted(machines):  # the oldest leads, so that growth seldom changes who does
        mates.setdefault(machines[seat], []).append(seat)
    relays = {}
    for seats in mates.values():
        for at in range(1, len(seats)):
            relays[seats[at]] = seats[_parent(at) if bulky else 0]
    if len(mates) > FEW_LEADERS:
        first, *rest = (seats[0] for seats in mates.values())
        relays |= dict.fromkeys(rest, first)
    return relays


def route_of(seat: int, machines: Mapping[int, str], bulky: bool, ideal_s: float = 0.0) -> Route:
    here = machines[seat]
    mates = {other: here for other, machine in machines.items() if machine == here}
    if seat != min(mates):  # only a leader needs the other machines, and every worker does this in a resize's pause
        machines = mates
    relays = choose_relays(machines, bulky)
    # Other machines come first, since the result takes longest to reach them.
    below = sorted(
        (one for one in relays if relays[one] == seat), key=lambda one: (machines[one] == machines[seat], one)
    )
    others = [] if seat in relays else sorted(machines.keys() - relays.keys() - {seat})
    return Route(relays.get(seat), below, others, relays, ideal_s)


def collective_links(machines: Mapping[int, str]) -> Iterator[tuple[int, int]]:
    """The pairs of workers that talk in a collective of them all. The younger of each pair comes first."""
    relays = choose_relays(machines)
    yield from relays.items()
    tops = machines.keys() - relays.keys()
    yield from ((seat, other) for seat in tops for other in tops if other < seat)
