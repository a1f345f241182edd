"""Reads the few files that concern everyone, then one job at a time, so that memory follows the largest job."""

import gc
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from . import answers, blows, capacity, handoff, machines, membership, records, requests, saving
from .cores import CoreUse
from .reading import Archive, Event, File
from .terms import Term, Worker
from .verdict import Verdict, new_checks


def audit(directory: Path | str, skip: Collection[str] = ()) -> Verdict:
    """The checks named in `skip` are run and reported, but do not count against the verdict."""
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
        self._archive = Archive(directory, self._checks["readable"])
        self._used: defaultdict[str, list[machines.Span]] = defaultdict(list)
        self._handoffs: defaultdict[str, list[blows.Handoff]] = defaultdict(list)
        self._blows: list[Event] = []
        self._jobs: defaultdict[str, records.JobRecord] = defaultdict(records.JobRecord)
        self._cores = CoreUse(self._checks)
        self._leak_s = 0.0

    def run(self) -> Verdict:
        checks, archive = self._checks, self._archive
        with self._parsing("the history"):
            self._judge()
        checks["complete"].expect(archive.by_role["controller"], "no controller has left a record")
        checks["complete"].expect(checks["one-epoch"].facts, "no worker is on record as having computed anything")
        ok = not any(check.broken and not check.skipped for check in checks.values())
        faults = blows.tally(self._blows, self._handoffs)
        leak_s = round(self._leak_s, 3)
        return Verdict(ok, list(checks.values()), faults, archive.files, archive.lines, len(self._jobs), leak_s)

    def _judge(self) -> None:
        checks = self._checks
        controllers, clouds, clients = self._read("controller"), self._read("cloud"), self._read("client")
        committed, books, told = records.in_order(controllers), _joined(clouds), _joined(clients)
        agents, injected = self._read("agent"), _joined(self._read("injector"))
        self._jobs = records.by_job(committed)
        self._blows = [event for event in injected if event["e"] == "fault"]
        self._judge_jobs(committed, books, told, _joined(agents), injected)

        for head, events in agents:
            self._cores.read(head, events)
        self._cores.judge()
        enlisted = {head["machine"] for head, _ in agents}
        for machine in sorted(self._used):
            checks["complete"].expect(machine in enlisted, "the agent of %s has left no record", machine)
        spells = {event["leader"] for event in committed if event["e"] == "leading"}
        for leader in sorted({event["leader"] for event in committed if event["e"] == "assignment"}):
            checks["complete"].expect(leader in spells, "leader %d acted, and its takeover is not on record", leader)
        membership.judge_leaders(checks, controllers)
        saving.judge_takeovers(checks, committed)
        for _, events in clients:
            saving.judge_client(checks, events, self._jobs)
        requests.judge_keys(checks, committed, told)
        requests.judge_launches(checks, committed, books)
        capacity.judge_sizes(checks, committed)
        machines.judge_releases(checks, committed, _joined(self._read("reaper")), agents, self._used)
        lines = [events for _, events in clouds]
        self._leak_s = machines.judge_leaks(checks, committed, lines, self._used, self._archive.last_t)

    def _judge_jobs(
        self, committed: list[Event], books: list[Event], told: list[Event], agents: list[Event], injected: list[Event]
    ) -> None:
        checks, archive = self._checks, self._archive
        files = defaultdict(list)
        for file in (*archive.by_role["coordinator"], *archive.by_role["worker"]):
            files[file.head["job"]].append(file)
        starts, ends = _per_job(agents, "seat_started"), _per_job(agents, "seat_ended")
        results, granted = _per_job(told, "result"), requests.granted_sizes(told, committed)
        resumes = [event for event in told if event["e"] == "request" and event["path"].endswith("/resume")]
        expected = {event["job"]: event for event in injected if event["e"] == "expected"}
        damaged = {job for blow in self._blows if blow["what"] == "damage_checkpoint" for job in blow["jobs"]}
        deaths: dict[object, float] = {event["machine"]: event["t"] for event in books if event["e"] == "ended"}
        deaths |= {(job, event["seat"]): event["t"] for job, events in ends.items() for event in events}
        refused, end = capacity.refusals(books), archive.last_t
        for job in sorted({*files, *self._jobs}):
            with self._parsing(f"job {job}"):
                record, terms = self._jobs[job], self._read_terms(job, files[job])
                for term in terms.values():
                    membership.judge_term(checks, term)
                    handoff.judge_term(checks, term, record)
                    capacity.judge_term(checks, term, record, refused, self._blows, end)
                    self._handoffs[job] += blows.handoffs(term, record, deaths)
                    for machine, since, until in term.service():
                        self._used[machine].append((since, until))
                for ended in ends[job]:
                    handoff.judge_dismissal(checks, ended, record)
                saving.judge_record(checks, job, record, job in damaged, requests.count_resumes(job, record, resumes))
                saving.judge_terms(checks, job, record, terms, job in damaged)
                requests.judge_job(checks, job, record, terms, granted.get(job, set()))
                requests.judge_seats(checks, job, record, [file.head for file in files[job]], starts[job])
                answers.judge_job(checks, job, record, terms, results[job], expected.get(job, {}))

    def _read(self, role: str) -> list[tuple[Event, list[Event]]]:
        return [(file.head, self._archive.read(file)) for file in self._archive.by_role[role]]

    def _read_terms(self, job: str, files: list[File]) -> dict[int, Term]:
        terms = {number: Term(job, number) for number in sorted({file.head["term"] for file in files})}
        for file in files:
            head, events = file.head, self._archive.read(file)
            if head["role"] == "worker":
                self._cores.read(head, events)
                terms[head["term"]].workers[head["seat"]] = Worker(head, events)
            else:
                terms[head["term"]].coordinators[head["seat"]] = head, events
        return terms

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
