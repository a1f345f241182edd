"""Where a job's blocks are, in the forms that the gauge needs each iteration."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray


def in_order(machines: Mapping[int, str]) -> list[int]:
    """Seats with those of one machine side by side."""
    return sorted(machines, key=lambda seat: (machines[seat], seat))


def ranks(owners: NDArray[np.int32], seats: list[int]) -> NDArray[np.int32]:
    """Each block's owner as a position in `seats`, or -1 if it is not there."""
    wanted = np.array(seats)
    by_number = np.argsort(wanted)
    nearest = by_number[np.searchsorted(wanted[by_number], owners).clip(max=len(seats) - 1)]
    return np.where(wanted[nearest] == owners, nearest, -1).astype(np.int32)


class Layout:
    """One partition map. A seat that owns nothing, as in the middle of a handoff, is left out."""

    def __init__(self, owners: NDArray[np.int32], machines: Mapping[int, str]) -> None:
        self.owners = owners.copy()
        self.machines = {seat: machines[seat] for seat in np.unique(owners).tolist()}
        self.seats = in_order(self.machines)
        self.size = len(self.seats)
        self.ranks = ranks(owners, self.seats)
        self.names = sorted(set(self.machines.values()))
        numbers = {name: number for number, name in enumerate(self.names)}
        self.seat_hosts = np.array([numbers[self.machines[seat]] for seat in self.seats])
        self.hosts = self.seat_hosts[self.ranks]
        self._by_worker = np.argsort(self.ranks, kind="stable")
        self._starts = np.searchsorted(self.ranks[self._by_worker], np.arange(self.size))

    def busiest(self, timings: NDArray[np.float32]) -> NDArray[np.float32]:
        """The slowest worker's time in each phase."""
        by_worker = np.add.reduceat(timings.take(self._by_worker, axis=1), self._starts, axis=1)
        slowest: NDArray[np.float32] = np.maximum.reduce(by_worker, axis=1)
        return slowest

    def changed_machine(self, before: "Layout") -> NDArray[np.bool_]:
        now = np.array([self.names.index(name) if name in self.names else -1 for name in before.names])
        changed: NDArray[np.bool_] = now[before.hosts] != self.hosts
        return changed
