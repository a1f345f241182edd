"""Promise 5: when capacity runs out, a job keeps running at its current size."""

from bisect import bisect_left, bisect_right
from itertools import pairwise
from statistics import median

from .attempts import Attempt
from .checks import Checks
from .reading import Event
from .records import JobRecord

STALL_S = 30.0  # the shortest boot: a job that waited for a machine would stand still for longer
STALL_ITERATIONS = 20


def judge_sizes(checks: Checks, records: list[Event]) -> None:
    """Checks that no job lost workers that it still wanted, unless one of its machines was draining."""
    draining: set[str] = set()
    machines_of: dict[str, set[str]] = {}
    for event in records:
        kind = event["e"]
        if kind == "leading":
            draining |= {machine for machine, state in event["states"].items() if state == "draining"}
        elif kind == "pool" and event["kind"] == "draining":
            draining.add(event["machine"])
        elif kind == "inherited":
            machines_of[event["job"]] = set(event["seats"].values())
        elif kind == "assignment":
            job, before, size = event["job"], event["before"], len(event["workers"])
            if before and draining.isdisjoint(machines_of.get(job, ())):
                checks["keeps-size"].expect(
                    size >= min(before, event["wanted"]),
                    "job %s wanted %d workers, and was cut from %d to %d",
                    *(job, event["wanted"], before, size),
                )
            machines_of.setdefault(job, set()).update(event["workers"].values())


def refusals(clouds: list[Event]) -> list[float]:
    """The times at which the cloud granted fewer machines than a launch asked for."""
    return sorted(event["t"] for event in clouds if event["e"] == "launch" and len(event["machines"]) < event["count"])


def restarts(clouds: list[list[Event]]) -> list[Event]:
    """A fault for each machine that a simulated cloud still had when it died, at the time of the next cloud's start."""
    faults = []
    for run, following in pairwise(sorted(filter(None, clouds), key=lambda events: events[0]["t"])):
        ended = {event["machine"] for event in run if event["e"] == "ended"}
        held = {event["machine"] for event in run if event["e"] == "requested"} - ended
        faults += [{"t": following[0]["t"], "machine": machine} for machine in held]
    return faults


def _stopping_s(record: JobRecord, since: float, until: float) -> float:
    """The part of this time in which the controller was stopping the job, which then stands still."""
    lines = [event for event in record.events if event["e"] == "stopping"]
    spans = [(first["t"], last["t"]) for first, last in pairwise([*lines, {"t": until}]) if first["begins"]]
    return float(sum(max(0.0, min(end, until) - max(start, since)) for start, end in spans))


def judge_attempt(
    checks: Checks, attempt: Attempt, record: JobRecord, refused: list[float], faults: list[Event], end: float
) -> None:
    """Checks that the attempt kept iterating whenever the cloud refused machines, unless a fault explains a stall.

    `faults` are the lines of the injector, and those of the cloud, of which only faults of the job's machines count.
    """
    iterations = attempt.lines_of["iteration"]
    if not iterations or not refused:
        return
    ends = [event["t"] for event in iterations]
    is_done = iterations[-1].get("last") or any(event["final"] for event in attempt.lines_of["offer"])
    ends.append(ends[-1] if is_done else max(ends[-1], record.closed.get(attempt.number, end)))
    allowed_s = max(STALL_S, STALL_ITERATIONS * median(event["wall_s"] for event in iterations))
    machines = {worker.machine for worker in attempt.workers.values()}
    struck = [fault.get("at", fault["t"]) for fault in faults if "at" in fault or fault.get("machine") in machines]
    for at in refused[bisect_right(refused, ends[0]) : bisect_left(refused, ends[-1])]:
        place = bisect_left(ends, at)
        since, until = ends[place - 1], ends[place]
        stalled = (over_s := until - since - allowed_s) > 0 and over_s > _stopping_s(record, since, until)
        if not (stalled and any(since - allowed_s <= moment <= until for moment in struck)):
            checks["keeps-running"].expect(
                not stalled, "%s stood still for %.0f s while the cloud had no machines", attempt, until - since
            )
