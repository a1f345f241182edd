"""The leader and a twentieth of the machines die at once, while every job is growing.

The cluster is that of `stampede`. 400 jobs run on 40 whole cores each, and all 1,000 machines are up. Then every job
asks for 120 workers. With `--share`, jobs of fixed size 120 are left to their policy instead. They all begin to
share at once, and use 40 cores each. Later their work rises to 114 cores, all at once.

The kill comes when three quarters of the cores are taken. Machines die silently: no coordinator notices that its
workers are gone. A stand-in iterates as soon as it is told to, so a real job adds the time to start and restore. It
prints a line for each phase, and exits with 1 if a job rolled back needlessly or the controller met an error.
"""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.common import percentiles, until
from benchmarks.controller_scale.hosts import Observations, stand_in_cluster
from benchmarks.controller_scale.rig import (
    BOOT_S,
    MOST,
    SLOTS,
    USUAL,
    Figures,
    ask_cloud,
    child_process,
    leader_figures,
    parse_metrics,
    run_watcher,
    slowest_pass_ms,
)
from ebbtide.cloud.simulated import messages as m
from ebbtide.cluster import Cluster
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api

LIGHT_CORES, HEAVY_CORES = 40.0, 114.0
STEADY_S = 20.0
SPREADING_S = 60.0  # after which jobs that share are moved over more machines
SETTLE_S = 30.0  # by then a new leader has declared dead every machine that it is going to


class Peak:
    """One run. Each phase adds its figures to `phases`."""

    def __init__(self, cluster: Cluster, observed: Callable[..., Observations], jobs: int, share: bool) -> None:
        self.phases: dict[str, Figures] = {}
        self.broken: list[str] = []
        self._cluster, self._client, self._observed, self._share = cluster, cluster.client(), observed, share
        self._count, self._machines = jobs, jobs * MOST // cluster.config.cloud.slots_per_machine
        self._slots = self._machines * cluster.config.cloud.slots_per_machine

    def run(self, kill: bool) -> None:
        self._start()
        with (
            child_process(run_watcher, self._cluster.directory, self._jobs) as self._calls,
            ThreadPoolExecutor(self._count) as self._threads,
        ):
            if self._share:
                with self._measuring("share"):
                    self._observed({"calibrating": False})
                    until("every job to share", lambda: self._metrics()["ebbtide_jobs_sharing"] == self._count)
                    time.sleep(SPREADING_S)
                with self._measuring("steady"):
                    time.sleep(STEADY_S)
                with self._measuring("surge"):
                    self._observed({"cores": HEAVY_CORES})
                    self._await_peak()
            elif kill:
                self._grow()
                self._await_peak()
            else:
                self._resize_all("grow", self._grow)
            self.phases["before"] = {"slowest_pass_ms": slowest_pass_ms(self._cluster.directory.parent)}
            if kill:
                self._kill_leader_and_machines()
            with self._measuring("after"):
                time.sleep(STEADY_S)

    def _start(self) -> None:
        """With quick boots, since nothing is measured yet."""
        client, room = self._client, [(0.0, 2 * self._machines)]
        limits = Limits(MOST, USUAL, 2 * MOST) if self._share else Limits(USUAL, USUAL, MOST)

        def submit(number: int) -> str:
            job = client.send(api.Submission(JobSpec(f"job-{number}", "job.py:Job", {}, 960, limits, "adaptive"), b"0"))
            if not self._share:
                client.scale(job.id, USUAL)
            return job.id

        self._observed({"cores": LIGHT_CORES, "calibrating": True} if self._share else None)
        ask_cloud(self._cluster, lambda cloud: cloud.set_terms(m.Terms((0.0, 10.0), room, 0)))
        client.set_pool(spare_machines=self._machines)
        until("the machines", lambda: client.fleet().slots == self._slots)
        with ThreadPoolExecutor(16) as threads:
            self._jobs = list(threads.map(submit, range(self._count)))
        until("the jobs", lambda: all(job.workers == limits.workers and job.saved for job in client.fleet().jobs))
        ask_cloud(self._cluster, lambda cloud: cloud.set_terms(m.Terms(BOOT_S, room, 0)))

    def _grow(self) -> None:
        list(self._threads.map(lambda job: self._client.scale(job, MOST), self._jobs))

    def _resize_all(self, name: str, ask: Callable[[], object]) -> None:
        with self._measuring(name) as figures:
            asked_at = time.time()
            ask()
            until("every job's new size", lambda: len(self._observed().resized_at) == self._count)
            figures["granted_s"] = percentiles([at - asked_at for at in self._observed().resized_at.values()], unit=1.0)

    def _await_peak(self) -> None:
        until("the peak", lambda: self._metrics()["ebbtide_slots_used"] >= 0.75 * self._slots)

    def _kill_leader_and_machines(self) -> None:
        client, leader = self._client, self._cluster.leader()
        victims = random.Random(0).sample(client.machines(), math.ceil(self._machines / 20))

        async def kill_all(cloud: Any) -> None:
            assert all(await asyncio.gather(*(cloud.strike(m.KillMachine(victim.id)) for victim in victims)))

        def all_back() -> bool:
            return not any(outage[1] == math.inf for each in self._observed().outages.values() for outage in each)

        killed_at = time.time()
        leader.kill()
        ask_cloud(self._cluster, kill_all)
        self._cluster.leader()
        led_s = time.time() - killed_at
        leader.start()
        with self._measuring("recovery") as figures:
            until("every job to iterate again", all_back)
        time.sleep(max(0.0, killed_at + SETTLE_S - time.time()))
        seen, rollbacks = self._observed(), {job.id: job.rollbacks for job in client.fleet().jobs}
        hit = {job: outages for job, outages in seen.outages.items() if outages and outages[0][0] < killed_at + led_s}
        figures |= {
            "machines_killed": len(victims),
            "leads_s": round(led_s, 1),
            "jobs_hit": len(hit),
            "iterates_again_s": percentiles([outages[-1][1] - killed_at for outages in hit.values()], unit=1.0),
            "rollbacks": sum(rollbacks.values()),
            "rollbacks_a_machine": round(sum(rollbacks.values()) / len(victims), 1),
            "jobs_on_a_machine": round(sum(len(victim.jobs) for victim in victims) / len(victims), 1),
        }
        for job, count in rollbacks.items():
            if count > (job in hit) or seen.terms[job] > 1 + (job in hit):
                self.broken.append(f"{job} is in attempt {seen.terms[job]}, and was {'' if job in hit else 'not '}hit")

    def _metrics(self) -> dict[str, float]:
        self._client.pool()  # finds the leader, since a standby would answer too
        return parse_metrics(self._client.metrics())

    @contextlib.contextmanager
    def _measuring(self, name: str) -> Iterator[Figures]:
        figures = self.phases[name] = {}
        before, began = self._metrics(), time.time()
        yield figures
        after, took_s = self._metrics(), time.time() - began
        figures |= leader_figures(before, after, took_s) | {
            "workers": sum(job.workers for job in self._client.fleet().jobs),
            "machines_a_job": round(sum(len(one.jobs) for one in self._client.machines()) / self._count, 1),
            "status_ms": percentiles([ended - at for at, ended in self._calls() if at >= began]),
        }
        if figures["errors"]:
            self.broken.append(f"the controller met errors in the phase {name}")


def run(folder: Path, jobs: int, share: bool, kill: bool = True, slots: int = SLOTS) -> Figures:
    with stand_in_cluster(folder, jobs * MOST // slots, 1.0, slots) as (cluster, observed):
        peak = Peak(cluster, observed, jobs, share)
        peak.run(kill)
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(cluster.client().cancel, [job.id for job in cluster.client().fleet().jobs]))
        cluster.down()  # while the stand-ins can still answer
    return {**peak.phases, "slowest_pass_ms": slowest_pass_ms(folder), "broken": peak.broken}
