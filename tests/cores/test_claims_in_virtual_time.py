"""Real workers' cores on a real table, with a virtual clock and made-up ranks. `benchmarks.quiet` uses real ones."""

import asyncio
import heapq
import itertools
import os
import select
import time
from types import SimpleNamespace

import pytest

from ebbtide.autoscale.priority import ClaimClock
from ebbtide.base.history import History
from ebbtide.launcher.cores import table, turns, worker_core
from ebbtide.launcher.cores.floating import Reading
from ebbtide.launcher.cores.table import Cores, CoreTable
from ebbtide.launcher.cores.worker_core import Tenants, WorkerCore

TICK_S, SPEED = 0.001, 10
RELAXED_S, HOPELESS_S = 1e4, -1e3  # of slack


class Machine:
    """It is its workers' event loop and their kernel, which shares the cores evenly among the ranks that compute."""

    def __init__(self, cores, monkeypatch):
        self.now, self.count, self.cores = 1000.0, cores, Cores.create(cores, list(range(cores)))
        self.workers, self._timers, self._readers, self._order = [], [], {}, itertools.count()
        monkeypatch.setattr(asyncio, "get_running_loop", lambda: self)
        monkeypatch.setattr(worker_core, "process_time", lambda: 0.0)
        monkeypatch.setattr(table, "time", SimpleNamespace(**vars(time)))
        monkeypatch.setattr(table, "os", SimpleNamespace(**vars(os)))
        table.os.getpid = itertools.count(1).__next__  # a worker is woken only by another process
        for module in table.time, turns, worker_core:
            monkeypatch.setattr(module, "perf_counter", lambda: self.now)

    def call_later(self, delay_s, callback):
        heapq.heappush(self._timers, (self.now + delay_s, next(self._order), pending := [callback]))
        return SimpleNamespace(cancel=pending.clear)

    def call_soon(self, callback):
        return self.call_later(0, callback)

    def add_reader(self, descriptor, callback):
        self._readers[descriptor] = callback

    def run(self, seconds):
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            computing = [worker for worker in self.workers if worker.to_compute_s > 0 and not worker.core.is_paused]
            for worker in computing:
                worker.compute(TICK_S * min(1, self.count / len(computing)))
            while self._timers and self._timers[0][0] < self.now:
                for callback in heapq.heappop(self._timers)[2]:
                    callback()
            for descriptor in select.select(list(self._readers), [], [], 0)[0]:
                self._readers[descriptor]()

    def cores_had(self, seconds, *jobs):
        before_s = [job.used_s for job in jobs]
        self.run(seconds)
        return [(job.used_s - then_s) / seconds for job, then_s in zip(jobs, before_s, strict=True)]


class Worker(Tenants):
    """It has one rank."""

    def __init__(self, job, machine):
        self.job, self.machine, self.pieces, self.to_compute_s, self.reading = job, machine, [], 0.0, Reading(0.0, 0.0)
        self.core = WorkerCore(CoreTable(machine.cores, History("worker")), job.name, SPEED, self)
        machine.workers.append(self)

    def go_on(self):
        if not self.pieces:
            self.core.follow(is_running=False, is_member=True, is_held=False)
            return self.job.on_done()
        if self.job.sleeps:
            return self.core.spend(0, self.pieces.pop())
        self.to_compute_s = self.pieces.pop()
        self.core.follow(is_running=True, is_member=True, is_held=False)

    def compute(self, cpu_s):
        self.reading = Reading(self.reading.cpu_s + cpu_s, self.reading.queued_s + TICK_S - cpu_s)
        self.to_compute_s -= cpu_s
        self.job.used_s += cpu_s
        if self.to_compute_s <= 0:
            self.machine.call_soon(self.go_on)

    def wake(self, rank, held_s):
        self.job.used_s += held_s
        self.machine.call_soon(self.go_on)

    def cpu_s(self):
        return self.reading.cpu_s

    def readings(self):
        return {0: self.reading}


class Job:
    """It is its own coordinator. In each iteration but the first two, each worker computes or sleeps for `pieces_s`."""

    def __init__(self, machine, name, workers, claim, pieces_s, slack_s=0.0, sleeps=True):
        self.machine, self.name, self.claim, self.slack_s = machine, name, claim, slack_s
        self.pieces_s, self.sleeps, self.clock = pieces_s, sleeps, ClaimClock(machine.now)
        self.iteration, self.used_s, self._charged_s = 0, 0.0, 0.0
        self.workers = [Worker(self, machine) for _ in range(workers)]
        self._begin()

    def _begin(self):
        self._unfinished = len(self.workers)
        for worker in self.workers:
            worker.core.prioritise(self.clock.priority(self.machine.now, self.slack_s), self.claim / len(self.workers))
            worker.pieces = list(self.pieces_s) if self.iteration >= 2 else [0.002]
            worker.go_on()

    def on_done(self):
        self._unfinished -= 1
        if not self._unfinished:
            for worker in self.workers:
                worker.core.account(self.iteration)
            self.clock.charge(self.machine.now, self.used_s - self._charged_s, self.claim)
            self.iteration, self._charged_s = self.iteration + 1, self.used_s
            self.machine.call_soon(self._begin)


@pytest.mark.parametrize(
    ("pieces_s", "slack_s"),
    [([0.01], 0), ([0.01], HOPELESS_S), ([0.04] * 64, 0), ([1e3], 0)],
    ids=["greedy", "hopeless", "long-iteration", "endless-block"],
)
def test_a_claim_holds_against_a_neighbour_with_a_nearer_deadline(monkeypatch, pieces_s, slack_s):
    machine = Machine(2, monkeypatch)
    Job(machine, "neighbour", 8, 1.0, pieces_s, slack_s)
    job = Job(machine, "job", 2, 1.0, [0.02] * 4, RELAXED_S)
    machine.run(2)
    (cores,) = machine.cores_had(4, job)
    assert cores > 0.85


def test_a_neighbour_that_never_ends_its_step_must_still_give_way(monkeypatch):
    machine = Machine(1, monkeypatch)
    hog = Job(machine, "hog", 1, 0.3, [1e3], sleeps=False)
    machine.run(0.1)
    modest = Job(machine, "modest", 1, 0.7, [0.02], sleeps=False)
    machine.run(0.1)
    of_hog, of_modest = machine.cores_had(1.5, hog, modest)
    assert of_hog < 0.8 * of_modest and of_hog + of_modest > 0.9
