"""Works out a report's figures from what a replay saw. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from ebbtide.audit.machines import Span, longest_gap
from ebbtide.cloud.simulated.messages import Statement
from ebbtide.replay.injector import ARMED, Blow
from ebbtide.replay.timeline import Timeline
from ebbtide.workload.format import LASTING_FAULTS, Fault


def bill(statement: Statement) -> int:
    return sum(machine.minutes(statement.now_s) for machine in statement.machines)


def fired(faults: Sequence[Fault], blows: Sequence[Blow], in_handoff: set[float], statement: Statement) -> set[int]:
    """The entries that really struck. One that was aimed at handoffs needs a blow whose `at` is in `in_handoff`."""
    unspent = {"fail_boot": statement.boots_to_fail, "lose_reply": statement.replies_to_lose}
    entries = set()
    for blow in reversed(blows):  # the cloud spends the oldest first, so what is left belongs to the newest
        fault = faults[blow.entry]
        if fault.what in ARMED:
            unspent[fault.what] -= fault.count
            if unspent[fault.what] >= 0:
                continue
        if not fault.during or blow.at in in_handoff:
            entries.add(blow.entry)
    return entries


def service_by_machine(timelines: Mapping[str, Timeline]) -> defaultdict[str, list[tuple[str, Span]]]:
    served: defaultdict[str, list[tuple[str, Span]]] = defaultdict(list)
    for job, timeline in timelines.items():
        for machine, span in timeline.service():
            served[machine].append((job, span))
    return served


def hits(
    faults: Sequence[Fault], blows: Sequence[Blow], served: Mapping[str, list[tuple[str, Span]]], speed: float
) -> Counter[str]:
    """By job. A fault on a machine also hits the jobs that come to it while the fault lasts."""
    count: Counter[str] = Counter()
    for blow in blows:
        fault, jobs = faults[blow.entry], set(blow.jobs)
        if fault.what in LASTING_FAULTS:
            ends = blow.by + fault.for_s / speed
            jobs |= {job for job, span in served.get(blow.victim or "", ()) if span[0] <= ends and span[1] >= blow.at}
        count.update(jobs)
    return count


def longest_leak(
    billed: Mapping[str, Span], cared: Mapping[str, list[Span]], served: Mapping[str, list[tuple[str, Span]]]
) -> float:
    """In real seconds."""
    gaps = [
        longest_gap(whole, [*cared.get(machine, ()), *(span for _, span in served.get(machine, ()))])
        for machine, whole in billed.items()
    ]
    return max(gaps, default=0.0)
