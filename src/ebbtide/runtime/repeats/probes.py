"""Finds numbers outside the state that would matter only in another iteration than the recorded one.

A counter that triggers something on every tenth call, or a first residual that scales the stopping test, leaves most
iterations alone, so an ordinary repeat agrees with the worker. A *probe* plays the recording again with such a number
set to a value at which it would show.
"""

import operator
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import numpy as np

from ebbtide.job.api import Job
from ebbtide.runtime.repeats.outcome import Number, Reading
from ebbtide.runtime.repeats.survey import Place, namespace_of

MOST_NUMBERS = 32  # that are read for one recording
FAR = 1e30  # the factor by which a probe changes a float, in each direction


class Numbers:
    """Reads and writes the plain numbers that lie at some places of a job and of one block's cache."""

    def __init__(self, job: Job, cache: Any) -> None:
        self._job, self._roots = job, {"self": job, "cache": cache}

    def _holder(self, place: Place) -> Any:
        holder = self._roots[place[0]] if place[0] in self._roots else namespace_of(self._job, place[0])
        for name in place[1:-1]:
            holder = _member(holder, name)
        return holder

    def read(self, places: Iterable[Place]) -> dict[Place, Number]:
        found: dict[Place, Number] = {}
        for place in sorted(places)[:MOST_NUMBERS]:
            with suppress(Exception):  # it is not there yet, or lies in something that has no named members
                value = _member(self._holder(place), place[-1])
                if type(value) in (bool, float, np.float64):
                    found[place] = value if type(value) is bool else float(value)
                elif type(value) in (int, _Watched) and abs(int(value)) < 1 << 62:
                    found[place] = int(value)
        return found

    def write(self, numbers: Iterable[tuple[Place, Number]]) -> None:
        for place, value in numbers:
            with suppress(Exception):
                holder = self._holder(place)
                (operator.setitem if isinstance(holder, dict) else setattr)(holder, place[-1], value)

    def watch(self, places: Iterable[Place]) -> Callable[[], list[Reading]]:
        """Called before a hook is played. Returns a function that tells, afterwards, what became of the numbers."""
        before = self.read(places)
        gaps: dict[Place, list[int]] = {place: [] for place, value in before.items() if type(value) is int}
        inherited = [place for place in gaps if place[-1] not in getattr(self._holder(place), "__dict__", place)]
        self.write((place, _Watched(int(before[place]), found)) for place, found in gaps.items())

        def readings() -> list[Reading]:
            after = self.read(places)
            self.write((place, after[place]) for place in gaps.keys() & after.keys())
            for place in inherited:  # from its class. If it was left on the object, it would pass for the hook's doing
                if after.get(place) == before[place]:
                    with suppress(Exception):
                        delattr(self._holder(place), place[-1])
            return [Reading(place, before.get(place), after[place], gaps.get(place, [])[:2]) for place in after]

        return readings


def _member(holder: Any, name: str) -> Any:
    return dict.__getitem__(holder, name) if isinstance(holder, dict) else getattr(holder, name)


class _Watched(int):
    """An integer that notes how much larger it would have to be for a comparison to come out the other way."""

    _gaps: list[int]
    _modulus: int

    def __new__(cls, value: int, gaps: list[int], modulus: int = 0) -> "_Watched":
        watched = super().__new__(cls, value)
        watched._gaps, watched._modulus = gaps, modulus
        return watched

    def _derive(self, value: Any, modulus: int) -> Any:
        return _Watched(value, self._gaps, modulus) if type(value) is int else value

    def __add__(self, other: Any) -> Any:
        return self._derive(int(self) + other, self._modulus)

    def __mod__(self, other: Any) -> Any:
        return self._derive(int(self) % other, other)

    def _compare(self, compare: Callable[[Any, Any], Any], other: Any) -> Any:
        if type(other) is int:
            gap = other - int(self) + (compare in (operator.gt, operator.le))
            if 0 < (gap := gap % self._modulus if self._modulus else gap) < 1 << 31:
                self._gaps.append(gap)
        return compare(int(self), other)

    def __bool__(self) -> bool:
        return bool(self != 0)

    def __eq__(self, other: object) -> Any:
        return self._compare(operator.eq, other)

    def __ne__(self, other: object) -> Any:
        return self._compare(operator.ne, other)

    def __lt__(self, other: Any) -> Any:
        return self._compare(operator.lt, other)

    def __le__(self, other: Any) -> Any:
        return self._compare(operator.le, other)

    def __gt__(self, other: Any) -> Any:
        return self._compare(operator.gt, other)

    def __ge__(self, other: Any) -> Any:
        return self._compare(operator.ge, other)

    __hash__ = int.__hash__


@dataclass(frozen=True)
class Probe:
    """Two plays of one recording that differ only in the number at `place`."""

    place: Place
    usual: list[tuple[Place, Number]]  # what is written before the first of them
    altered: list[tuple[Place, Number]]  # and before the second
    counts: bool  # the number seems to be a counter. Each play then follows an ordinary one, which may build things


def propose(readings: Iterable[Reading], owners: Mapping[Place, Number], settled: Iterable[Place]) -> Iterator[Probe]:
    """`readings` come from an ordinary repeat, and `owners` are the numbers on the block's worker."""
    flags: list[tuple[Place, Number]] = [item for item in owners.items() if type(item[1]) is bool]  # such as `started`
    for reading in readings:
        place, before, owner = reading.place, reading.before, owners.get(reading.place)
        if before is not None and reading.after > before:
            yield from (Probe(place, [], [(place, before + gap)], counts=True) for gap in reading.gaps)
        if place in settled and type(owner) is float and owner != reading.after:  # a memo would have come out the same
            for factor in (FAR, 1 / FAR):
                yield Probe(place, [*flags, (place, owner)], [*flags, (place, (owner or 1.0) * factor)], counts=False)


def is_sound(probe: Probe, runs: Iterable[Iterable[Reading]]) -> bool:
    """Whether the altered number is one that a worker could really come to hold, judging by several ordinary plays.

    A counter has to advance alike in every play, which an index into a memo does not. A float has to come out the same
    in every play, which a time does not.
    """
    readings = [next((one for one in run if one.place == probe.place), None) for run in runs]
    seen = {one and (one.after - (one.before or 0) if probe.counts else one.after) for one in readings}
    return len(seen) == 1 and None not in seen
