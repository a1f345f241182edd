"""The one test of whether workers fit. A sum of slots cannot tell, since a worker needs all of its on one machine."""

from collections import Counter
from collections.abc import Iterable, Mapping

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
        for demand in jobs:
            self.count(demand, 1)

    def count(self, demand: Demand, sign: int) -> None:
        """Adds a job, or with -1 takes it out."""
        self._slots -= sign * demand.kept_cores
        placed, stays = 0, demand.stage is Stage.RUNNING and not demand.gives_way
        for machine, workers in demand.members.items() if stays else ():
            if machine in self._free:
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
        rooms = self._rooms.copy()
        for width in sorted(self._unplaced, reverse=True):
            pack(rooms, width, self._unplaced[width])
        return not pack(rooms, new.width, new.size)
