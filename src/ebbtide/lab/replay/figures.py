"""Computes a report's figures from what a replay observed. It does no I/O, and its times are Unix times."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from ebbtide.cloud.simulated.messages import Statement
from ebbtide.lab.audit.machines import Interval, longest_gap
from ebbtide.lab.replay.injector import ARMED, InjectedFault
from ebbtide.lab.replay.timeline import Timeline
from ebbtide.lab.workload.format import LASTING_FAULTS, Fault


def bill(statement: Statement) -> int:
    """The machine-minutes on the cloud's statement."""
    return sum(machine.minutes(statement.now_s) for machine in statement.machines)


def fired(
    faults: Sequence[Fault], injected: Sequence[InjectedFault], in_handoff: set[float], statement: Statement
) -> set[int]:
    """The indexes of the faults that took effect. A fault aimed at handoffs counts only if it fell inside one."""
    unspent = {"fail_boot": statement.boots_to_fail, "lose_reply": statement.replies_to_lose}
    entries = set()
    for one in reversed(injected):  # the cloud applies armed faults oldest first, so the newest are left
        fault = faults[one.entry]
        if fault.what in ARMED:
            unspent[fault.what] -= fault.count
            if unspent[fault.what] >= 0:
                continue
        if not fault.during or one.at in in_handoff:
            entries.add(one.entry)
    return entries


def service_by_machine(timelines: Mapping[str, Timeline]) -> defaultdict[str, list[tuple[str, Interval]]]:
    """By machine, the jobs that computed on it, and when."""
    served: defaultdict[str, list[tuple[str, Interval]]] = defaultdict(list)
    for job, timeline in timelines.items():
        for machine, interval in timeline.service():
            served[machine].append((job, interval))
    return served


def hits(
    faults: Sequence[Fault],
    injected: Sequence[InjectedFault],
    served: Mapping[str, list[tuple[str, Interval]]],
    speed: float,
) -> Counter[str]:
    """Counts the faults that hit each job. A lasting fault also hits the jobs that move onto its machine meanwhile."""
    count: Counter[str] = Counter()
    for one in injected:
        fault, jobs = faults[one.entry], set(one.jobs)
        if fault.what in LASTING_FAULTS:
            ends = one.by + fault.for_s / speed
            jobs |= {
                job
                for job, interval in served.get(one.victim or "", ())
                if interval[0] <= ends and interval[1] >= one.at
            }
        count.update(jobs)
    return count


def longest_leak(
    billed: Mapping[str, Interval],
    tracked: Mapping[str, list[Interval]],
    served: Mapping[str, list[tuple[str, Interval]]],
) -> float:
    """The longest that a machine was billed while no controller tracked it and no job used it, in real seconds."""
    gaps = [
        longest_gap(whole, [*tracked.get(machine, ()), *(interval for _, interval in served.get(machine, ()))])
        for machine, whole in billed.items()
    ]
    return max(gaps, default=0.0)


class TrackedMachines:
    """When the leading controller tracked each machine, from repeated listings.

    A machine counts as tracked only between two consecutive listings that both show it and are close together. So a
    leak is overstated by up to the time between two listings.
    """

    def __init__(self, longest_silence_s: float) -> None:
        self.intervals: defaultdict[str, list[Interval]] = defaultdict(list)
        self._longest_silence_s = longest_silence_s
        self._listed_at = float("-inf")

    def record_listing(self, at: float, machines: Iterable[str]) -> None:
        unbroken = at - self._listed_at <= self._longest_silence_s
        for machine in machines:
            intervals = self.intervals[machine]
            if unbroken and intervals and intervals[-1][1] == self._listed_at:
                intervals[-1] = intervals[-1][0], at
            else:
                intervals.append((at, at))
        self._listed_at = at
