"""One iteration, as the coordinator follows it."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ebbtide.protocol.peer import Done, Epoch, Proceed
from ebbtide.runtime.actions import Send


class Layout:
    """An epoch, with what follows from its map worked out once."""

    def __init__(self, epoch: Epoch) -> None:
        self.epoch = epoch
        self.owners = np.array(epoch.owners, np.int32)
        self._by_seat = np.argsort(self.owners, kind="stable")
        seats, self._starts, self._counts = np.unique(self.owners[self._by_seat], return_index=True, return_counts=True)
        self.members: list[int] = seats.tolist()

    def timings(self, dones: dict[int, Done]) -> tuple[NDArray[np.float32], float, float]:
        """Seconds by phase and block, without the time in which other processes had the workers' cores.

        Also the sum, over the phases, of the busiest worker's seconds: without that time, and with it.
        """
        joined = b"".join([dones[seat].timings for seat in self.members])
        by_seat = np.frombuffer(joined, np.float32).reshape(len(self.owners), -1)
        timed = np.add.reduceat(by_seat, self._starts)
        queued_s = np.array([dones[seat].queued_s for seat in self.members], np.float32)
        kept = (1 - queued_s / (timed.sum(axis=1) + 1e-9))[:, None]
        by_block = np.empty_like(by_seat)
        by_block[self._by_seat] = by_seat * kept.repeat(self._counts, axis=0)
        return by_block.T, float((timed * kept).max(axis=0).sum()), float(timed.max(axis=0).sum())


@dataclass
class Round:
    layout: Layout
    disturbed: bool = False  # by a handoff, a checkpoint's copy or a restore
    final: bool = False  # it works out the result
    dones: dict[int, Done] = field(default_factory=dict)
    goes_on: bool = False  # some block has voted not to stop
    asking: list[int] = field(default_factory=list)  # workers that voted to stop, and have no answer yet

    @property
    def complete(self) -> bool:
        return len(self.dones) == len(self.layout.members)

    def finish(self, sender: int, done: Done) -> list[Send]:
        """Returns the answer to those that voted to stop, once it is known that the job goes on."""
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
