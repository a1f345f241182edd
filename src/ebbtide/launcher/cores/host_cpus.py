"""On a machine with no CPUs of its own, moves the machine's cores from crowded CPUs of the host to idle ones.

Each core stands on one CPU at a time, so a machine never takes more of its host than it has cores, and two of its
workers never meet. Strangers, and other machines of the same host, show only in that ranks are kept waiting.
"""

import random

from ebbtide.launcher.cores.floating import Reading, use_between
from ebbtide.launcher.cores.idle import idle_s_by_cpu
from ebbtide.launcher.cores.table import CoreTable

WHOLE_WINDOW_S, FLOATING_WINDOW_S = 0.25, 1.0  # the second spans several posts of every floating worker's use
CROWDED_SHARE = 0.15  # of a window, in which the ranks were kept waiting
MISSING_CORES = 1 / 3  # floating ranks wait for each other too, so they must also have had this much less than theirs
IDLE_SHARE = 0.6
MOVE_CHANCE = 0.6  # or two machines that have met on one CPU would move together for ever


class HostCpus:
    """One worker's part in that. It is told the time."""

    def __init__(self, table: CoreTable) -> None:
        self._table = table
        self.is_crowded = False  # in both of the last two windows
        self.due_at = self._looked_at = self._taken_s = 0.0
        self._readings: dict[int, Reading] = {}
        self._idle_s: dict[int, float] = {}  # as the last window ended, if that was crowded

    def look(self, now: float, readings: dict[int, Reading], whole: list[int]) -> None:
        """Ends a window. `whole` are the cores that the worker keeps, or none if its ranks float."""
        table, passed_s = self._table, now - self._looked_at
        cores, taken_s = whole or table.shared_cores(), sum(table.taken_s) + sum(table.spun_s)
        is_crowded = use_between(self._readings, readings).hindered_s > CROWDED_SHARE * passed_s
        if not whole:
            is_crowded &= taken_s - self._taken_s < (len(cores) - MISSING_CORES) * passed_s
        before, self._idle_s = self._idle_s, idle_s_by_cpu() if is_crowded else {}
        self.is_crowded = bool(before and self._idle_s)
        # After any worker's move of a shared core, the others must first see what it has gained.
        if self.is_crowded and random.random() < MOVE_CHANCE and (whole or table.moved_at[0] < self._looked_at):
            shares = {cpu: (idle_s - before.get(cpu, idle_s)) / passed_s for cpu, idle_s in self._idle_s.items()}
            self._move(cores, len(whole) or 1, shares)
        self._looked_at, self._readings, self._taken_s = now, readings, taken_s
        self.due_at = now + (WHOLE_WINDOW_S if whole else FLOATING_WINDOW_S)

    def _move(self, cores: list[int], most: int, idle_shares: dict[int, float]) -> None:
        table, cpus = self._table, self._table.floating_cpus
        own = {cpus[core] for core in cores}
        idle = [cpu for cpu in table.host_cpus - own if idle_shares.get(cpu, 0.0) > IDLE_SHARE]
        busiest = sorted(random.sample(cores, len(cores)), key=lambda core: idle_shares.get(cpus[core], 0.0))
        table.move_cores(busiest[:most], random.sample(idle, len(idle)))
