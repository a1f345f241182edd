"""Two indexes of machines, so that placing a job looks at only a few of them, however many there are."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from ebbtide.scheduler.plan import ROUNDING

STEPS_A_CORE = 8  # machines whose free cores differ by less than one step count as equal

Room = tuple[float, float, float]  # a machine's cores that are not planned, that could be squeezed out, and not tied up


class Vacancies:
    """Machines of one arithmetic in order of their free cores. Among equals, the unchanged ones come first."""

    def __init__(self, machines: Iterable[str], cores: Mapping[str, int], used: Mapping[str, float]) -> None:
        self._cores, self._used = cores, used
        self._free = dict.fromkeys(machines, 0.0)
        self._by_step: dict[int, dict[str, None]] = defaultdict(dict)
        self._total = 0.0
        self._changed = dict.fromkeys(self._free)

    def mark_changed(self, machines: Iterable[str]) -> None:
        """Must be called for each machine whose count in `used` changes."""
        for machine in machines:
            self._changed[machine] = None

    def total(self) -> float:
        """The free cores, less those that are used beyond what machines have."""
        self._catch_up()
        return self._total

    def groups(self, least: float) -> Iterator[Iterable[str]]:
        """Equal machines, emptiest first, down to those that may have `least` cores free."""
        self._catch_up()
        steps = [step for step, machines in self._by_step.items() if machines and step >= _step(least - ROUNDING)]
        return (self._by_step[step] for step in sorted(steps, reverse=True))

    def _catch_up(self) -> None:
        for machine in self._changed:
            if (before := self._free.get(machine)) is not None:
                free = self._free[machine] = self._cores[machine] - self._used[machine]
                self._total += free - before
                self._by_step[_step(before)].pop(machine, None)
                self._by_step[_step(free)][machine] = None
        self._changed.clear()


def _step(cores: float) -> int:
    return math.floor((cores + ROUNDING) * STEPS_A_CORE)


class RoomIndex:
    """Finds the machines of one arithmetic that have room for a worker by all of their counts at once.

    No order could do that: during handoffs the emptiest machines are often full by another count.
    """

    def __init__(self, machines: Sequence[str], room_of: Callable[[str], Room]) -> None:
        self._machines, self._room_of = machines, room_of
        self._rows = {machine: row for row, machine in enumerate(machines)}
        self._room = np.zeros((3, len(machines)))
        self._changed_at = np.zeros(len(machines), np.int64)
        self._changes = 0
        self._changed = dict.fromkeys(machines)

    def mark_changed(self, machines: Iterable[str]) -> None:
        """Must be called for each machine whose room changes."""
        for machine in machines:
            self._changed[machine] = None

    def groups(self, least: Room) -> Iterator[Iterable[str]]:
        """Equal machines with this much room, emptiest first, and then unchanged first."""
        self._catch_up()
        fits = self._room >= np.array(least)[:, None] - 2 * ROUNDING
        rows = np.flatnonzero(fits.all(axis=0))
        return self._grouped(rows, self._room[0, rows]) if rows.size else iter(())

    def _grouped(self, rows: NDArray[np.intp], free: NDArray[np.float64]) -> Iterator[Iterable[str]]:
        steps = np.floor((free + ROUNDING) * STEPS_A_CORE).astype(np.int64)
        order = np.argsort(self._changed_at[rows] - steps * self._changes)
        rows, steps = rows[order], steps[order]
        for start, stop in pairwise([0, *(np.flatnonzero(steps[1:] != steps[:-1]) + 1).tolist(), rows.size]):
            yield map(self._machines.__getitem__, rows[start:stop])

    def _catch_up(self) -> None:
        if changed := [machine for machine in self._changed if machine in self._rows]:
            rows = np.array([self._rows[machine] for machine in changed])
            self._room.T[rows] = list(map(self._room_of, changed))
            self._changed_at[rows] = np.arange(self._changes, self._changes + len(changed))
            self._changes += len(changed)
        self._changed.clear()
