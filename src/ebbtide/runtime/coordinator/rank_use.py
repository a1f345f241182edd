"""Sums up how each rank spends its time, so that a person can find the slow one. No decision reads it."""

import numpy as np
from numpy.typing import NDArray

from ebbtide.runtime.coordinator.rounds import Round

LEAST_SPAN_S = 3.0
RANKS_A_SECOND = 64  # a large job's table covers longer, which bounds what the controller is sent


class RankUse:
    """Makes one table for each span of iterations, in the form of `JobReport.ranks`."""

    def __init__(self, ranks: int) -> None:
        self._sums = np.zeros((ranks, 3))
        self._span_s, self._due_s = 0.0, LEAST_SPAN_S
        self._table = b""

    def observe(self, ended: Round, wall_s: float, sizes: NDArray[np.int64]) -> None:
        layout = ended.layout
        dones = [ended.dones[task] for task in layout.members]
        uses = np.frombuffer(b"".join(done.uses for done in dones), np.float32).reshape(-1, 2)
        if len(uses) != len(sizes):
            return
        self._sums[layout.by_task, :2] += uses
        self._sums[:, 2] += np.array([done.core_wait_s for done in dones])[
            np.searchsorted(layout.members, layout.owners)
        ]
        self._span_s += wall_s
        if self._span_s >= self._due_s:
            self._table = np.column_stack([layout.owners, sizes, self._sums / self._span_s]).astype("<f4").tobytes()
            self._sums[:], self._span_s, self._due_s = 0.0, 0.0, max(LEAST_SPAN_S, len(sizes) / RANKS_A_SECOND)

    def take(self) -> bytes:
        """The newest table, or nothing if it has been taken before."""
        table, self._table = self._table, b""
        return table
