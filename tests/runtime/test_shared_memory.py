"""Rings and rendezvous sends between simulated workers, under faults. The stage has three tasks to a machine."""

import random
from collections import Counter

import pytest

from ebbtide.runtime.worker import shared_allreduce, shared_memory
from ebbtide.transport import remote_memory, ring
from tests.job.calls import EveryCall
from tests.runtime import stage as staging
from tests.runtime.test_collective_routes import LateStray, Stuck
from tests.sim import agents
from tests.sim.rings import WithRings
from tests.sim.storm import play


@pytest.fixture(autouse=True)
def used(monkeypatch):
    """Every worker has rings from its first message on. Counts how often they and other workers' memory are read."""
    monkeypatch.setattr(staging, "WorkerShell", type("Worker", (WithRings, staging.WorkerShell), {}))
    monkeypatch.setattr(agents, "Worker", type("Worker", (WithRings, agents.Worker), {}))
    monkeypatch.setattr(shared_memory, "WORTH_A_RING_BYTES", 1)
    monkeypatch.setattr(shared_allreduce, "WORTH_A_TABLE", 1)
    counts = Counter()

    def count(kind, name):
        method = getattr(kind, name)
        monkeypatch.setattr(kind, name, lambda *args: counts.update([name]) or method(*args))

    count(ring.RingReader, "take")
    count(shared_memory.SharedMemoryTransport, "read")
    return counts


def refuse(*_):
    raise PermissionError("not in this container")


@pytest.mark.parametrize("fault", ["kill", "reset", "pause"])
@pytest.mark.parametrize("seed", range(4))
def test_a_fault_amid_messages_of_every_kind_costs_time_and_not_the_answer(seed, fault, used):
    stage, chance = staging.Stage(EveryCall(7, 6, sizes=(3, 9000)), 5, seed), random.Random(seed)
    stage.run_to(1)
    stage.resize(chance.choice([3, 7]), keep=3)
    reads = used["read"] + chance.randrange(1, 40)
    assert stage.run(until=lambda: used["read"] >= reads)
    victim = stage.tasks[chance.choice([task for task in stage.assignment.workers if task in stage.report.members])]
    if fault == "pause":
        victim.pause()
        assert not stage.run(60)
        victim.resume()
    elif fault == "kill":
        victim.kill()
    else:
        victim.reset_link(next(task for task in victim.links if task in stage.assignment.workers))
    stage.finish_right()
    assert stage.term == (1 if fault == "pause" else 2)


def test_where_memory_cannot_be_read_large_messages_go_through_a_ring_that_is_too_small_for_them(monkeypatch, used):
    monkeypatch.setattr(remote_memory.RemoteMemory, "read", refuse)
    monkeypatch.setattr(ring, "CAPACITY", 32 << 10)
    staging.Stage(EveryCall(7, 4), 5).finish_right()
    assert used["take"] and not used["read"]


@pytest.mark.parametrize("end", [ring.RingReader, ring.RingWriter])
def test_where_no_ring_can_be_had_messages_stay_on_the_links(end, monkeypatch, used):
    monkeypatch.setattr(end, "__init__", refuse)
    staging.Stage(EveryCall(7, 4), 5).finish_right()
    assert not used


def test_workers_share_memory_only_with_those_of_their_own_machine():
    stage = staging.Stage(EveryCall(8, 4), 8)
    stage.run_to(2)
    for worker in map(stage.tasks.get, stage.report.members):
        on_same_host = {task for task in stage.report.members if stage.tasks[task].host == worker.host}
        assert worker.transport.writers.keys() == on_same_host - {worker.order.task}


@pytest.mark.parametrize("stray", range(8))
@pytest.mark.parametrize(("kind", "cause"), [(LateStray, '"max"'), (Stuck, "waits in exchange")])
def test_mismatches_and_deadlocks_are_found_in_rings_too(kind, cause, stray, used):
    stage = staging.Stage(kind(stray, True), 8)
    assert stage.run(30) and used["take"]
    assert f"block {stray} " in stage.report.failed and cause in stage.report.failed


@pytest.mark.parametrize("first", range(0, 60, 20))
def test_the_seeded_simulation_with_rings(first, used):
    for seed in range(first, first + 20):
        assert not (outcome := play(seed, chatty=True)).failure, outcome
    assert used["take"]
