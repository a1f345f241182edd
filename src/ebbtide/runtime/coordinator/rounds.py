"""Tracks the rounds in progress. A round is an iteration, the job's setup, or the computing of its result."""

from collections import deque
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ebbtide.protocol.peer import Done, Epoch, Proceed
from ebbtide.runtime.actions import Send


class EpochLayout:
    """An epoch, with its map as an array and its list of members."""

    def __init__(self, epoch: Epoch) -> None:
        self.epoch = epoch
        self.owners = np.array(epoch.owners, np.int32)
        self.by_task = np.argsort(self.owners, kind="stable")
        tasks, self._starts = np.unique(self.owners[self.by_task], return_index=True)
        self.members: list[int] = tasks.tolist()

    def timings(self, dones: dict[int, Done]) -> tuple[NDArray[np.float32], float]:
        """The blocks' seconds by phase and block, and the sum over the phases of the busiest worker's seconds."""
        joined = b"".join([dones[task].timings for task in self.members])
        by_task = np.frombuffer(joined, np.float32).reshape(len(self.owners), -1)
        by_block = np.empty_like(by_task)
        by_block[self.by_task] = by_task
        return by_block.T, float(np.add.reduceat(by_task, self._starts).max(axis=0).sum())


@dataclass
class Round:
    """The `Done` messages of one round, and whether the job goes on after it."""

    layout: EpochLayout
    disturbed: bool = False  # by a handoff, a checkpoint's copy or a restore
    final: bool = False  # it computes the result
    dones: dict[int, Done] = field(default_factory=dict)
    goes_on: bool = False  # some block has voted not to stop
    asking: list[int] = field(default_factory=list)  # workers that voted to stop, and have no answer yet

    @property
    def complete(self) -> bool:
        return len(self.dones) == len(self.layout.members)

    def add(self, sender: int, done: Done) -> list[Send]:
        """Records a worker's `Done`. Workers that voted to stop get `Proceed` once another has voted to go on."""
        assert done.epoch == self.layout.epoch.number, "an iteration has one epoch"
        self.dones[sender] = done
        if done.stop:
            self.asking.append(sender)
        else:
            self.goes_on = True
        if not (self.goes_on and self.asking):
            return []
        asking, self.asking = self.asking, []
        return [Send(asking, Proceed(done.iteration))]


class Rounds:
    """The rounds that are scheduled and not yet done: the current one, and usually the next."""

    def __init__(self, now: float) -> None:
        self.iteration = 0  # of the oldest round that is not done
        self._open: dict[int, Round] = {}
        self._first = 0
        self._began_at = now
        self._recent_s: deque[float] = deque(maxlen=3)

    @property
    def current(self) -> Round | None:
        return self._open.get(self.iteration)

    @property
    def in_first(self) -> bool:
        """Whether this coordinator's first round is still running, in which workers may not hold their blocks yet."""
        return self.iteration == self._first

    @property
    def recent_iteration_s(self) -> float:
        """The longest of the last few iterations. One alone seems very short if the previous `Done` came late."""
        return max(self._recent_s)

    def age_s(self, now: float) -> float:
        """For how long the current round has run."""
        return now - self._began_at

    def workers(self) -> set[int]:
        """Those that have a part in an open round, other than the one that computes the result."""
        return set().union(*(layout.members for layout in {one.layout for one in self._open.values() if not one.final}))

    def resume_at(self, iteration: int) -> None:
        """The attempt will begin from a checkpoint of this iteration."""
        self.iteration = iteration

    def start(self, now: float, layout: EpochLayout) -> None:
        """Opens this coordinator's first round."""
        self.iteration = self._first = layout.epoch.first
        self._began_at = now
        self.open(self.iteration, Round(layout, disturbed=True))

    def restart_clock(self, now: float) -> None:
        """The job has stood still before the current round, which is no part of that round's time."""
        self._began_at = now

    def open(self, iteration: int, scheduled: Round) -> None:
        self._open[iteration] = scheduled

    def add(self, sender: int, done: Done) -> list[Send]:
        return self._open[done.iteration].add(sender, done)

    def take_complete(self) -> Round | None:
        """Removes and returns the current round, if every member has finished it."""
        current = self._open.get(self.iteration)
        return self._open.pop(self.iteration) if current and current.complete else None

    def advance(self, now: float) -> float:
        """Moves on to the next iteration, and returns how long the last one took."""
        wall_s, self._began_at = now - self._began_at, now
        self._recent_s.append(wall_s)
        self.iteration += 1
        return wall_s

    def cancel(self) -> None:
        """The job has stopped, so the rounds that were scheduled never run."""
        self._open.clear()
