"""Prometheus metrics. No label grows with the number of jobs, machines or workers."""

from collections import Counter as Tally
from collections.abc import Iterator
from typing import get_args

from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from ebbtide.control.core.controller import Controller
from ebbtide.control.shell.health import Health
from ebbtide.protocol.api import ENDED, Fleet, JobState
from ebbtide.scheduler.ledger_records import State

_BUCKETS = (0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10)


class Timings:
    """The metrics that this process accumulates, over all its leader terms."""

    def __init__(self) -> None:
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self.commit = Histogram("ebbtide_commit_seconds", "Commits of records", buckets=_BUCKETS, registry=registry)
        self.written = Counter("ebbtide_commit_bytes", "Bytes of records committed", registry=registry)
        self.plan = Histogram("ebbtide_plan_seconds", "Passes of the allocator", buckets=_BUCKETS, registry=registry)
        self.errors = Counter("ebbtide_errors", "Errors contained to one job, machine or pass", registry=registry)
        self.billed_s = 0.0  # the most so far. A bill falls when the cloud says that a machine died earlier


class _State(Collector):
    """The metrics that are computed from the core's state at each scrape."""

    def __init__(self, core: Controller | None, fleet: Fleet | None, reports: int, billed_s: float) -> None:
        self._core, self._fleet, self._reports, self._billed_s = core, fleet, reports, billed_s

    def collect(self) -> Iterator[Metric]:
        core, fleet = self._core, self._fleet
        yield GaugeMetricFamily("ebbtide_leading", "Whether this controller leads", core is not None)
        if core is None or fleet is None:
            return
        jobs = core.jobs.values()
        archived = core.archiver.totals
        states: Tally[str] = Tally(job.record.state for job in jobs)
        states.update({state: getattr(archived, state) for state in ENDED})
        yield _by_state("ebbtide_jobs", "Jobs", {state: states[state] for state in get_args(JobState)})
        yield _by_state("ebbtide_machines", "Machines", {s.value: len(core.ledger.by_state[s]) for s in State})
        slacks = [job.slack_s for job in fleet.jobs if job.slack_s is not None]
        ended_late = sum(bool(job.record.late) for job in jobs if job.ended)
        gauges = {
            "machines_spare": ("Machines that are up and empty", fleet.spare),
            "machines_max": ("The cap on machines", fleet.limits.max_machines),
            "slots": ("Cores of the machines that are up", fleet.slots),
            "slots_used": ("Cores that jobs keep whole, or need to keep pace", fleet.slots_used),
            "slots_busy": ("Cores that are measured to be in use", fleet.slots_busy),
            "workers": ("Workers that own blocks", sum(job.workers for job in fleet.jobs)),
            "jobs_sharing": ("Jobs that share cores", sum(job.claim is not None for job in fleet.jobs)),
            "jobs_waiting": ("Jobs that wait to start or to grow", fleet.waiting),
            "jobs_behind": ("Jobs with no slack left", sum(slack < 0 for slack in slacks)),
            "jobs_late": ("Unfinished jobs that are late, or will be", sum(bool(job.late) for job in fleet.jobs)),
            "jobs_ended_late": ("Ended jobs on record that were late", archived.late + ended_late),
            "jobs_not_saving": (
                "Jobs whose saving is delayed",
                sum(job.attempt.save_trouble is not None for job in jobs),
            ),
            "least_slack_seconds": ("The least slack of any job", min(slacks, default=0.0)),
            "stored_bytes": ("What all jobs have in the checkpoint store", core.stored_bytes()),
            "boot_seconds": ("A cautious figure for a boot", fleet.boot_s),
            "resizes": (
                "Resizes of the jobs still on record",
                archived.resizes + sum(job.record.resizes for job in jobs),
            ),
            "rollbacks": (
                "Rollbacks of the jobs still on record",
                archived.rollbacks + sum(job.record.rollbacks for job in jobs),
            ),
        }
        for name, (text, value) in gauges.items():
            yield GaugeMetricFamily(f"ebbtide_{name}", text, value)
        totals = core.ledger.totals
        counters = {
            "billed_machine_seconds": ("Machine time billed", self._billed_s),
            "machines_launched": ("Machines launched", totals.launched),
            "boots_failed": ("Machines that never came up", totals.failed_boots),
            "orphans": ("Machines found that no launch accounts for", totals.orphans),
            "reports": ("Reports from agents and coordinators, in this leader term", self._reports),
        }
        for name, (text, value) in counters.items():
            yield CounterMetricFamily(f"ebbtide_{name}", text, value)


class _Troubles(Collector):
    """What `/health` warns of, for alerts. A standby has these too."""

    def __init__(self, health: Health) -> None:
        self._health = health

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily("ebbtide_warnings", "Warnings in /health", len(self._health.warnings))
        members = GaugeMetricFamily("ebbtide_store_member_up", "Whether a store's member serves", labels=["member"])
        for name, is_up in self._health.members_up.items():
            members.add_metric([name], is_up)
        yield members


def _by_state(name: str, text: str, counts: dict[str, int]) -> Metric:
    family = GaugeMetricFamily(name, f"{text} by state", labels=["state"])
    for state, count in counts.items():
        family.add_metric([state], count)
    return family


def render(
    timings: Timings, health: Health, core: Controller | None = None, fleet: Fleet | None = None, reports: int = 0
) -> bytes:
    if core and fleet:  # a fall would mean a reset
        billed_minutes = core.ledger.billed_minutes(fleet.at * core.setup.speed, only_heard=True)
        timings.billed_s = max(timings.billed_s, billed_minutes * 60)
    state = _State(core, fleet, reports, timings.billed_s)
    return b"".join(map(generate_latest, (timings.registry, _Troubles(health), state)))
