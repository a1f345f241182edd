"""A job's hooks, the values that its blocks exchange, and what blocks do not share."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_info, threadpool_limits

from tests.job.rig import assert_same_bits_anywhere, each_block, job_of, run_plainly


def test_messages_are_copied_when_sent_and_arrive_in_order():
    def ring(block):
        right, left, array = (block.index + 1) % 3, (block.index - 1) % 3, np.array([block.index])
        block.exchange({right: array}, sources=[])
        array += 10
        block.allreduce(0)
        second = {np.int64(right): array}
        return [block.exchange(second, [left])[left].item(), block.exchange({}, [left])[left].item()]

    assert each_block(3, ring) == [[2, 12], [0, 10], [1, 11]]


def test_received_values_come_in_the_order_of_sources_and_a_block_may_write_to_itself():
    got = each_block(3, lambda block: list(block.exchange(dict.fromkeys(range(3), block.index), [2, 0, 1]).items()))
    assert got == [[(2, 2), (0, 0), (1, 1)]] * 3


def test_blocks_share_nothing():
    shared = np.zeros(1)

    def step(block, state):
        shared[:] = block.index
        got = [block.allreduce(shared), block.broadcast(np.zeros(1)), block.allgather(np.zeros(1))[0], state["u"]]
        for array in got:
            array += 1
        block.allreduce(0)
        state["got"] = [array.item() for array in got]
        return True

    states = run_plainly(job_of(3, step, lambda block: {"u": shared.copy()})).states
    assert [state["got"] for state in states] == [[4, 1, 1, 1]] * 3


def test_a_job_with_every_hook_runs_to_its_result():
    def setup(block):
        block.emit("born")
        return {"x": block.allreduce(block.constant[0]), "chance": np.random.default_rng(block.index)}

    def step(block, state):
        state["x"] += block.cache(state["chance"].random())
        block.emit(block.iteration)
        return block.iteration >= block.index

    def make():
        return job_of(
            3,
            step,
            setup,
            constant=lambda block: [block.index + 1],
            cache=lambda block: lambda x: x * block.constant[0],
            result=lambda block, state: (block.iteration, block.gather(state.pop("x"))),
        )

    outcome = assert_same_bits_anywhere(make)
    assert outcome.result == (3, [state["x"] for state in outcome.states])
    assert outcome.outputs == [(i, block, "born" if i < 0 else i) for i in range(-1, 3) for block in range(3)]
    assert run_plainly(make(), iterations=1).iterations == 1


def test_the_reference_answer_does_not_depend_on_blas_threads():
    vectors = np.random.default_rng(0).normal(size=(8, 100_000))
    with threadpool_limits(1):
        as_on_a_worker = [vector @ vector for vector in vectors]
    with threadpool_limits(4):
        assert each_block(8, lambda block: vectors[block.index] @ vectors[block.index]) == as_on_a_worker


def test_runs_in_two_threads_each_keep_their_generators_and_one_blas_thread():
    def step(block):
        np.random.seed(block.index)
        time.sleep(0.05)
        return np.random.randint(1 << 30), max(pool["num_threads"] for pool in threadpool_info())

    with ThreadPoolExecutor(2) as threads:
        before = threadpool_info()
        assert list(threads.map(each_block, [4, 4], [step, step])) == [each_block(4, step)] * 2
        assert threadpool_info() == before
