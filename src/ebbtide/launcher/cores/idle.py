"""Measures how much of a machine's cores a sharing job could have had, while nobody took it.

Two things bound that time. The machine's own jobs must have left it, by their workers' accounts in the table, which
include the sleeps of a replay. And the kernel must have found the CPUs idle, since strangers and the hypervisor take
time too. A rank that only spins while nobody waits for its CPU counts as idle.
"""

from pathlib import Path

from ebbtide.launcher.cores.floating import LONGEST_LOOK_GAP_S
from ebbtide.launcher.cores.table import CoreTable

TICK_S = 0.01  # USER_HZ, the unit of /proc/stat


def idle_s_by_cpu() -> dict[int, float]:
    """Each CPU's idle time since the boot. It is empty in a sandbox whose kernel counts nothing."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line.startswith("cpu"))
    ticks = {int(name[3:]): list(map(int, counts)) for name, *counts in rows}
    return {cpu: (counts[3] + counts[4]) * TICK_S for cpu, counts in ticks.items() if any(counts)}  # idle and iowait


class IdleMeter:
    """The two running totals of a machine's reports. It is told the time, and the result of `idle_s_by_cpu`."""

    def __init__(self, table: CoreTable, now: float, kernel_idle_s: dict[int, float]) -> None:
        self.core_s = self.idle_s = 0.0
        self._table, self._read_at, self._kernel_idle_s = table, now, kernel_idle_s
        self._taken_s = self._spun_s = self._left_s = 0.0

    def read(self, now: float, kernel_idle_s: dict[int, float]) -> None:
        table, passed_s = self._table, now - self._read_at
        taken_s, spun_s, shared = sum(table.taken_s), sum(table.spun_s), table.shared_cores()
        self._left_s += len(shared) * passed_s - (taken_s - self._taken_s)
        idle_s = min(max(self._left_s, 0.0), len(shared) * passed_s)
        if kernel_idle_s and not any(table.replays):  # a sleep needs no real CPU
            cpus = table.shared_cpus() if table.cpus else table.host_cpus
            known = (cpu for cpu in cpus if cpu in kernel_idle_s and cpu in self._kernel_idle_s)
            found_s = sum(kernel_idle_s[cpu] - self._kernel_idle_s[cpu] for cpu in known)
            idle_s = min(idle_s, max(found_s, 0.0) + spun_s - self._spun_s)
        most_s = len(table.holder) * LONGEST_LOOK_GAP_S  # use is posted late, so one reading may owe the next
        self._left_s = min(max(self._left_s - idle_s, -most_s), most_s)
        self.core_s, self.idle_s = self.core_s + len(table.holder) * passed_s, self.idle_s + idle_s
        self._read_at, self._kernel_idle_s, self._taken_s, self._spun_s = now, kernel_idle_s, taken_s, spun_s
