"""Reductions through a table in shared memory, between simulated workers that are all on one machine."""

import itertools
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

import ebbtide
from ebbtide.job.engine.collectives import WORLD, Call
from ebbtide.job.engine.local_group import LocalGroup
from ebbtide.runtime.worker import shared_allreduce, shared_memory
from tests.job.calls import EveryCall
from tests.runtime import stage as staging
from tests.runtime.test_collective_routes import Chatty, Stray, Stuck
from tests.sim.rings import WithRings


class OnOneMachine(WithRings, staging.WorkerShell):
    def __init__(self, ground, host, *args):
        super().__init__(ground, "host0", *args)


@pytest.fixture(autouse=True)
def outcomes(monkeypatch):
    """Tables are made as early as can be. Counts what their rounds end in, by the name of its type."""
    monkeypatch.setattr(staging, "WorkerShell", OnOneMachine)
    monkeypatch.setattr(shared_memory, "WORTH_A_RING_BYTES", 1)
    monkeypatch.setattr(shared_allreduce, "WORTH_A_TABLE", 1)
    counts, conclude = Counter(), shared_allreduce.SharedAllreduce.conclude

    def counted(self):
        counts[type(outcome := conclude(self)).__name__] += 1
        return outcome

    monkeypatch.setattr(shared_allreduce.SharedAllreduce, "conclude", counted)
    return counts


class Floats(ebbtide.Job):
    """Reductions whose bits depend on their order, of each kind that a table takes, and some that it hands back."""

    blocks = 13

    def setup(self, block):
        return {"x": 1 / (block.index + 3), "seen": ""}

    def step(self, block, state):
        x, odd, one = state["x"], block.index == block.iteration % self.blocks, np.empty(1)
        seen = [block.allreduce(x * 10.0 ** (block.index % 5 * 4), op) for op in ("sum", "prod", "min", "max", "any")]
        seen += [block.allreduce(value) for value in (np.float64(x), np.float64(x) if odd else x, 1 if odd else x)]
        seen += [block.allreduce(value, "min") for value in (-0.0 if odd else 0.0, float("nan") if odd else x)]
        block.Allreduce(np.array([x]), one)
        seen += [one[0], block.Split(block.index % 2).allreduce(x)]
        state["x"], state["seen"] = (x + seen[0]) % 1, repr(seen)
        block.emit(state["seen"])
        return block.iteration == 29  # so the rounds of the table wrap round


class Late(Stray):
    """The stray call comes when the table is in use, and every iteration begins with the same reduction."""

    def step(self, block, state):
        for _ in range(30):
            block.allreduce(1.0)
        return super().step(block, state)


class Skips(Late):
    """One block leaves out a reduction, so its next one belongs to the next iteration."""

    def step(self, block, state):
        for _ in range(30 - (block.index == self.stray and block.iteration == 2)):
            block.allreduce(1.0)
        block.emit(block.iteration)
        return block.iteration == 20


class LateStuck(Stuck):
    def setup(self, block):
        return [block.allreduce(1.0) for _ in range(60)]


@pytest.mark.parametrize(("job", "seed"), [*((Floats(), seed) for seed in range(4)), (Chatty(), 0)])
def test_the_bits_are_the_same_at_every_size(job, seed, outcomes):
    stage = staging.Stage(job, 5, seed)
    for workers, at in ((13, 3), (3, 12)):
        stage.run_to(at)
        stage.resize(workers, keep=2)
        stage.settle()
    stage.finish_right()
    assert stage.term == 1 and outcomes["CollectiveResult"] and (outcomes["Contribution"] or isinstance(job, Chatty))


def test_every_other_call_works_beside_a_table(outcomes):
    class Job(EveryCall):
        def step(self, block, state):
            assert [block.allreduce(1.0) for _ in range(20)] == [self.blocks] * 20
            return super().step(block, state)

    staging.Stage(Job(7, 4), 5).finish_right()
    assert outcomes["CollectiveResult"] and outcomes["NoneType"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("seed", range(4))
def test_a_fault_amid_a_round_costs_time_and_not_the_answer(seed, fault, outcomes):
    stage = staging.Stage(Floats(), 4, seed)
    assert stage.run(until=lambda: outcomes["CollectiveResult"] > 100 + seed)
    victim = stage.tasks[sorted(stage.assignment.workers)[seed]]
    getattr(victim, fault)()
    if fault == "pause":
        assert not stage.run(60)
        victim.resume()
    stage.finish_right()
    assert stage.term == (1 if fault == "pause" else 2)


@pytest.mark.parametrize("stray", [0, 3, 7])
@pytest.mark.parametrize(
    ("kind", "others_call", "cause"),
    [
        (Late, True, "mismatched collectives in iteration 2"),
        (Late, False, "in iteration 2"),
        (Skips, False, "in iteration 2"),
        (LateStuck, False, "deadlock in iteration 0"),
    ],
)
def test_mismatches_and_deadlocks_fail_the_job(kind, others_call, cause, stray, outcomes):
    stage = staging.Stage(kind(stray, others_call), 8)
    assert stage.run(30) and outcomes["CollectiveResult"]
    assert cause in stage.report.failed and "allreduce" in stage.report.failed and stage.term == 1


@pytest.mark.parametrize("step", ["SharedMemory", "open_shared"])
def test_where_one_worker_cannot_have_the_table_none_uses_it(step, monkeypatch, outcomes):
    real, calls = getattr(shared_allreduce, step), itertools.count()

    def refuse_once(*args):
        if not next(calls):
            raise PermissionError("not in this container")
        return real(*args)

    monkeypatch.setattr(shared_allreduce, step, refuse_once)
    staging.Stage(Floats(), 4).finish_right()
    assert next(calls) and not outcomes


def part(task):
    group = LocalGroup(WORLD, range(3), [task])
    group.offer(task, Call("sum"), 1.0)
    return group.contribute(0, 0.0)


@pytest.fixture
def trio():
    """Three workers that use a table, and the tasks that are woken from then on. The first is the leader."""
    posted, woken, places = [], [], dict.fromkeys(range(3), SimpleNamespace(machine="host"))

    def worker(task):
        post, send_now = (
            lambda tasks, message: posted.append((task, *tasks, message)),
            lambda other, _: woken.append(other),
        )
        return shared_memory.SharedMemoryTransport(SimpleNamespace(places=places, post=post, send_now=send_now), "host")

    workers = [worker(task) for task in range(3)]
    for task, one in enumerate(workers):
        one.table.begin_epoch(task, range(3))
        one.send([0] if task else [1, 2], shared_memory.peer.Wake())
    while posted:
        sender, receiver, message = posted.pop(0)
        workers[receiver].on_message(sender, message)
    for _ in range(2):
        offer = workers[0].table.offer(part(0))
        for one in workers[1:]:
            one.table.accept(0, offer)
    assert all(one.table.in_use for one in workers)
    woken.clear()
    return workers, woken


@pytest.mark.parametrize("last", range(3))
def test_every_sleeper_is_woken_when_the_table_is_full(trio, last):
    workers, woken = trio
    sleepers = sorted({0, 1, 2} - {last})
    for task in sleepers:
        assert workers[task].table.enter(part(task)) and not workers[task].poll() and workers[task].may_sleep()
    assert workers[last].table.enter(part(last)) and workers[last].poll()
    for task in woken:  # the list grows
        workers[task].awake()
        assert workers[task].poll()
    assert woken == sleepers


def test_a_table_that_fills_after_the_last_look_keeps_a_worker_awake(trio):
    workers, _ = trio
    for task, one in enumerate(workers):
        assert not one.poll() and one.table.enter(part(task))
    assert not workers[1].may_sleep()
    assert workers[1].poll() and workers[1].may_sleep()
