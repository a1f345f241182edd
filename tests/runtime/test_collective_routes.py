"""Collectives that pass through relays on each machine. The stage has three tasks to a machine."""

from collections import Counter

import numpy as np
import pytest

import ebbtide
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send
from ebbtide.runtime.collective_routes import FEW_LEADERS, choose_relays
from tests.runtime.stage import Stage


class Chatty(ebbtide.Job):
    """Every kind of collective, with each block as the root in turn."""

    blocks = 13

    def setup(self, block):
        return {"x": 1 / (block.index + 3)}

    def step(self, block, state):
        root, x = block.iteration % self.blocks, state["x"]
        x += block.allreduce(np.float64(x)) + block.allreduce(np.array([x, 1e9 * x])).sum()
        x += sum(block.gather(x, root) or ()) + block.broadcast(x, root) + block.allgather(x)[root - 1]
        state["x"] = x % 1
        return block.iteration == 39

    def result(self, block, state):
        return block.gather(state["x"])


class Stray(ebbtide.Job):
    """One block makes a call that the others do not."""

    blocks = 8

    def __init__(self, stray, others_call):
        self.stray, self.others_call = stray, others_call

    def setup(self, block):
        return {}

    def step(self, block, state):
        if block.iteration == 2 and (block.index == self.stray or self.others_call):
            block.allreduce(1.0, "max" if block.index == self.stray else "sum")
        return block.iteration == 20


class LateStray(Stray):
    """The same, after several collectives that match."""

    def step(self, block, state):
        for _ in range(4):
            block.allreduce(1.0)
        return super().step(block, state)


class Stuck(LateStray):
    def step(self, block, state):
        super().step(block, state)
        if block.index == self.stray:
            block.exchange({}, sources=[(self.stray + 1) % self.blocks])
        block.allreduce(1.0)


@pytest.mark.parametrize("seed", range(4))
def test_every_collective_gives_the_same_bits_while_the_relays_change(seed):
    stage = Stage(Chatty(), 8, seed)
    senders = set()

    def watch(task, action):
        if isinstance(action, Send) and isinstance(action.message, peer.Resolve):
            senders.add(task.order.role)

    stage.ground.watchers.append(watch)
    for workers in (13, 5):
        stage.run_to(2)
        stage.resize(workers)
        stage.settle()
    stage.finish_right()
    assert (stage.term, senders) == (1, {"worker"})


@pytest.mark.parametrize("others_call", [True, False])
@pytest.mark.parametrize("stray", range(8))
def test_a_stray_call_fails_the_job_wherever_its_worker_stands(stray, others_call):
    stage = Stage(Stray(stray, others_call), 8)
    assert stage.run(12)
    assert f"block {stray} " in stage.report.failed and "max" in stage.report.failed
    assert stage.term == 1


@pytest.mark.parametrize("others_call", [True, False])
@pytest.mark.parametrize("workers", [3, 8])
@pytest.mark.parametrize("stray", range(8))
def test_a_stray_call_fails_the_job_among_the_node_leaders_too(stray, workers, others_call):
    stage = Stage(LateStray(stray, others_call), workers)
    assert stage.run(30)
    assert f"block {stray} " in stage.report.failed and "max" in stage.report.failed
    assert stage.term == 1


@pytest.mark.parametrize("stray", range(8))
def test_a_deadlock_is_found_in_a_collective_that_the_coordinator_never_hears_of(stray):
    stage = Stage(Stuck(stray, False), 8)
    assert stage.run(30)
    assert stage.report.failed.startswith("deadlock in iteration 0")
    assert f"block {stray} waits in exchange" in stage.report.failed


@pytest.mark.parametrize("workers", [2, 11, 13])
def test_a_collective_goes_from_one_machine_to_another_at_most_once_and_never_to_the_coordinator(workers):
    stage, crossings = Stage(Chatty(), workers), Counter()

    def watch(task, action):
        if isinstance(action, Send) and isinstance(action.message, peer.Contribute | peer.Resolve):
            for other in map(stage.tasks.get, action.tasks):
                assert task.order.role == other.order.role == "worker"
                if other.host != task.host and action.message.iteration == 7:
                    crossings[task.host, other.host] += 1

    stage.ground.watchers.append(watch)
    stage.finish_right()
    assert set(crossings.values()) == ({5} if workers > 2 else set())  # the job makes five in an iteration


def to_other_leaders(task, action):
    contributes = isinstance(action, Send) and isinstance(action.message, peer.Contribute)
    return contributes and task.places[action.tasks[0]].machine != task.host


@pytest.mark.parametrize("fault", ["kill", "reset", "cut"])
@pytest.mark.parametrize("seed", range(8))
def test_a_fault_between_node_leaders_costs_one_attempt_and_not_the_answer(seed, fault):
    stage = Stage(Chatty(), 8, seed)
    at, struck = stage.kernel.random.randrange(60), []

    def inject(task, action):
        if task.host == "host1" and to_other_leaders(task, action):
            struck.append(task)
            if len(struck) == at + 1:
                other = stage.tasks[action.tasks[-1]]  # on host2, so the coordinator still reaches both
                task.link(other.order.task)
                if fault == "cut":
                    stage.kernel.cuts.add((task.host, other.host))
                else:
                    task.kill() if fault == "kill" else task.reset_link(other.order.task)

    stage.ground.watchers.append(inject)
    assert stage.run(60, until=lambda: stage.term == 2)
    stage.finish_right()
    assert stage.term == 2


def test_each_machine_has_one_leader_and_many_leaders_send_to_the_first():
    assert choose_relays({3: "a", 1: "b", 2: "a", 4: "b"}) == {3: 2, 4: 1}
    relays = choose_relays({task: str(task // 2) for task in range(2 * FEW_LEADERS + 2)})
    assert relays == {task: task - 1 if task % 2 else 0 for task in range(1, 2 * FEW_LEADERS + 2)}


def test_large_arrays_reach_the_leader_through_a_tree():
    relays = choose_relays(dict.fromkeys(range(18), "a"), bulky=True)
    assert [relays[task] for task in range(1, 18)] == [0, 0, 0, 0, 4, 4, 4, 0, 8, 8, 8, 0, 12, 12, 12, 0, 16]


def test_what_one_block_gathers_goes_down_its_own_branch_alone():
    stage, full = Stage(Chatty(), 13), Counter()

    def watch(task, action):
        message = action.message if isinstance(action, Send) else None
        if isinstance(message, peer.Resolve) and len(message.result.values) == Chatty.blocks:
            full[message.iteration] += len(action.tasks)

    stage.ground.watchers.append(watch)
    stage.finish_right()
    assert {full[iteration] - 12 for iteration in range(13)} == {0, 1, 2}  # the allgather reaches the 12 others
