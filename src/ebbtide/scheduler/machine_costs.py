"""Measures what work costs on each machine, from the idle time that its agent reports.

The allocator takes a job's workers to be equal, and machines too. A machine's *cost* corrects that: it is the cores
that are busy there, over those that its workers' even parts of their jobs' use add up to. It is above 1 on a machine
that is slow, that has strangers' processes, or that holds the heavier workers of its jobs. The pool's mean is 1.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.plan import ROUNDING
from ebbtide.scheduler.tenant import Tenant

MachineTimes = Mapping[str, tuple[float, float]]  # running totals of each machine's core-seconds: all, and idle ones

MEASURE_EVERY_S = 3.0
MEMORY_S = 60.0
DOUBT_S = 10.0  # a machine is taken to have had the usual cost for this long already
LEAST_COST, MOST_COST = 0.5, 2.5
AS_FAST = 1.06  # probes that differ by less than this factor show no difference in speed


@dataclass(slots=True)
class _Reading:
    at: float
    core_s: float
    idle_s: float
    busy_s: float = 0.0  # moving sums of core-seconds, without whole cores
    expected_s: float = 0.0


class MachineCosts:
    """A new leader measures afresh."""

    def __init__(self) -> None:
        self.costs: dict[str, float] = {}
        self._probes_s: dict[str, float] = {}
        self._yardsticks: dict[
            str, str
        ] = {}  # by job: the slowest of its first machines, or one like it if that is gone
        self._readings: dict[str, _Reading] = {}
        self._measured_at = -math.inf

    def update(
        self, now: float, times: MachineTimes, up: Mapping[str, Machine], usual: Occupancy, tenants: Sequence[Tenant]
    ) -> None:
        """`usual` counts every worker at its even part."""
        if now < self._measured_at + MEASURE_EVERY_S:
            return
        self._measured_at = now
        gone = {machine: self._probes_s.pop(machine) for machine in self._probes_s.keys() - up.keys()}
        # While a job moves, it is not known where its workers compute.
        unsettled: set[str] = set()
        for demand in (tenant.demand for tenant in tenants):
            self._probes_s.update(demand.probes_s)
            if demand.held != demand.members or bool(demand.need) != bool(demand.sharing):
                unsettled.update(demand.held)
        heirs = {machine: self._most_like(gone[machine], up) for machine in gone.keys() & self._yardsticks.values()}
        kept = {job: heirs.get(machine, machine) for job, machine in self._yardsticks.items()}
        probed = (tenant.demand for tenant in tenants if tenant.demand.probes_s)
        self._yardsticks = {d.job: kept.get(d.job) or max(d.probes_s, key=d.probes_s.__getitem__) for d in probed}
        self._readings = {m: self._readings.get(m) or _Reading(now, *times[m]) for m in up if m in times}
        for machine, reading in self._readings.items():
            core_s, idle_s = times[machine]
            if core_s > reading.core_s and usual.used[machine] > ROUNDING and machine not in unsettled:
                busy = up[machine].slots * (1 - (idle_s - reading.idle_s) / (core_s - reading.core_s))
                whole, passed_s = usual.planned[machine] - usual.shared[machine], now - reading.at
                part = math.exp(-passed_s / MEMORY_S)
                reading.busy_s = part * reading.busy_s + passed_s * max(busy - whole, 0.0)
                reading.expected_s = part * reading.expected_s + passed_s * usual.used[machine]
            if core_s != reading.core_s:  # an agent that has restarted counts from 0
                reading.at, reading.core_s, reading.idle_s = now, core_s, idle_s
        self._compare(up)

    def _most_like(self, probe_s: float, up: Mapping[str, Machine]) -> str:
        """A machine stands in for a probe that can no longer be repeated, since a whole pool's speed can drift."""
        return min(filter(up.__contains__, self._probes_s), key=lambda m: abs(self._probes_s[m] - probe_s), default="")

    def _compare(self, up: Mapping[str, Machine]) -> None:
        measured = {machine: one for machine, one in self._readings.items() if one.busy_s > 0}
        busy_s, expected_s = sum(one.busy_s for one in measured.values()), sum(r.expected_s for r in measured.values())
        self.costs = {}
        for machine, one in measured.items():
            doubt_s = DOUBT_S * up[machine].slots
            cost = (one.busy_s * expected_s / busy_s + doubt_s) / (one.expected_s + doubt_s)
            self.costs[machine] = min(max(cost, LEAST_COST), MOST_COST)

    def is_too_slow(self, machine: str, tenant: Tenant) -> bool:
        """A job with no spare ranks would wait for a machine slower than its first ones, however idle that is."""
        if tenant.sharing.has_spare_ranks:
            return False
        own_s = self._probes_s.get(self._yardsticks.get(tenant.demand.job, ""), math.inf)
        return self._probes_s.get(machine, 0.0) > AS_FAST * own_s
