"""A partition map, with the index arrays that the performance model needs in each iteration."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray


def in_order(machines: Mapping[int, str]) -> list[int]:
    """The tasks, with those of one machine side by side."""
    return sorted(machines, key=lambda task: (machines[task], task))


def ranks(owners: NDArray[np.int32], tasks: list[int]) -> NDArray[np.int32]:
    """Each block's owner as a position in `tasks`, or -1 if it is not there."""
    wanted = np.array(tasks)
    by_number = np.argsort(wanted)
    nearest = by_number[np.searchsorted(wanted[by_number], owners).clip(max=len(tasks) - 1)]
    return np.where(wanted[nearest] == owners, nearest, -1).astype(np.int32)


class Groups:
    """A division of the blocks, in which those that have the same number are one group."""

    def __init__(self, numbers: NDArray[np.integer]) -> None:
        self._in_order = np.argsort(numbers, kind="stable")
        self._starts = np.unique(numbers[self._in_order], return_index=True)[1]

    def busiest(self, timings: NDArray[np.float32]) -> NDArray[np.float32]:
        """The slowest group's time in each phase."""
        by_group = np.add.reduceat(timings.take(self._in_order, axis=1), self._starts, axis=1)
        slowest: NDArray[np.float32] = np.maximum.reduce(by_group, axis=1)
        return slowest


class PartitionMap:
    """Which task owns each block. A task that owns nothing, as in the middle of a handoff, is left out.

    `ranks` gives each block's owner as an index into `tasks`. `hosts` gives each block's machine, and `task_hosts` each
    task's, as an index into `names`.
    """

    def __init__(self, owners: NDArray[np.int32], machines: Mapping[int, str]) -> None:
        self.owners = owners.copy()
        self.machines = {task: machines[task] for task in np.unique(owners).tolist()}
        self.tasks = in_order(self.machines)
        self.size = len(self.tasks)
        self.ranks = ranks(owners, self.tasks)
        self.names = sorted(set(self.machines.values()))
        numbers = {name: number for number, name in enumerate(self.names)}
        self.task_hosts = np.array([numbers[self.machines[task]] for task in self.tasks])
        self.hosts = self.task_hosts[self.ranks]
        self.workers = Groups(self.ranks)
