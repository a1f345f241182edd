"""Whether an MPI program gets anywhere, and how it ends.

Each `Done` restates the statuses of a worker's ranks, and any abort. So a coordinator that takes over, or one that
begins from a checkpoint, knows them all after one round.
"""

import functools
import math
import operator

from ebbtide.job.spec import Ending
from ebbtide.protocol.peer import Done

DEADLOCK_STATUS = 124  # `mpiexec` would hang. This is the status of `timeout`, with which a script would have ended it
STOP_STATUS = 137  # as a shell reports a process that was killed
DEADLOCK_S = 10.0  # every rank must be blocked for this long, since a timer or a signal handler could still send
SHORTEST_ROUND_S = 0.3  # a tick ends no younger round


class ProgramRun:
    """What the coordinator knows of a program's ranks. Of all this, a Python job uses only `abort`."""

    def __init__(self, is_step: bool) -> None:
        self._is_step = is_step  # it ends by `srun`'s rules
        self.abort: Ending | None = None  # why the program is cut short
        self.is_quiet = False  # no rank has got further since the last round began, so the present one does not end
        self.active_until = 0  # the boundary after the last round in which a rank got further
        self.awaits_input = False  # a rank has been seen to wait for standard input, and none has got further since
        self.statuses: dict[int, int] = {}  # of the ranks that have ended; negative for a step's task that has crashed
        self._fewest_programs, self._most_programs = math.inf, 1

    @property
    def has_outsider(self) -> bool:
        """Whether a rank has ended without joining an MPI program that another has begun, so that it never ends."""
        return self._fewest_programs < self._most_programs

    @property
    def ending(self) -> Ending:
        """MPICH's `mpiexec` ors the statuses of ranks that have ended in good order.

        `srun` gives the highest, unless a task has died of a signal.
        """
        failed = sorted(rank for rank, status in self.statuses.items() if status)
        if self.abort or not failed:
            return self.abort or Ending(0)
        if not self._is_step:
            return Ending(functools.reduce(operator.or_, self.statuses.values()), self._ending_of(failed[0]).cause)
        crashed = [rank for rank in failed if self.statuses[rank] < 0]
        return self._ending_of(crashed[0] if crashed else max(failed, key=self.statuses.__getitem__))

    def add(self, done: Done) -> None:
        self.awaits_input &= not done.progressed
        self.statuses |= done.statuses
        self._most_programs = max(self._most_programs, done.most_programs)
        if done.fewest_programs is not None:
            self._fewest_programs = min(self._fewest_programs, done.fewest_programs)

    def early_end(self) -> Ending | None:
        """Blames a rank that has ended, if any has. Call it only when others are known to wait in vain."""
        if not self.statuses:
            return None
        rank = max(sorted(self.statuses), key=lambda rank: bool(self.statuses[rank]))
        own = self._ending_of(rank)
        return Ending(own.status or 1, f"{own.cause}, while other ranks wait for it in MPI")

    def _ending_of(self, rank: int) -> Ending:
        if (status := self.statuses[rank]) < 0:
            return Ending(128 - status, f"rank {rank} was killed by signal {-status}")
        return Ending(status, f"rank {rank} exited with status {status}")
