"""The workers' critical-path clocks and their blocks' timings, on a clock that only the test and the job move."""

import numpy as np
import pytest

from ebbtide.job.engine import critical_path
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send, Stream
from ebbtide.runtime.worker.core import Worker
from tests.job.rig import job_of

COORDINATOR = 9


def play(hook, machines, cores=None):
    """Runs `hook(block, compute)` as the setup of one block a worker. Every step of Ebbtide's own takes 100 s."""
    now, dones, tasks = [0.0], {}, range(len(machines))

    def compute(seconds):
        now[0] += seconds

    job = job_of(len(machines), None, lambda block: hook(block, compute))
    workers = [Worker(job, task, lambda: now[0]) for task in tasks]
    places = {task: peer.Place("", machines[task]) for task in tasks}
    for worker in workers:
        worker.engine.critical_path.machine_cores = cores or machines.count(machines[0])
        worker.on_message(COORDINATOR, peer.Prepare(0, places, [], {}, []))
        worker.on_message(COORDINATOR, peer.Go(peer.SETUP, 0, peer.Epoch(0, peer.SETUP, list(tasks), COORDINATOR)))
    for worker in workers * 20:
        compute(100)
        if worker.runnable:
            worker.compute()
        for action in worker.take_actions():
            if isinstance(action, Stream):
                for fragment in action.fragments:
                    workers[action.task].on_message(worker.task, fragment)
            elif isinstance(action, Send) and isinstance(action.message, peer.Done):
                dones[worker.task] = action.message
            elif isinstance(action, Send):
                for task in set(action.tasks) - {COORDINATOR}:
                    workers[task].on_message(worker.task, action.message)
    own_s = [np.frombuffer(dones[task].timings, np.float32).sum() for task in tasks]
    return [dones[task].ideal_s for task in tasks], own_s


def test_a_pipeline_adds_up_and_computing_after_a_send_overlaps():
    def hook(block, compute):
        request = block.Irecv(np.empty(1), block.rank - 1)
        compute(0.5)
        request.Wait()
        compute(1)
        request = block.Isend(np.ones(1), block.rank + 1 if block.rank < 2 else None)
        compute(10)
        request.Wait()

    ideal_s, own_s = play(hook, "aaa")
    assert ideal_s == pytest.approx([11.5, 12.5, 13.5], abs=1e-4) and own_s == [11.5] * 3


def test_a_collective_waits_for_the_last_worker():
    def hook(block, compute):
        for seconds in (block.rank, 3 - block.rank):
            compute(seconds)
            block.allreduce(1.0)

    ideal_s, own_s = play(hook, "aabb")
    assert (
        ideal_s == pytest.approx([6 + 2 * (2 * critical_path.CALL_S + critical_path.NETWORK_S)] * 4)
        and own_s == [3] * 4
    )


def test_a_message_between_machines_takes_the_links_time():
    def hook(block, compute):
        block.Recv(np.empty(10**6), 0) if block.rank else block.Send(np.zeros(10**6), 1)

    assert play(hook, "ab")[0][1] == pytest.approx(8e6 / critical_path.LINK_BYTES_PER_S, rel=0.01)
    assert play(hook, "aa")[0][1] < 1e-4


def test_messages_cost_no_more_for_a_job_that_is_spread_over_more_machines_than_mpiexec_would_use():
    def hook(block, compute):
        block.Sendrecv(np.zeros(10**6), 1 - block.rank, recvbuf=np.empty(10**6), source=1 - block.rank)
        block.Alltoall(*np.zeros((2, 10**6)))
        block.allreduce(1.0)

    assert play(hook, "ab", cores=8)[0] == pytest.approx(play(hook, "aa", cores=8)[0], abs=1e-5)


@pytest.mark.parametrize(("late_s", "bursts"), [(0, 4), (1, 1)])
def test_workers_share_a_link_in_an_all_to_all_only_while_they_send_together(late_s, bursts):
    def hook(block, compute):
        compute(late_s if block.rank == 0 else 0)
        block.Alltoall(*np.zeros((2, 8 * 250_000)))

    burst_s = 4 * 2e6 / critical_path.LINK_BYTES_PER_S
    assert max(play(hook, "aaaabbbb")[0]) - late_s == pytest.approx(bursts * burst_s, rel=0.02)


def test_groups_that_each_have_one_worker_of_a_machine_share_its_link():
    def hook(block, compute):
        block.Split(block.rank % 2).Alltoall(*np.zeros((2, 2 * 10**6)))

    assert max(play(hook, "aabb")[0]) == pytest.approx(2 * 8e6 / critical_path.LINK_BYTES_PER_S, rel=0.02)


def test_every_worker_waits_for_the_busiest_link_in_an_all_to_all():
    def hook(block, compute):
        compute(1 if block.rank < 2 else 0)
        block.Alltoall(*np.zeros((2, 4 * 500_000)))

    assert np.subtract(play(hook, "aabb")[0], 1) == pytest.approx(
        [4 * 4e6 / critical_path.LINK_BYTES_PER_S] * 4, rel=0.02
    )
