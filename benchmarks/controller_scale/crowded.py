"""Three times the usual fleet, sharing cores, through a long queue, a wave of preemptions and a crash.

The cluster is replicated, and its machines are stand-ins of 16 cores. 1,200 jobs have 8 to 120 workers, and use 30 to
90% of that. Once they share cores, 10,000 more are queued. Then a fifth of the machines get two minutes' notice. Last,
the leader and a twentieth of the machines die at once. The live page is open throughout.

A stand-in moves and restores at once, so each time is the controller's part alone. It needs about six quiet cores. It
exits with 1 if a job rolled back needlessly or did not iterate again, or if the controller met an error.
"""

import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.common import percentiles
from benchmarks.controller_scale.many_hosts import many_hosts
from benchmarks.controller_scale.rig import (
    BOOT_S,
    Figures,
    ask_cloud,
    child_process,
    leader_figures,
    leaders_notes,
    machineless_cluster,
    parse_metrics,
    run_watcher,
    slowest_pass_ms,
)
from ebbtide.cloud.simulated import messages as m
from ebbtide.cluster import Cluster, attach
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api

SLOTS = 16
USE = 0.3, 0.9  # of a job's fixed size
QUEUED_FOR_EACH = 10_000 / 1200
NOTICE_S = 120.0
SETTLE_S = 30.0
FEW_LEFT = 40  # jobs that are not back. Asking after more would slow the recovery
STAND_INS_NICE = 10
STEPS = {"inherited": "taken_over", "lost": "loss_known", "term": "rolled_back", "assignment": "placed"}  # by note


def run_page(directory: Path, pipe: Connection) -> None:
    """Asks for what an open page asks for, as often as it does."""
    client = attach(directory).client()
    pipe.send(pipe.recv())
    while True:
        client.machines()
        for _ in range(15):
            client.fleet(limit=50)
            time.sleep(1)


class Crowded:
    """One run. Each phase prints its figures."""

    def __init__(self, cluster: Cluster, hosts: Any, sizes: list[int]) -> None:
        self.broken: list[str] = []
        self._cluster, self._client, self._hosts, self._sizes = cluster, cluster.client(), hosts, sizes
        self._draw = random.Random(1)

    def run(self, crash_only: bool) -> None:
        room = [(0.0, sum(self._sizes))]
        ask_cloud(self._cluster, lambda cloud: cloud.set_terms(m.Terms((2.0, 20.0), room, 0)))
        jobs = self._submit("job", self._sizes)
        self._until(lambda: self._client.fleet(limit=0).running == len(jobs))
        ask_cloud(self._cluster, lambda cloud: cloud.set_terms(m.Terms(BOOT_S, room, 0)))
        with (
            child_process(run_watcher, self._cluster.directory, jobs) as self._calls,
            child_process(run_page, self._cluster.directory),
        ):
            with self._measuring("share"):
                self._hosts.tell({"calibrating": False})
                self._until(lambda: self._metrics()["ebbtide_jobs_sharing"] >= 0.9 * len(jobs), SETTLE_S)
                time.sleep(SETTLE_S)
            if not crash_only:
                with self._measuring("queue") as figures:
                    count = round(QUEUED_FOR_EACH * len(jobs))
                    figures["queued"] = len(self._submit("queued", job_sizes(count)))
                with self._measuring("steady"):
                    time.sleep(SETTLE_S / 2)
                self._preempt()
            self._crash()

    def _submit(self, name: str, sizes: list[int]) -> list[str]:
        def submit(number: int, size: int) -> str:
            limits = Limits(size, max(1, size // 4), 2 * size)
            spec = JobSpec(f"{name}-{number}", "job.py:Job", {}, 8 * size, limits, "adaptive")
            return self._client.send(api.Submission(spec, b"0")).id

        with ThreadPoolExecutor(48) as threads:
            return list(threads.map(submit, range(len(sizes)), sizes))

    def _victims(self, part: float) -> list[api.MachineView]:
        machines = [machine for machine in self._client.machines() if machine.state == "up"]
        return self._draw.sample(machines, math.ceil(part * len(machines)))

    def _kill(self, machines: set[str]) -> None:
        async def kill_all(cloud: Any) -> None:
            await asyncio.gather(*(cloud.strike(m.KillMachine(machine)) for machine in machines))

        ask_cloud(self._cluster, kill_all)

    def _preempt(self) -> None:
        left = {machine.id for machine in self._victims(0.2)}
        with self._measuring("preemption") as figures:
            figures["notices"], deadline = len(left), time.time() + NOTICE_S
            self._hosts.give_notice(left)
            while left and time.time() < deadline:
                time.sleep(min(5, max(deadline - time.time(), 0)))
                left &= {machine.id for machine in self._client.machines() if machine.jobs}
            figures["not_emptied"] = len(left)
            self._kill(left)
        if left:
            self.broken.append(f"{len(left)} machines still had tasks at the end of their notice")
            time.sleep(SETTLE_S)

    def _crash(self) -> None:
        victims, leader, before = self._victims(0.05), self._cluster.leader(), self._metrics()["ebbtide_rollbacks"]
        killed_at = time.time()
        leader.kill()
        hit, spared = self._hosts.jobs_on(dead := {machine.id for machine in victims}), set[str]()
        self._kill(dead)
        self._client.pool()
        led_s = time.time() - killed_at

        def all_iterate() -> bool:
            left = hit - spared - self._hosts.begun_since(killed_at).keys()
            spared.update(job for job in left if len(left) <= FEW_LEFT and self._runs_on_without(job, dead))
            return left <= spared

        with self._measuring("crash") as figures:
            self._until(all_iterate, NOTICE_S)
            back = self._hosts.begun_since(killed_at)
            hit -= spared
            figures |= {"machines_killed": len(victims), "leads_s": round(led_s, 1), "jobs_hit": len(hit)}
            figures |= {"jobs_spared": len(spared), "not_back": len(hit - back.keys())}
            figures["iterates_again_s"] = percentiles([at - killed_at for at in back.values()], unit=1.0)
            figures["steps_s_p50_p90_last"] = self._steps(killed_at, {job: back[job] for job in hit & back.keys()})
        time.sleep(max(0.0, killed_at + SETTLE_S - time.time()))
        if (needless := self._metrics()["ebbtide_rollbacks"] - before - len(hit)) > 0:
            self.broken.append(f"{needless:.0f} needless rollbacks")
        if figures["not_back"]:
            self.broken.append(f"{figures['not_back']} jobs did not iterate again")

    def _steps(self, killed_at: float, back: dict[str, float]) -> dict[str, list[float]]:
        """When the jobs that were hit passed each step of their recovery. A step counts once it is recorded."""
        steps: dict[str, dict[str, float]] = {name: {} for name in STEPS.values()}
        for note in leaders_notes(self._cluster.directory.with_name("history"), *STEPS):
            if note["t"] > killed_at and note["job"] in back:
                steps[STEPS[note["e"]]].setdefault(note["job"], note["t"])
        times = {name: list(at.values()) for name, at in (steps | {"iterating": back}).items() if at}
        return {name: (np.percentile(at, [50, 90, 100]) - killed_at).round(1).tolist() for name, at in times.items()}

    def _runs_on_without(self, job: str, dead: set[str]) -> bool:
        """A job that lost only tasks that were joining or leaving rightly stays in its first attempt."""
        is_clear = dead.isdisjoint(task.machine for task in self._client.seats(job))
        status = self._client.job(job)
        return is_clear and (status.state, status.term) == ("running", 1)

    def _until(self, done: Callable[[], bool], most_s: float = 300.0) -> None:
        deadline = time.time() + most_s
        while not done() and time.time() < deadline:
            time.sleep(2)

    def _metrics(self) -> dict[str, float]:
        self._client.pool()  # finds the leader, since a standby would answer too
        return parse_metrics(self._client.metrics())

    @contextlib.contextmanager
    def _measuring(self, name: str) -> Iterator[Figures]:
        figures: Figures = {"phase": name}
        before, began = self._metrics(), time.time()
        yield figures
        after, took_s = self._metrics(), time.time() - began
        figures |= leader_figures(before, after, took_s) | {
            "workers": int(after["ebbtide_workers"]),
            "machines": int(after["ebbtide_slots"]) // SLOTS,
            "waiting": int(after["ebbtide_jobs_waiting"]),
            "rollbacks": int(after["ebbtide_rollbacks"]),
            "status_ms": percentiles([ended - at for at, ended in self._calls() if at >= began]),
            "slowest_pass_ms": slowest_pass_ms(self._cluster.directory.parent),
        }
        print(json.dumps(figures), flush=True)
        if figures["errors"]:
            self.broken.append(f"the controller met errors in the phase {name}")


def job_sizes(count: int) -> list[int]:
    draw = random.Random(count)
    return [round(math.exp(draw.uniform(math.log(8), math.log(120)))) for _ in range(count)]


def run(folder: Path, jobs: int, crash_only: bool = False, use: Sequence[float] = USE) -> Figures:
    sizes = job_sizes(jobs)
    cap = math.ceil(sum(sizes) / SLOTS)
    with (
        machineless_cluster(folder, cap, 1.0, SLOTS) as (cluster, cloud, controllers),
        many_hosts(cloud, controllers, SLOTS, 2 * cap, use) as hosts,
    ):
        for process in multiprocessing.active_children():  # or they would delay the client that times `status`
            os.setpriority(os.PRIO_PROCESS, process.pid or 0, STAND_INS_NICE)
        crowded = Crowded(cluster, hosts, sizes)
        crowded.run(crash_only)
    return {"broken": crowded.broken}
