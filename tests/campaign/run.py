"""Runs one campaign: starts the clients and the faults, waits, heals, and makes the checks that need the whole run."""

import contextlib
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from ebbtide.base.history import History
from ebbtide.client import Client
from ebbtide.client.access import read_access
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, attach, up
from ebbtide.cluster.services import SETTINGS
from ebbtide.control.settings import StoredSettings, Tuning
from ebbtide.fabric.library import library_folder
from ebbtide.lab.audit import Verdict
from ebbtide.store.backends import open_blobs
from ebbtide.store.marks import holds
from tests.campaign.clients import Clients, draw_plan
from tests.campaign.injector import SLOTS, Injector
from tests.campaign.large_state import MigrationStorm, draw_large_plan, up_on_several_addresses
from tests.campaign.leaks import LeakWatch
from tests.campaign.programs import with_programs
from tests.campaign.saved_work import SavedWorkClients, with_ported_jobs
from tests.campaign.sharing import AIMED_AT_SHARING, CoreStorm, SharingClients, sharing_counts, with_sharing_jobs
from tests.campaign.storm import AIMED_AT_RANKS, ON_CONTROLLERS, Storm

GAP_S = 0.3
TRACEBACK = b"Traceback (most recent call last):\n"  # a job's own is logged too, but quoted, on one line
QUIET_S = 240.0  # the campaign fails if no fault finds a victim for this long
IN_HANDOFF_TOO = {
    "a coordinator": ("kill_coordinator", "pause_coordinator"),
    "a machine": ("kill_machine", "pause_machine", "isolate_machine"),
    "a controller": ON_CONTROLLERS,
}


def start(directory: Path, seed: int, replicated: bool = True, *, large: bool = False) -> Cluster:
    """At five times real speed a checkpoint is taken every 2 s. Failures are detected in real time all the same."""
    library_folder()  # a wheel brings it; compiled in a job's start, it would make that job late
    config = ClusterConfig(
        directory=str(directory / "cluster"),
        history=str(directory / "history"),
        replicated=replicated,
        speed=5.0,
        tuning=Tuning(save_share=0.04),
        cloud=CloudConfig(slots_per_machine=SLOTS, quota=32, boot_s=(1.0, 10.0), seed=seed),
    )
    return up_on_several_addresses(config) if large else up(config)


def campaign(
    cluster: Cluster,
    seed: int,
    faults: int,
    *,
    jobs: int,
    iterations: int = 200,
    blackout_every: int = 200,
    gap_s: float = GAP_S,
    large: bool = False,
    sharing: bool = False,
    outages_s: Sequence[float] = (),
    tried: Counter[str] | None = None,
    say: Callable[[str], None] = print,
) -> list[str]:
    """Returns the problems found. Given `tried`, the clients also use saved work, and count each action in it."""
    with contextlib.closing(History("injector", cluster.history, seed=seed)) as history, cluster.client() as client:
        draw_next, storm_class = (draw_large_plan, MigrationStorm) if large else (draw_plan, Storm)
        injector = Injector(cluster, history)
        clients_class = Clients
        if tried is not None:
            clients_class = SavedWorkClients
            draw_next = with_ported_jobs(draw_next, cluster.history.with_name("inputs"), large=large)
            if sharing:
                clients_class, storm_class, draw_next = SharingClients, CoreStorm, with_sharing_jobs(draw_next)
        load = clients_class(client, history, seed, jobs, iterations, with_programs(draw_next))
        pace = {"blackout_every": blackout_every, "gap_s": gap_s, "outages_s": outages_s}
        storm = storm_class(injector, seed, faults, local=True, keeps_half=tried is not None, **pace)
        with contextlib.closing(LeakWatch(cluster)) as watch:
            problems = _run_under_faults(load, storm, injector, float("inf"), say) + watch.finish()
        if tried is not None:
            tried += load.tried
            tried["adopted"] = len(injector.recorded("controller", "adopted"))
            problems += undeleted_objects(cluster, load.deleted) + unadopted(injector)
        for what, count in sharing_counts(injector).items() if sharing else ():
            say(f"{count:5} {what}")
            problems += [f"no {what}"] * (not count)
        return problems


def run_on_cluster(place: Path, history_in: Path, seed: int, faults: int, jobs: int, seconds: float) -> list[str]:
    """Runs the clients against a cluster that is already up, and returns the problems found."""
    history = History("injector", history_in, seed=seed)
    load = Clients(Client(read_access(place), history=history_in), history, seed, jobs)
    injector = Injector(attach(place), history) if faults else None
    storm = injector and Storm(injector, seed, faults, local=False, blackout_every=0, gap_s=GAP_S)
    return _run_under_faults(load, storm, injector, seconds, print)


def _run_under_faults(
    load: Clients, storm: Storm | None, injector: Injector | None, seconds: float, say: Callable[[str], None]
) -> list[str]:
    began = landed_at = time.monotonic()
    landed = shown = 0
    with contextlib.closing(load):
        try:
            while (left_s := began + seconds - time.monotonic()) > 0:
                if storm and seconds == float("inf"):
                    if storm.wait(10.0):
                        break
                else:
                    time.sleep(min(10.0, left_s))
                now = time.monotonic()
                if injector and injector.injected.total() > landed:
                    landed, landed_at = injector.injected.total(), now
                for problem in load.problems[shown : (shown := len(load.problems))]:
                    say(problem)
                say(f"{now - began:.0f} s: {landed} faults, {len(load.completed)} done, {len(load.problems)} wrong")
                if seconds == float("inf") and now - landed_at > QUIET_S:
                    load.problems.append(f"no fault found a victim for {QUIET_S:g} s")
                    break
        finally:
            if storm:
                storm.heal()
        say("no more faults; the jobs must now end, and the machines go")
        load.finish()
    say(f"{len(load.completed)} jobs checked against undisturbed runs in {time.monotonic() - began:.0f} s")
    return load.problems + (injector.problems if injector else [])


def undeleted_objects(cluster: Cluster, deleted: set[str]) -> list[str]:
    """Once the cluster is at rest, the store must hold nothing of a deleted job."""
    settings = (cluster.services("controller")[0].folder / SETTINGS).read_bytes()
    blobs = open_blobs(msgspec.json.decode(settings, type=StoredSettings).blobs)
    stored = blobs.keys("jobs/")
    left = {job: [key for key in stored if key.startswith(f"jobs/{job}")] for job in deleted}
    return [
        f"the deleted job {job} still lists {len(keys)} objects, and {sum(holds(blobs, key) for key in keys)} "
        f"of them can be read: {keys[:3]}"
        for job, keys in left.items()
        if keys
    ]


def unadopted(injector: Injector) -> list[str]:
    """Finds jobs that lost checkpoints stored during a controller outage. Only the newest may be lost."""
    problems, offers = [], injector.recorded("coordinator", "offer")
    ends = injector.recorded("injector", "healed", victim="controllers")
    for outage, end in zip(injector.recorded("injector", "fault", what="kill_controllers"), ends, strict=True):
        for term in injector.recorded("controller", "term", end["t"]):
            before = (term["job"], term["term"] - 1)
            stored = [
                one for one in offers if (one["job"], one["term"]) == before and outage["t"] < one["t"] < end["t"]
            ]
            restored = term["restore"]["iteration"] if term["restore"] else -1
            if len(stored) > 1 and restored < stored[-2]["iteration"]:
                problems.append(f"job {term['job']} went back to {restored}, but had stored {stored[-2]['iteration']}")
    return problems


def crashes(cluster: Cluster) -> list[str]:
    """Finds processes that died of their own errors. The system recovers from those too, so only the logs show them."""
    logs = [service.log for service in cluster.services() if service.kind not in ("etcd", "garage")]
    found = [path for path in logs if path.exists() and TRACEBACK in path.read_bytes()]
    problems = [f"{path} holds a traceback" for path in found]
    for path in cluster.history.glob("agent-*.jsonl"):
        for event in msgspec.json.Decoder().decode_lines(path.read_bytes()):
            if event["e"] == "seat_ended" and not event["why"].startswith(("dismissed", "killed by SIG", "it stayed")):
                problems.append(f"task {event['seat']} of job {event['job']} ended: {event['why']}")
    return problems


def shortfalls(verdict: Verdict) -> list[str]:
    """Names what the campaign failed to exercise, since a clean run proves nothing about that."""
    untried = [f"the check {check.name} found nothing to examine" for check in verdict.checks if not check.facts]
    faults = verdict.faults
    # Faults aimed at shared cores are counted by `sharing_counts`, and those aimed at ranks by phase.
    others = faults.struck - sum(faults.by_kind.get(what, (0, 0))[0] for what in AIMED_AT_SHARING + AIMED_AT_RANKS)
    for victim, kinds in IN_HANDOFF_TOO.items():  # or the faults that are added on workers could stand in for these
        inside = sum(faults.by_kind.get(what, (0, 0))[1] for what in kinds)
        untried += [f"no fault struck {victim} in mid-handoff"] * (not inside)
    return untried + [f"only {faults.in_handoff} faults struck in mid-handoff"] * (2 * faults.in_handoff < others)
