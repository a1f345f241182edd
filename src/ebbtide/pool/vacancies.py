"""Machines in order of their free cores, so that placing a job looks at a few machines and not at the whole pool."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

STEPS_A_CORE = 8  # machines whose free cores differ by less than one step count as equal
ROUNDING = 1e-6  # cores


class Vacancies:
    """Machines of one arithmetic, by one count of their cores. Of equals, those that have not changed come first."""

    def __init__(self, machines: Iterable[str], cores: Mapping[str, int], used: Mapping[str, float]) -> None:
        self._cores, self._used = cores, used
        self._free = dict.fromkeys(machines, 0.0)
        self._by_step: dict[int, dict[str, None]] = defaultdict(dict)
        self._total = 0.0
        self.changed = dict.fromkeys(self._free)  # whoever changes `used` adds the machine here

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
        for machine in self.changed:
            if (before := self._free.get(machine)) is not None:
                free = self._free[machine] = self._cores[machine] - self._used[machine]
                self._total += free - before
                self._by_step[_step(before)].pop(machine, None)
                self._by_step[_step(free)][machine] = None
        self.changed.clear()


def _step(cores: float) -> int:
    return math.floor((cores + ROUNDING) * STEPS_A_CORE)
