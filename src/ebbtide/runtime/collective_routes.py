"""The route of a collective among the workers that hold its blocks. The coordinator has no part in it.

On each machine the oldest of those workers is the node leader. It merges the contributions of the others, so that one
message leaves the machine, and passes the result back to them. Up to `FEW_LEADERS` leaders all send to each other, and
each computes the same result. With more, they send to the first leader, which sends back the result.

Large ("bulky") arrays take longer to merge than to send, so within a machine they reach the leader through a tree.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

FEW_LEADERS = 4  # the number of messages among them grows as the square
BULKY_FAN = 4  # the fan-in of the tree for large arrays


@dataclass(frozen=True, slots=True)
class Route:
    """One worker's place in the collectives of one group."""

    above: int | None  # the worker to which it sends its merged contribution, and from which it gets the result
    below: list[int]  # the workers whose contributions it merges, and to which it sends the result
    others: list[int]  # the other leaders, if it is one of a few
    relays: Mapping[int, int]  # `above`, for every worker below this one, and perhaps others
    ideal_s: float  # how long MPI would take over the collective

    def towards(self, task: int | None) -> int | None:
        """The worker in `below` through which the result reaches `task`, if there is one."""
        while task is not None and task not in self.below:
            task = self.relays.get(task)
        return task


def _parent(place: int) -> int:
    """The position with its lowest nonzero digit cleared. So each branch is a run of consecutive workers."""
    unit = BULKY_FAN
    while place % unit == 0:
        unit *= BULKY_FAN
    return place - place % unit


def choose_relays(machines: Mapping[int, str], bulky: bool = False) -> dict[int, int]:
    """Given each worker's machine, the worker to which it sends its contributions. Those at the top are left out."""
    local: dict[str, list[int]] = {}
    for task in sorted(machines):  # the oldest leads, so that growth seldom changes who does
        local.setdefault(machines[task], []).append(task)
    relays = {}
    for tasks in local.values():
        for at in range(1, len(tasks)):
            relays[tasks[at]] = tasks[_parent(at) if bulky else 0]
    if len(local) > FEW_LEADERS:
        first, *rest = (tasks[0] for tasks in local.values())
        relays |= dict.fromkeys(rest, first)
    return relays


def route_of(task: int, machines: Mapping[int, str], bulky: bool, ideal_s: float = 0.0) -> Route:
    here = machines[task]
    local = {other: here for other, machine in machines.items() if machine == here}
    if task != min(local):  # only a leader needs the other machines; this saves time in a resize's pause
        machines = local
    relays = choose_relays(machines, bulky)
    # Other machines come first, since the result takes longest to reach them.
    below = sorted(
        (one for one in relays if relays[one] == task), key=lambda one: (machines[one] == machines[task], one)
    )
    others = [] if task in relays else sorted(machines.keys() - relays.keys() - {task})
    return Route(relays.get(task), below, others, relays, ideal_s)


def collective_links(machines: Mapping[int, str]) -> Iterator[tuple[int, int]]:
    """The pairs of workers that talk in a collective of them all. The younger of each pair comes first."""
    relays = choose_relays(machines)
    yield from relays.items()
    tops = machines.keys() - relays.keys()
    yield from ((task, other) for task in tops for other in tops if other < task)
