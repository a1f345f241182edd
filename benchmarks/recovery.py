"""How long recovery takes, at real speed, read from the recorded history: `python -m benchmarks.recovery [PART...]`.

    kill     from a SIGKILL until the next attempt has finished an iteration
    silence  the same, from a machine being cut off or frozen, with a spare machine at hand
    standby  from the leader's death or pause until another leads, and the longest iteration meanwhile
    leak     from the leader's death until its successor has ended a stray machine, or adopted one whose reply was lost
    alone    from the death of the only controller until each kind of machine is no longer billed
    stalled  with no controller, from a job's last finished iteration until its machines are no longer billed

Jobs have small state and iterations of about 30 ms, which are sleep. Boots are short unless they are being measured.
"""

import contextlib
import functools
import os
import random
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from msgspec import structs

from benchmarks import common
from benchmarks.common import add_parts, make_parser, temporary_cluster
from ebbtide.base.cluster_files import AUTHORITY
from ebbtide.base.history import History
from ebbtide.cloud.simulated import messages as m
from ebbtide.cluster import CloudConfig
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.transport.authority import Authority
from tests.campaign.clients import churn
from tests.campaign.injector import Injector

Figures = Iterator[tuple[str, float]]


until = functools.partial(common.until, "the cluster", every_s=0.05)


class Rig:
    """A cluster, with the means to inject a fault and to time what follows from its history."""

    def __init__(self, cluster) -> None:
        self.cluster, self.client = cluster, cluster.client()
        self.injector = Injector(cluster, History("injector", cluster.history))

    def submit(self, workers: int, iterations: int = 10**9) -> str:
        plan = churn(iterations, workers)
        plan.params["blocks"] = max(12, 3 * workers)
        job = plan.submit(self.client, 0.01)
        until(lambda: self.client.job(job).saved)
        return job

    def member(self, job: str, role: str):
        time.sleep(random.uniform(1.0, 2.0))  # so that faults fall evenly between heartbeats
        until(lambda: self.client.job(job).phase == "running")
        return random.choice([task for task in self.client.seats(job) if (task.role, task.state) == (role, "member")])

    def first(self, role: str, kind: str, since: float, /, **facts: object) -> float:
        """Seconds from `since` to the first such line."""
        return until(lambda: self.injector.recorded(role, kind, since, **facts))[0]["t"] - since

    def outage(self, fault: str, job: str, role: str) -> float:
        task, attempt, at = self.member(job, role), self.client.job(job).term, time.time()
        assert self.injector.task(fault, job, task, for_s=60.0)
        time.sleep(1.0)  # looking would compete with the recovery
        return self.first("coordinator", "iteration", at, term=attempt + 1)

    def spare(self, count: int) -> None:
        self.client.set_pool(spare_machines=count)
        until(lambda: sum(view.state == "up" and not view.jobs for view in self.client.machines()) >= count)

    def boots(self, seconds: float) -> None:
        terms = m.Terms((seconds, seconds), [(0, self.cluster.config.cloud.quota)], 0)
        self.injector.cloud(lambda cloud: cloud.set_terms(terms))

    def replace_leader(self, fault: str) -> tuple[float, float]:
        """When it was struck, and how long its successor took. It is then brought back as a standby."""
        leader, at = self.cluster.leader(), time.time()
        leader.kill() if fault == "killed" else leader.pause()
        took_s = self.first("controller", "leading", at)
        time.sleep(3.0)
        leader.resume()
        leader.start()
        return at, took_s


@contextlib.contextmanager
def started(replicated: bool = True, **cloud: object) -> Iterator[Rig]:
    config = structs.replace(CloudConfig(boot_s=(0.2, 0.5)), **cloud)
    with temporary_cluster(history=True, replicated=replicated, cloud=config) as cluster:
        yield Rig(cluster)


def kill(trials: int) -> Figures:
    for replicated, workers in ((False, 16), (True, 16), (True, 120)):
        with started(replicated) as rig:
            job, stores = rig.submit(workers), "replicated" if replicated else "embedded"
            for role in ["worker"] * 3 * trials + ["coordinator"] * trials * (replicated and workers == 16):
                yield f"a {role} is killed: {workers} workers, {stores}", rig.outage(f"kill_{role}", job, role)


def silence(trials: int) -> Figures:
    with started(slots_per_machine=8) as rig:
        job = rig.submit(16)
        for fault, told in [("isolate_machine", "cut off"), ("pause_machine", "frozen")] * trials:
            rig.spare(1)
            yield f"a machine is {told}", rig.outage(fault, job, "worker")


def standby(trials: int) -> Figures:
    with started() as rig:
        job = rig.submit(16)
        for fault in ["killed", "paused"] * trials:
            rig.member(job, "worker")
            at, took_s = rig.replace_leader(fault)
            yield f"the leader is {fault}: a standby leads", took_s
            iterations = rig.injector.recorded("coordinator", "iteration", at)
            yield "the longest iteration during a takeover", max(event["wall_s"] for event in iterations)
        yield "rollbacks in all those takeovers (a count)", rig.client.job(job).term - 1


def leak(trials: int) -> Figures:
    with started(boot_s=(90.0, 90.0)) as rig:
        identity = Authority.load(rig.cluster.directory / AUTHORITY).issue("launch-stray")
        for trial in range(trials):
            time.sleep(random.uniform(2.0, 4.0))
            leader, since = rig.cluster.leader(), time.time()
            rig.injector.strike(m.LoseReply())
            rig.client.set_pool(spare_machines=trial + 1)
            rig.first("cloud", "reply_lost", since)
            leader.kill()
            at, token = time.time(), f"stray-{trial}"  # a launch that arrives after its ledger has forgotten it
            (stray,) = rig.injector.cloud(lambda cloud: cloud.launch(token, 1, Bootstrap([], identity, 1.0)))  # noqa: B023
            yield "with a standby: a machine whose reply was lost is adopted", rig.first("controller", "launched", at)
            yield "with a standby: a stray machine is ended", rig.first("cloud", "ended", at, machine=stray.id)
            leader.start()


def alone(trials: int) -> Figures:
    def trial(number: int) -> list[tuple[str, float]]:
        time.sleep(2.3 * number)
        with started(replicated=False, slots_per_machine=2, boot_s=(90.0, 90.0)) as rig:
            rig.boots(0.2)
            job = rig.submit(2)
            coordinator = rig.member(job, "coordinator")
            kinds, spare = {coordinator.machine: "with workers and no coordinator"}, 0
            for kind, boot_s in (("idle", 0.2), ("in a 90 s boot", 90.0), ("that never boots", 90.0)):
                rig.boots(boot_s)
                if kind == "that never boots":
                    rig.injector.strike(m.FailBoot())
                since = time.time()
                rig.client.set_pool(spare_machines=(spare := spare + 1))
                kinds[until(lambda: rig.injector.recorded("cloud", "requested", since))[0]["machine"]] = kind  # noqa: B023
                if kind == "idle":
                    rig.spare(1)
            rig.cluster.leader().kill()
            at = time.time()
            assert rig.injector.task("kill_coordinator", job, coordinator)
            ends = {kind: rig.first("cloud", "ended", at, machine=machine) for machine, kind in kinds.items()}
            return [(f"with no controller: a machine {kind} is ended", took_s) for kind, took_s in ends.items()]

    return in_parallel(trial, trials)


def stalled(trials: int) -> Figures:
    def trial(number: int) -> list[tuple[str, float]]:
        time.sleep(2.3 * number)
        how = ("has computed its last iteration", "has lost a worker", "has a frozen machine")[number % 3]
        with started(replicated=False, slots_per_machine=2) as rig:
            job = rig.submit(4, 600 if "last" in how else 10**9)
            home = rig.member(job, "coordinator").machine
            other = next(task for task in rig.client.seats(job) if task.machine != home)
            rig.cluster.leader().kill()
            if "last" not in how:
                assert rig.injector.task("kill_worker" if "worker" in how else "pause_machine", job, other, 3600.0)
            machines = [home] if "frozen" in how else [home, other.machine]
            try:
                ended_at = max(rig.first("cloud", "ended", 0.0, machine=machine) for machine in machines)
            except TimeoutError:
                ended_at = float("inf")
            took_s = ended_at - rig.injector.recorded("coordinator", "iteration")[-1]["t"]
            return [(f"with no controller: a job that {how} is off the bill", took_s)]

    return in_parallel(trial, 3 * max(1, trials // 3))


def in_parallel(trial: Callable[[int], list[tuple[str, float]]], trials: int) -> Figures:
    """Runs the trials at once, each on a cluster of its own, since they mostly wait."""
    with ThreadPoolExecutor(trials) as threads:
        for figures in threads.map(trial, range(trials)):
            yield from figures


PARTS = {part.__name__: part for part in (kill, silence, standby, leak, alone, stalled)}


def main() -> None:
    parser = make_parser("recovery", __doc__)
    add_parts(parser, PARTS)
    parser.add_argument("--trials", type=int, default=10, help="of each kind; three times as many of killed workers")
    given = parser.parse_args()
    for name in given.parts:
        figures, load = defaultdict(list), []
        for what, seconds in PARTS[name](given.trials):
            figures[what].append(seconds)
            load.append(os.getloadavg()[0])
        for what, all_s in figures.items():
            print(f"{what:72} median {statistics.median(all_s):7.3f} s, worst {max(all_s):7.3f} s of {len(all_s)}")
        print(f"  (load average {min(load):.0f} to {max(load):.0f}, on {os.cpu_count()} cores)", flush=True)


if __name__ == "__main__":
    main()
