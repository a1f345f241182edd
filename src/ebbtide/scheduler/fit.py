"""The one test of whether workers fit. A sum of slots cannot tell, since a worker needs all of its on one machine."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from ebbtide.scheduler.place_gaps import SPARE_MACHINES
from ebbtide.scheduler.plan import ROUNDING, Demand, Stage


def pack(rooms: Counter[int], width: int, workers: int) -> int:
    """Puts workers on the fullest machines that hold them, and returns the rest. `rooms` counts those by free slots."""
    for free in sorted(free for free in rooms if free >= width):
        while workers and rooms[free]:
            each = min(free // width, workers)
            machines = min(rooms[free], workers // each)
            rooms.update({free: -machines, free - each * width: machines})
            workers -= each * machines
    return workers


class Fit:
    """What the whole quota has room for beside some jobs, with the cores that those have been lent."""

    def __init__(self, jobs: Iterable[Demand], slots: int, machines: Mapping[str, int], further: Counter[int]) -> None:
        """The quota has so many `slots`, on the `machines` that are held, and on `further` ones, counted by size."""
        self._slots, self._free, self._rooms = float(slots), dict(machines), further + Counter(machines.values())
        self._unplaced: Counter[int] = Counter()  # wide workers, by their width
        self._gaps = dict(machines)  # the slots that are free even if nothing gives way
        self._movable: dict[str, Counter[int]] = defaultdict(Counter)  # the wide workers that can move, likewise
        for demand in jobs:
            self.count(demand, 1)

    def count(self, demand: Demand, sign: int) -> None:
        """Adds a job, or with -1 takes it out."""
        self._slots -= sign * demand.kept_cores
        placed = 0
        for machine, workers in demand.members.items() if demand.stage is Stage.RUNNING else ():
            if machine in self._gaps:
                self._gaps[machine] -= sign * workers * demand.width
            if machine in self._free and not demand.gives_way:
                if not (demand.anchored or demand.immovable):
                    self._movable[machine][demand.width] += sign * workers
                self._rooms[self._free[machine]] -= 1
                self._free[machine] -= sign * workers * demand.width
                self._rooms[self._free[machine]] += 1
                placed += workers
        if demand.width > 1:
            self._unplaced[demand.width] += sign * max(int(demand.kept_cores // demand.width) - placed, 0)

    def holds(self, new: Demand) -> bool:
        if new.reserved > self._slots + ROUNDING:
            return False
        if new.width == 1:
            return True
        return self._packs(new, self._rooms.copy()) or (
            bool(self._movable) and self._packs(new, self._after_moves(new))
        )

    def _after_moves(self, new: Demand) -> Counter[int]:
        """The rooms once narrower wide workers have left the emptiest machines, as `GapJoiner` would move them."""
        free, gaps, wide = self._free, self._gaps, new.width
        for source in sorted(gaps, key=gaps.__getitem__, reverse=True)[: new.size + SPARE_MACHINES]:
            moved = Counter[str]()
            for width in sorted(self._movable.get(source, Counter()).elements(), reverse=True):
                targets = [one for one in gaps if one != source and gaps[one] - moved[one] >= width]
                if width < wide and targets:
                    moved.update({source: -width, min(targets, key=lambda one: gaps[one] - moved[one]): width})
                if sum((free[one] - slots) // wide - free[one] // wide for one, slots in moved.items()) > 0:
                    free, gaps = (was | {one: was[one] - moved[one] for one in moved} for was in (free, gaps))
                    break
        return self._rooms - Counter(self._free.values()) + Counter(free.values())

    def _packs(self, new: Demand, rooms: Counter[int]) -> bool:
        for width in sorted(self._unplaced, reverse=True):
            pack(rooms, width, self._unplaced[width])
        return not pack(rooms, new.width, new.size)
