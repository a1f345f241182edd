"""Prints where the time went in a run of `separate`, as Markdown tables.

    python -m benchmarks.controller_scale.time_table RESULTS HISTORY

The limit counts the cloud's shortest boot and each job's stated sleeps, and nothing else. Hosts' shares are of their
cores' time, for as long as 90% of a phase's jobs or machines took. A host that serves several jobs counts for each.

HISTORY is the cluster's history folder. The workers' files are not needed. Those of `counters` say what the hosts did;
copy the store hosts' into it too.
"""

import json
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from benchmarks import yardstick
from benchmarks.common import make_parser
from benchmarks.controller_scale.host_use import STATES, Host, Use
from ebbtide.lab.audit.reading import Event

MOST_NAMED = 3
SERVICES = {"The controllers' host": "ebbtide.control", "Garage's hosts": "garage", "SeaweedFS's hosts": "weed"}
KINDS = ("programs", True), ("Python jobs", False)


@dataclass
class Span:
    """One job's or machine's passage through a phase, in Unix times."""

    name: str
    since: float
    until: float
    machines: Sequence[str]
    facts: dict[str, float] = field(default_factory=dict)  # which may explain why it was among the last

    @property
    def took_s(self) -> float:
        return self.until - self.since


class Run:
    """The results and the history of one run."""

    def __init__(self, results: Path, history: Path) -> None:
        self.workload = json.loads((results / "workload.json").read_text())
        self.stated_s = {
            job["name"]: yardstick.reference(job, self.workload["seed"]).fixed_s for job in self.workload["jobs"]
        }
        explained = json.loads((results / "jobs.json").read_text())
        self.jobs = {one["job"]["id"]: one["job"] for one in explained if one["job"]["state"] == "completed"}
        self.programs = {
            job["name"]
            for job in json.loads((results / "report.json").read_text())["jobs"]
            if job["details"]["program"]
        }
        self._events: defaultdict[tuple[str, str], list[Event]] = defaultdict(list)
        self.hosts: dict[str, Host] = {}
        for path in history.glob("*.jsonl"):
            role = path.name.partition("-")[0]
            if role != "worker" and (lines := path.read_bytes().rpartition(b"\n")[0]):
                self._add(role, *msgspec.json.Decoder().decode_lines(lines))
        self.origin = max(head["origin"] for head in self._events["injector", "open"])
        self.homes = {event["machine"]: event["host"] for event in self.events("cloud", "up")}

    def _add(self, role: str, head: Event, *events: Event) -> None:
        if role == "counters" and events:
            self.hosts[head["host"]] = Host(list(events))
        else:
            who = {key: head[key] for key in ("job", "machine") if key in head}
            for event in head, *events:
                self._events[role, event["e"]].append(who | event)

    def events(self, role: str, kind: str) -> list[Event]:
        """In order of time. Each also has the job and the machine of the process that wrote it."""
        return sorted((one for one in self._events[role, kind] if one["t"] >= self.origin), key=lambda one: one["t"])

    def by(self, key: str, role: str, kind: str) -> defaultdict[str, list[Event]]:
        found = defaultdict(list)
        for event in self.events(role, kind):
            found[event[key]].append(event)
        return found

    def use(self, spans: Iterable[Span], longest_s: float = np.inf) -> Use:
        return Use(
            (host, span.since, span.since + min(span.took_s, longest_s))
            for span in spans
            for machine in span.machines
            if (host := self.hosts.get(self.homes.get(machine, "")))
        )


def job_phases(run: Run) -> dict[str, list[Span]]:
    assigned, saved = run.by("job", "controller", "assignment"), run.by("job", "controller", "saved")
    ended, holds = run.by("job", "controller", "ended"), run.by("job", "coordinator", "resumed")
    phases = defaultdict(list)
    for id, job in run.jobs.items():
        name, first, last = job["name"], assigned[id][0], assigned[id][-1]
        size = {"workers": job["limits"]["workers"], "share in Python": name not in run.programs}
        running = {
            "stated s": run.stated_s[name],
            "held s": sum(hold["held_s"] for hold in holds[id]),
            "resizes": job["resizes"],
            "rollbacks": job["rollbacks"],
        }
        for phase, since, until, assignment, facts in (
            ("A job waits for machines", job["submitted_at"], first["t"], first, {}),
            ("A job starts", first["t"], job["started_at"], first, {}),
            ("A job's first save", job["started_at"], (saved[id] or ended[id])[0]["t"], first, {}),
            ("A job iterates", job["started_at"], job["finished_at"], first, running),
            ("A job's final save", job["finished_at"], ended[id][-1]["t"], last, {}),
        ):
            phases[phase].append(Span(name, since, until, sorted(set(assignment["workers"].values())), size | facts))
    return phases


def machine_phases(run: Run) -> dict[str, list[Span]]:
    requested, ended = run.by("machine", "cloud", "requested"), run.by("machine", "cloud", "ended")
    tasks, agents = run.by("machine", "agent", "seat_ended"), run.by("machine", "agent", "open")
    follows, assigned = run.by("machine", "agent", "follows"), run.by("job", "controller", "assignment")
    started, phases = run.by("machine", "agent", "seat_started"), defaultdict(list)

    def add(phase: str, machine: str, since: float, until: float, **facts: float) -> None:
        phases[phase].append(Span(machine, since, until, [machine], {k.replace("_", " "): facts[k] for k in facts}))

    for up in run.events("cloud", "up"):
        machine = up["machine"]
        since = requested[machine][0]["t"]
        add("A machine boots", machine, since, up["t"], until_its_agent_ran_s=(agents[machine] or [up])[0]["t"] - since)
    notices = {notice["machine"]: notice["t"] for notice in run.events("agent", "preempted")}
    for machine, since in notices.items():
        until = {(task["job"], task["seat"]): task["t"] for task in tasks[machine]}
        cut_off = ended[machine][0]["t"] if ended[machine] else since
        ends = [(task["job"], until.get((task["job"], task["seat"]), cut_off)) for task in started[machine]]
        if leaving := [(job, at) for job, at in ends if at > since]:
            jobs = {job for job, _ in leaving}
            placed = max(next((one["t"] for one in assigned[job] if one["t"] > since), since) for job in jobs)
            facts = {"tasks": len(leaving), "jobs": len(jobs), "until_its_jobs_were_placed_s": placed - since}
            add("A machine is emptied, after notice", machine, since, max(at for _, at in leaving), **facts)
    for kill in (fault for fault in run.events("injector", "fault") if fault["what"] == "kill_controller"):
        for machine, notes in follows.items():
            if notes[0]["t"] < kill["t"] and (later := [note["t"] for note in notes if note["t"] > kill["t"]]):
                leads = next(note["t"] for note in run.events("controller", "leading") if note["t"] > kill["t"])
                add("A machine has a new leader", machine, kill["t"], later[0], until_one_led_s=leads - kill["t"])
    for end in run.events("cloud", "ended"):
        if tasks[machine := end["machine"]] and machine not in notices:
            since = tasks[machine][-1]["t"]
            paid_s = -(since - requested[machine][0]["t"]) % 60
            add("A machine is released, once empty", machine, since, end["t"], already_paid_for_s=paid_s)
    return phases


def requests(run: Run) -> dict[str, list[float]]:
    sent = {event["key"]: event["t"] for event in reversed(run.events("client", "request"))}
    holds = {(hold["job"], hold["iteration"]): hold for hold in run.events("coordinator", "hold")}
    found = defaultdict(list)
    for reply in run.events("client", "reply"):
        if reply["path"] == "/v1/jobs":
            found["`submit`, once the job is packed"].append(reply["t"] - sent[reply["key"]])
    found["`status`"] = [call["t"] - call["asked"] for call in run.events("client", "status")]
    for end in run.events("coordinator", "resumed"):
        if hold := holds.get((end["job"], end["iteration"])):
            found[f"Ranks stand still for a {hold['purpose']}"].append(end["held_s"])
    for save in run.events("controller", "saved"):
        if hold := holds.get((save["job"], save["iteration"])):
            found["A checkpoint, from its boundary until it is recorded"].append(save["t"] - hold["t"])
    found["A fast copy"] = [copy["took_s"] for copy in run.events("coordinator", "copy_made")]
    found["A resize's whole pause"] = [change["pause_s"] for change in run.events("coordinator", "change")]
    return {name: values for name, values in found.items() if values}


def against_the_limit(run: Run) -> Iterator[list[str]]:
    yield ["", "measured", "the limit", "over the limit"]
    boot_s, stated_s = run.workload["cloud"]["boot_s"][0], run.stated_s
    least_s = max(job["submit_s"] + boot_s + stated_s[job["name"]] for job in run.workload["jobs"])
    took_s = run.events("controller", "ended")[-1]["t"] - run.origin
    yield ["The last job has ended, s", f"{took_s:.0f}", f"{least_s:.0f}", f"{took_s / least_s:.2f}"]
    for kind, is_program in KINDS:
        if jobs := [job for job in run.jobs.values() if (job["name"] in run.programs) == is_program]:
            times, limits = np.array([(job["time_s"], stated_s[job["name"]]) for job in jobs]).T
            name = f"{len(jobs)} {kind}, from first workers to result, s: half, 90%, all"
            yield [name, _marks(times, 0), _marks(limits, 0), _marks(times / limits, 3)]


def job_shares(run: Run, phases: dict[str, list[Span]]) -> Iterator[list[str]]:
    """What the hosts' idle time was spent waiting for, as the coordinators measured it."""
    yield ["a job's mean time, s", "starting", "its stated sleeps", "held still", "other overhead", "the final save"]
    for kind, is_program in KINDS:
        starts, runs, ends = (
            [span for span in phases[phase] if (span.name in run.programs) == is_program]
            for phase in ("A job starts", "A job iterates", "A job's final save")
        )
        if runs:
            start_s, run_s, end_s = (np.mean([span.took_s for span in spans]) for spans in (starts, runs, ends))
            stated_s, held_s = (np.mean([span.facts[fact] for span in runs]) for fact in ("stated s", "held s"))
            yield [kind, *(f"{part:.1f}" for part in (start_s, stated_s, held_s, run_s - stated_s - held_s, end_s))]


def finishing_times(run: Run, phases: dict[str, list[Span]]) -> Iterator[list[str]]:
    yield ["phase", "count", "took, s: half, 90%, all", "had finished at the run's second"]
    for phase, spans in phases.items():
        ends = [span.until - run.origin for span in spans]
        yield [phase, str(len(spans)), _marks([span.took_s for span in spans], 1), _marks(ends, 0)]


def host_shares(run: Run, phases: dict[str, list[Span]]) -> Iterator[list[str]]:
    uses = {phase: run.use(spans, _ninetieth(spans)) for phase, spans in phases.items()}
    end, others = run.events("controller", "ended")[-1]["t"], set(run.hosts) - set(run.homes.values())
    for name, process in SERVICES.items():
        spans = [(run.hosts[host], run.origin, end) for host in others]
        uses[f"{name}, throughout"] = Use(span for span in spans if Use([span]).share(f"used by {process}"))
    yield ["phase", *STATES, "a process queued for a core", "sent; disk, MB/s a host", "the largest users"]
    for phase, use in uses.items():
        if use:
            rates = f"{use.per_second('sent_bytes') / 1e6:.2f}; {use.per_second('disk_bytes') / 1e6:.2f}"
            shares = [*map(use.share, STATES), use.per_second("queued")]
            yield [phase, *(f"{share:.1%}" for share in shares), rates, use.users(4)]


def last_ones(run: Run, phases: dict[str, list[Span]]) -> Iterator[list[str]]:
    yield ["phase", "the slowest tenth, against the others (means)", "the very last, s"]
    for phase, spans in phases.items():
        spans, count = sorted(spans, key=lambda span: -span.took_s), -(-len(spans) // 10)
        if len(spans) > 1:
            groups = spans[:count], spans[count:]
            pairs = {fact: [np.mean([span.facts[fact] for span in one]) for one in groups] for fact in spans[0].facts}
            uses = [run.use(group) for group in groups]
            pairs |= {f"hosts {state}": [use.share(state) for use in uses] for state in ("computing", "stolen")}
            text = "; ".join(f"{fact} {last:.3g} / {rest:.3g}" for fact, (last, rest) in pairs.items() if last or rest)
            yield [phase, text, ", ".join(f"{span.name} {span.took_s:.1f}" for span in spans[:MOST_NAMED])]


def request_times(run: Run) -> Iterator[list[str]]:
    yield ["request", "count", "s: median, p99, worst"]
    for name, seconds in requests(run).items():
        yield [name, str(len(seconds)), _marks(seconds, 3, (50, 99, 100))]


def _ninetieth(spans: list[Span]) -> float:
    return float(np.percentile([span.took_s for span in spans], 90, method="inverted_cdf"))


def _marks(values: Sequence[float], digits: int, percents: Sequence[int] = (50, 90, 100)) -> str:
    return ", ".join(f"{mark:.{digits}f}" for mark in np.percentile(values, percents, method="inverted_cdf"))


def tables(run: Run) -> Iterator[str]:
    phases = machine_phases(run) | job_phases(run)
    phases = dict(sorted(phases.items(), key=lambda item: np.median([span.until for span in item[1]])))
    by_phase = [table(run, phases) for table in (finishing_times, host_shares, job_shares, last_ones)]
    for head, *rows in against_the_limit(run), *by_phase, request_times(run):
        yield "".join(f"| {' | '.join(row)} |\n" for row in (head, ["---"] * len(head), *rows))


if __name__ == "__main__":
    parser = make_parser("controller_scale.time_table", __doc__)
    parser.add_argument("results", type=Path, help="the `--directory` of `separate`")
    parser.add_argument("history", type=Path)
    given = parser.parse_args()
    print(*tables(Run(given.results, given.history)), sep="\n")
