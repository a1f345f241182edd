"""Runs every check on one history.

The few files that concern all jobs are read first, and then one job's files at a time. So memory grows with the largest
job, not with the history.
"""

import gc
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from . import answers, capacity, faults, handoff, machines, membership, records, requests, saving
from .attempts import Attempt, Worker
from .checks import Verdict, new_checks
from .cores import CoreUse
from .incarnations import Incarnations
from .reading import Event, File, HistoryFiles


def audit(directory: Path | str, skip: Collection[str] = ()) -> Verdict:
    """Audits the history under `directory`. Checks named in `skip` are run and reported, but cannot fail the audit."""
    collecting = gc.isenabled()
    gc.disable()  # millions of small dicts and no cycles: collecting would take a third of the time
    try:
        return _Audit(Path(directory), skip).run()
    finally:
        if collecting:
            gc.enable()


class _Audit:
    def __init__(self, directory: Path, skip: Collection[str]) -> None:
        self._checks = new_checks(skip)
        self._history = HistoryFiles(directory, self._checks["readable"])
        self._used: defaultdict[str, list[machines.Interval]] = defaultdict(list)
        self._handoffs: defaultdict[str, list[faults.HandoffTimes]] = defaultdict(list)
        self._injected: list[Event] = []
        self._jobs: defaultdict[str, records.JobRecord] = defaultdict(records.JobRecord)
        self._cores = CoreUse(self._checks)
        self._leak_s = 0.0

    def run(self) -> Verdict:
        checks, history = self._checks, self._history
        with self._parsing("the history"):
            self._judge()
        checks["complete"].expect(history.by_role["controller"], "no controller has left a record")
        checks["complete"].expect(checks["one-epoch"].facts, "no worker is on record as having computed anything")
        ok = not any(check.broken and not check.skipped for check in checks.values())
        counts = faults.count_faults(self._injected, self._handoffs)
        leak_s = round(self._leak_s, 3)
        return Verdict(ok, list(checks.values()), counts, history.files, history.lines, len(self._jobs), leak_s)

    def _judge(self) -> None:
        checks = self._checks
        controllers, clouds, clients = self._read("controller"), self._read("cloud"), self._read("client")
        committed, cloud_lines, client_lines = records.in_order(controllers), _joined(clouds), _joined(clients)
        agents, injector_lines = self._read("agent"), _joined(self._read("injector"))
        tasks = (file.head for role in ("coordinator", "worker") for file in self._history.by_role[role])
        Incarnations(committed).rename([*tasks, *_joined(agents), *client_lines])
        self._jobs = records.by_job(committed)
        self._injected = [event for event in injector_lines if event["e"] == "fault"]
        lines = [events for _, events in clouds]
        self._judge_jobs(committed, lines, client_lines, _joined(agents), injector_lines)

        for head, events in agents:
            self._cores.read(head, events)
        self._cores.judge()
        with_agents = {head["machine"] for head, _ in agents}
        for machine in sorted(self._used):
            checks["complete"].expect(machine in with_agents, "the agent of %s has left no record", machine)
        leader_terms = {event["leader"] for event in committed if event["e"] == "leading"}
        for leader in sorted({event["leader"] for event in committed if event["e"] == "assignment"}):
            checks["complete"].expect(
                leader in leader_terms, "leader %d acted, and its takeover is not on record", leader
            )
        membership.judge_leaders(checks, controllers)
        saving.judge_takeovers(checks, committed)
        for _, events in clients:
            saving.judge_client(checks, events, self._jobs)
        requests.judge_keys(checks, committed, client_lines)
        requests.judge_launches(checks, committed, cloud_lines)
        capacity.judge_sizes(checks, committed)
        machines.judge_releases(checks, committed, _joined(self._read("reaper")), agents, self._used)
        hosts = _joined(self._read("host"))
        self._leak_s = machines.judge_leaks(checks, committed, lines, agents, self._used, self._history.last_t, hosts)

    def _judge_jobs(
        self,
        committed: list[Event],
        clouds: list[list[Event]],
        client_lines: list[Event],
        agents: list[Event],
        injector_lines: list[Event],
    ) -> None:
        checks, history = self._checks, self._history
        files, cloud_lines = defaultdict(list), [event for events in clouds for event in events]
        for file in (*history.by_role["coordinator"], *history.by_role["worker"]):
            files[file.head["job"]].append(file)
        starts, ends = _per_job(agents, "seat_started"), _per_job(agents, "seat_ended")
        results, granted = _per_job(client_lines, "result"), requests.granted_sizes(client_lines, committed)
        resumes = [event for event in client_lines if event["e"] == "request" and event["path"].endswith("/resume")]
        expected = {event["job"]: event for event in injector_lines if event["e"] == "expected"}
        damaged = {job for fault in self._injected if fault["what"] == "damage_checkpoint" for job in fault["jobs"]}
        if not self._history.by_role["injector"]:  # where an injector lists the faults, any other damage is a bug
            damaged = {job for job, record in self._jobs.items() if record.damaged}
        deaths: dict[object, float] = {event["machine"]: event["t"] for event in cloud_lines if event["e"] == "ended"}
        deaths |= {(job, event["seat"]): event["t"] for job, events in ends.items() for event in events}
        refused, end = capacity.refusals(cloud_lines), history.last_t
        struck = [*self._injected, *(event for event in cloud_lines if event["e"] == "fault")]
        struck += capacity.restarts(clouds)
        for job in sorted({*files, *self._jobs}):
            with self._parsing(f"job {job}"):
                record, attempts = self._jobs[job], self._read_attempts(job, files[job])
                for attempt in attempts.values():
                    membership.judge_attempt(checks, attempt)
                    handoff.judge_attempt(checks, attempt, record)
                    capacity.judge_attempt(checks, attempt, record, refused, struck, end)
                    self._handoffs[job] += faults.handoffs(attempt, record, deaths)
                    for machine, since, until in attempt.service():
                        self._used[machine].append((since, until))
                for ended in ends[job]:
                    handoff.judge_dismissal(checks, ended, record)
                saving.judge_record(checks, job, record, job in damaged, requests.count_resumes(job, record, resumes))
                saving.judge_attempts(checks, job, record, attempts, job in damaged)
                if history.by_role["injector"]:
                    saving.judge_lost_copies(checks, job, record, struck)
                requests.judge_job(checks, job, record, attempts, granted.get(job, set()))
                requests.judge_tasks(checks, job, record, [file.head for file in files[job]], starts[job])
                answers.judge_job(checks, job, record, attempts, results[job], expected.get(job, {}))

    def _read(self, role: str) -> list[tuple[Event, list[Event]]]:
        return [(file.head, self._history.read(file)) for file in self._history.by_role[role]]

    def _read_attempts(self, job: str, files: list[File]) -> dict[int, Attempt]:
        attempts = {number: Attempt(job, number) for number in sorted({file.head["term"] for file in files})}
        for file in files:
            head, events = file.head, self._history.read(file)
            if head["role"] == "worker":
                self._cores.read(head, events)
                attempts[head["term"]].workers[head["seat"]] = Worker(head, events)
            else:
                attempts[head["term"]].coordinators[head["seat"]] = head, events
        return attempts

    @contextmanager
    def _parsing(self, subject: str) -> Iterator[None]:
        """A line that lacks a fact fails the audit, and the other jobs are still judged."""
        try:
            yield
        except (LookupError, TypeError, ValueError, AttributeError) as error:
            self._checks["readable"].expect(False, "%s has a line that makes no sense: %r", subject, error)


def _joined(files: Iterable[tuple[Event, list[Event]]]) -> list[Event]:
    return [event for _, events in files for event in events]


def _per_job(events: list[Event], kind: str) -> defaultdict[str, list[Event]]:
    found = defaultdict(list)
    for event in events:
        if event["e"] == kind:
            found[event["job"]].append(event)
    return found
