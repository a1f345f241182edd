"""A live fault campaign: real jobs under load, faults of every kind, then every answer checked and the audit.

    python -m benchmarks.faults DIR                           on a replicated cluster of its own, kept in DIR
    python -m benchmarks.faults DIR --large                   the same with large state, across several addresses
    python -m benchmarks.faults DIR --sharing                 the same with jobs that share cores
    python -m benchmarks.faults DIR -C CLUSTER --seconds 600  load and checks alone, on a cluster that is up

With -C, the faults are somebody else's to deal and to heal in time, though `--faults` adds those that the simulated
cloud can deal. Copy every host's history into DIR/history afterwards, and run `ebbtide audit` on it.

The seed fixes the jobs and each lane's draws. Timing is real, so two runs of one seed still differ.
"""

import argparse
import contextlib
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from benchmarks.faults_blows import SLOTS, Injector, Storm
from benchmarks.faults_large import StormOnParcels, draw_large_order, moments_struck, up_on_several_addresses
from benchmarks.faults_leaks import LeakWatch
from benchmarks.faults_load import Load, draw_order
from benchmarks.faults_owners import STORIES, Owners, with_ported_jobs
from benchmarks.faults_sharing import (
    AIMED_AT_SHARING,
    SHARING_STORIES,
    Sharers,
    StormOnCores,
    sharing_counts,
    with_lenders,
)
from ebbtide.audit import Verdict, audit
from ebbtide.client import Client
from ebbtide.client.access import read_access
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, attach, up
from ebbtide.cluster.services import SETTINGS
from ebbtide.control.settings import StoredSettings
from ebbtide.history import History
from ebbtide.store.blobs import open_blobs

GAP_S = 0.3
TRACEBACK = b"Traceback (most recent call last):\n"  # a job's own is logged too, but quoted, on one line
OUTAGES_S = (20.0, 45.0)
QUIET_S = 240.0  # with no fault landing for this long, the cluster has stopped giving anything to aim at


def start(directory: Path, seed: int, replicated: bool = True, *, large: bool = False) -> Cluster:
    """At five times real speed a checkpoint is taken every 2 s. Failures are detected in real time all the same."""
    config = ClusterConfig(
        directory=str(directory / "cluster"),
        history=str(directory / "history"),
        replicated=replicated,
        speed=5.0,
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
    """Returns whatever was found wrong. Given `tried`, the clients act as `Owners` too, and count what they judge."""
    with contextlib.closing(History("injector", cluster.history, seed=seed)) as history, cluster.client() as client:
        orders, weather = (draw_large_order, StormOnParcels) if large else (draw_order, Storm)
        injector = Injector(cluster, history)
        if tried is None:
            load = Load(client, history, seed, jobs, iterations, orders)
        else:
            orders = with_ported_jobs(orders, cluster.history.with_name("inputs"), large=large)
            if sharing:
                load, weather = (
                    Sharers(injector, client, history, seed, jobs, iterations, with_lenders(orders)),
                    StormOnCores,
                )
            else:
                load = Owners(client, history, seed, jobs, iterations, orders)
        storm = weather(
            injector, seed, faults, local=True, blackout_every=blackout_every, gap_s=gap_s, outages_s=outages_s
        )
        with contextlib.closing(LeakWatch(cluster)) as watch:
            troubles = _weather(load, storm, injector, float("inf"), say) + watch.finish()
        if tried is not None:
            tried += load.tried
            tried["adopted"] = len(injector.recorded("controller", "adopted"))
            troubles += unerased(cluster, load.deleted) + unadopted(injector)
        for what, count in sharing_counts(injector).items() if sharing else ():
            say(f"{count:5} {what}")
            troubles += [f"no {what}"] * (not count)
        return troubles


def load_alone(place: Path, history_in: Path, seed: int, faults: int, jobs: int, seconds: float) -> list[str]:
    history = History("injector", history_in, seed=seed)
    load = Load(Client(read_access(place), history=history_in), history, seed, jobs)
    injector = Injector(attach(place), history) if faults else None
    storm = injector and Storm(injector, seed, faults, local=False, blackout_every=0, gap_s=GAP_S)
    return _weather(load, storm, injector, seconds, print)


def _weather(
    load: Load, storm: Storm | None, injector: Injector | None, seconds: float, say: Callable[[str], None]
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
                if injector and injector.dealt.total() > landed:
                    landed, landed_at = injector.dealt.total(), now
                for trouble in load.troubles[shown : (shown := len(load.troubles))]:
                    say(trouble)
                say(f"{now - began:.0f} s: {landed} faults, {len(load.completed)} done, {len(load.troubles)} wrong")
                if seconds == float("inf") and now - landed_at > QUIET_S:
                    load.troubles.append(f"no fault found a victim for {QUIET_S:g} s")
                    break
        finally:
            if storm:
                storm.heal()
        say("no more faults; the jobs must now end, and the machines go")
        load.finish()
    say(f"{len(load.completed)} jobs checked against one process in {time.monotonic() - began:.0f} s")
    return load.troubles


def unerased(cluster: Cluster, deleted: set[str]) -> list[str]:
    """Once the cluster is at rest, the store must hold nothing of a deleted job."""
    settings = (cluster.services("controller")[0].folder / SETTINGS).read_bytes()
    blobs = open_blobs(msgspec.json.decode(settings, type=StoredSettings).blobs)
    left = {job: blobs.keys(f"jobs/{job}/") for job in deleted}
    return [f"the deleted job {job} still stores {len(keys)} objects: {keys[:3]}" for job, keys in left.items() if keys]


def unadopted(injector: Injector) -> list[str]:
    """A job must go on from what it stored while no controller ran. Only its last checkpoint may be unannounced."""
    troubles, offers = [], injector.recorded("coordinator", "offer")
    ends = injector.recorded("injector", "healed", victim="controllers")
    for outage, end in zip(injector.recorded("injector", "fault", what="kill_controllers"), ends, strict=True):
        for term in injector.recorded("controller", "term", end["t"]):
            before = (term["job"], term["term"] - 1)
            stored = [
                one for one in offers if (one["job"], one["term"]) == before and outage["t"] < one["t"] < end["t"]
            ]
            restored = term["restore"]["iteration"] if term["restore"] else -1
            if len(stored) > 1 and restored < stored[-2]["iteration"]:
                troubles.append(f"job {term['job']} went back to {restored}, but had stored {stored[-2]['iteration']}")
    return troubles


def crashes(cluster: Cluster) -> list[str]:
    """A process of ours that dies of its own error is healed like any other, so only its log tells."""
    logs = [service.log for service in cluster.services() if service.kind not in ("etcd", "garage")]
    found = [path for path in logs if path.exists() and TRACEBACK in path.read_bytes()]
    troubles = [f"{path} holds a traceback" for path in found]
    for path in cluster.history.glob("agent-*.jsonl"):
        for event in msgspec.json.Decoder().decode_lines(path.read_bytes()):
            if event["e"] == "seat_ended" and not event["why"].startswith(("dismissed", "killed by SIG", "it stayed")):
                troubles.append(f"seat {event['seat']} of job {event['job']} ended: {event['why']}")
    return troubles


def shortfalls(verdict: Verdict) -> list[str]:
    """A campaign that did not try the system proves nothing."""
    untried = [f"the check {check.name} found nothing to examine" for check in verdict.checks if not check.facts]
    faults = verdict.faults
    # Blows aimed at the core scheduler or a claim are counted by `sharing_counts`.
    others = faults.struck - sum(faults.by_kind.get(what, (0, 0))[0] for what in AIMED_AT_SHARING)
    return untried + [f"only {faults.in_handoff} faults struck in mid-handoff"] * (2 * faults.in_handoff < others)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="for the history, the logs and the verdict")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, help="how many to deal [1000; with -C, 0]")
    parser.add_argument("--jobs", type=int, default=10, help="at a time, of 2 to 8 workers each [10]")
    parser.add_argument("--gap", type=float, default=GAP_S, help="mean seconds between a lane's blows to seats [0.3]")
    parser.add_argument("--large", action="store_true", help="jobs of 25 to 70 MB, on hosts with their own addresses")
    parser.add_argument("--sharing", action="store_true", help="jobs that share cores, and blows at the core scheduler")
    parser.add_argument(
        "--outages", type=float, nargs="*", default=OUTAGES_S, metavar="S", help="spells with no controller [20 45]"
    )
    parser.add_argument("-C", "--cluster", type=Path, help="its directory; without --faults, its client.json will do")
    parser.add_argument("--seconds", type=float, default=300.0, help="with -C, for how long to submit and scale [300]")
    given = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    directory = given.directory.absolute()
    if given.cluster and (given.large or given.sharing):
        parser.error("--large and --sharing need the campaign's own cluster, so they do not go with -C")
    elif given.large and given.sharing:
        parser.error("give --large or --sharing, not both")
    elif given.cluster:
        faults = given.faults or 0
        troubles = load_alone(given.cluster, directory / "history", given.seed, faults, given.jobs, given.seconds)
    elif directory.exists() and any(directory.iterdir()):
        parser.error(f"{directory} is not empty")
    else:
        faults, tried = given.faults or 1000, Counter()
        options = {"jobs": given.jobs, "gap_s": given.gap, "large": given.large, "outages_s": given.outages}
        with start(directory, given.seed, large=given.large) as cluster:
            troubles = campaign(cluster, given.seed, faults, tried=tried, sharing=given.sharing, **options)
        verdict = audit(cluster.history)
        (directory / "verdict.json").write_bytes(msgspec.json.encode(verdict))
        for what, (struck, inside) in sorted(verdict.faults.by_kind.items()):
            print(f"{what:18} {struck:5} struck, {inside:5} in mid-handoff")
        faults = verdict.faults
        print(
            f"{faults.struck} faults, {faults.in_handoff} in mid-handoff, {faults.in_switch} of those after the naming"
        )
        print(
            f"{sum(check.facts for check in verdict.checks):,} facts; the longest leak was {verdict.longest_leak_s} s"
        )
        troubles += verdict.complaints + crashes(cluster) + shortfalls(verdict)
        print(f"{(adopted := tried.pop('adopted', 0)):5} checkpoints were adopted")
        for story, times in tried.most_common():
            print(f"{times:5} times a client {story}")
        troubles += [f"no client {story}" for story in STORIES + SHARING_STORIES * given.sharing if not tried[story]]
        troubles += ["no checkpoint was adopted"] * (bool(given.outages) and not adopted)
        for moment, struck in moments_struck(cluster.history).items() if given.large else ():
            print(f"{struck:5} struck while {moment}")
            troubles += [f"no fault struck while {moment}"] * (not struck)
    print("\n".join(troubles) or "Nothing was wrong.")
    sys.exit(bool(troubles))


if __name__ == "__main__":
    main()
