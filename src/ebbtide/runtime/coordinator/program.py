"""Whether an MPI program gets anywhere, and how it ends.

Each `Done` restates the statuses of a worker's ranks, and any abort. So a coordinator that takes over, or one that
begins from a checkpoint, knows them all after one round.
"""

import functools
import operator

from ebbtide.job.spec import Ending
from ebbtide.protocol.peer import Done

DEADLOCK_STATUS = 124  # `mpiexec` would hang. This is the status of `timeout`, with which a script would have ended it
DEADLOCK_S = 10.0  # every rank must be blocked for this long, since a timer or a signal handler could still send
SHORTEST_ROUND_S = 0.3  # a tick ends no younger round


class ProgramRun:
    """What the coordinator knows of a program's ranks. A Python job leaves all this as it begins."""

    def __init__(self) -> None:
        self.abort: Ending | None = None  # why the program is cut short
        self.is_quiet = False  # no rank has got further since the last round began, so the present one does not end
        self._statuses: dict[int, int] = {}

    @property
    def ending(self) -> Ending:
        """MPICH's `mpiexec` ors the statuses of ranks that have ended in good order."""
        status = functools.reduce(operator.or_, self._statuses.values(), 0)
        first = min((rank for rank, status in self._statuses.items() if status), default=None)
        cause = "" if first is None else f"rank {first} exited with status {self._statuses[first]}"
        return self.abort or Ending(status, cause)

    def add(self, done: Done) -> None:
        self._statuses |= done.statuses

    def early_end(self) -> Ending | None:
        """Call it when ranks wait for others. They would wait for ever for one that has ended."""
        if not self._statuses:
            return None
        rank = max(sorted(self._statuses), key=lambda rank: bool(self._statuses[rank]))
        status = self._statuses[rank]
        return Ending(status or 1, f"rank {rank} exited with status {status}, while other ranks wait for it in MPI")
