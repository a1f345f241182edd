"""Which of a team's own hosts are too small to be of use, while workers of several slots wait.

The pool is sized by the sum of the slots that jobs want. By that sum alone, a waiting worker would take and keep hosts
that it does not fit on.
"""

from collections import Counter
from collections.abc import Container, Mapping, Sequence

from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.plan import Demand, Stage


class SmallHosts:
    """A host is *small* if some waiting worker does not fit on it.

    It is then wanted only for waiting workers that do, as a spare, or for jobs that share. Those move there, and so
    make room on a large host.
    """

    def __init__(self, jobs: Sequence[Demand], sound: Mapping[str, Machine], coming: Sequence[int], spare: int):
        """`sound` has the machines that workers may stay on, and `coming` the slots of each that is on its way."""
        self._waiting: list[tuple[Demand, int]] = []  # each job with its number of workers that have no place
        whole: Counter[str] = Counter()  # each machine's slots that workers have to themselves
        movable = float(spare)
        for demand in jobs:
            placed = {m: count for m, count in demand.members.items() if m in sound and demand.stage is Stage.RUNNING}
            if (unplaced := demand.size - sum(placed.values())) > 0:
                self._waiting.append((demand, unplaced))
            if demand.sharing or demand.need:
                movable += demand.cores
            else:
                whole.update({machine: count * demand.width for machine, count in placed.items()})
        widths = {demand.width for demand, _ in self._waiting}
        self.narrowest, self._widest = min(widths, default=1), max(widths, default=1)
        self._small = {id: machine.slots for id, machine in sound.items() if machine.slots < self._widest}
        self._coming = sum(slots for slots in coming if slots < self._widest)
        self._surplus = sum(slots - whole[id] for id, slots in self._small.items()) - movable

    def to_take(self, offers: Sequence[int], count: int, served: Container[str] = ()) -> int:
        """How many of the free hosts to take in place of the first `count`. `offers` has their slots, in launch order.

        A host that is not wanted is taken only to reach one that is. The jobs in `served` have just found a place.
        """
        waiting: Counter[int] = Counter()  # slots, by the workers' width
        for demand, workers in self._waiting:
            waiting[demand.width] += 0 if demand.job in served else workers * demand.width
        coming, taken = self._coming, 0
        for place, slots in enumerate(offers, 1):
            if taken and place > count:
                break
            fitting = sum(cores for width, cores in waiting.items() if width <= slots)
            if slots >= self._widest:
                taken = place
            elif max(fitting, -self._surplus) > coming:
                coming, taken = coming + slots, place
        return max(count, taken) if taken == len(offers) else taken

    def are_useless(self, offers: Sequence[int]) -> bool:
        """Whether some hosts are free, but they would help no waiting worker and nothing else wants them."""
        return 0 < max(offers, default=0) < self.narrowest and not self.to_take(offers, 1)

    def to_release(self, occupied: Container[str]) -> list[str]:
        """The empty machines on which no waiting worker fits, and which nothing else wants."""
        released, surplus = [], self._surplus
        for machine, slots in self._small.items():
            if machine not in occupied and slots < self.narrowest and slots <= surplus:
                released.append(machine)
                surplus -= slots
        return released
