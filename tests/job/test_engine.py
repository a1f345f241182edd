"""The engine that runs a worker's blocks: their messages, their isolation and their errors."""

import ctypes
import gc
import sys
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from queue import SimpleQueue

import numpy as np
import pytest
from threadpoolctl import threadpool_info, threadpool_limits

import ebbtide
from ebbtide import JobError
from ebbtide.job.engine.collectives import Collector
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.local import perform
from ebbtide.job.values import dumps
from tests.job.rig import assert_same_bits_anywhere, each_block, job_of, run_scattered


class Clock:
    now = 0.0

    def __call__(self):
        return self.now


def drained(queue):
    return [queue.get() for _ in range(queue.qsize())]


def engine_with(job, blocks, clock=None):
    engine = Engine(job, clock or Clock())
    for index in blocks:
        engine.adopt(engine.build(index, None), {}, None)
    return engine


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

    states = ebbtide.run(job_of(3, step, lambda block: {"u": shared.copy()})).states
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

    outcome = assert_same_bits_anywhere(make, seeds=range(4), sizes=(1, 2, 3))
    assert outcome.result == (3, [state["x"] for state in outcome.states])
    assert outcome.outputs == [(i, block, "born" if i < 0 else i) for i in range(-1, 3) for block in range(3)]
    assert ebbtide.run(make(), max_iterations=1).iterations == 1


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
        return np.random.randint(1 << 30), [pool["num_threads"] for pool in threadpool_info()]

    with ThreadPoolExecutor(2) as threads:
        before = threadpool_info()
        assert list(threads.map(each_block, [4, 4], [step, step])) == [each_block(4, step)] * 2
        assert threadpool_info() == before


@pytest.mark.parametrize("error", [ValueError("bad"), SystemExit(0), GeneratorExit(), StopIteration()])
def test_whatever_a_step_raises_is_a_job_error_with_the_users_frames(error):
    def step(block, state):
        if (block.index, block.iteration) == (1, 2):
            raise error
        block.allreduce(1)

    with pytest.raises(JobError, match="block 1 failed in iteration 2") as caught:
        ebbtide.run(job_of(3, step))
    assert type(error).__name__ in str(caught.value) and "raise error" in str(caught.value)
    assert "ebbtide/job/" not in str(caught.value)


def test_ctrl_c_interrupts_a_local_run_and_unwinds_the_other_blocks():
    unwound = SimpleQueue()  # which cannot be copied, so the blocks share it

    def step(block, state):
        if block.index:
            raise KeyboardInterrupt
        try:
            block.allreduce(1)
        finally:
            unwound.put(block.index)

    with pytest.raises(KeyboardInterrupt):
        ebbtide.run(job_of(2, step))
    assert drained(unwound) == [0]


@pytest.mark.parametrize(
    ("step", "message"),
    [
        (lambda b, s: b.allreduce(1, "max" if b.index else "min"), r'allreduce\("min"\), but block . .*"max"'),
        (lambda b, s: b.broadcast(1, b.index), r"broadcast\(root=0\), but"),
        (lambda b, s: b.index != 2 and b.gather(1), r"called gather\(root=0\), but block 2 returned without"),
        (lambda b, s: b.index == 1 and b.exchange({}, [2]), "deadlock in iteration 0: block 1 waits .* for block 2"),
        (
            lambda b, s: b.index == 1 and bool(b.exchange({0: 1}, [])),
            "block 1 sent a message that block 0 never received",
        ),
        (lambda b, s: b.exchange({3: 1}), "3 is not a block"),
        (lambda b, s: b.exchange({}, [-1]), "-1 is not a block"),
        (lambda b, s: b.gather(1, root="0"), "'0' is not a block"),
        (lambda b, s: b.exchange({0: [{1}]}), r"message\[0\] is a set"),
        (lambda b, s: b.allreduce(1, "mean"), "choose from sum"),
        (lambda b, s: np.ones(2), "returned a value of type ndarray"),
        (lambda b, s: s.update(a=s), "block 0 cannot be moved or saved after iteration 0"),
    ],
)
def test_a_mistake_in_a_step_fails_with_its_cause(step, message):
    with pytest.raises(JobError, match=message):
        ebbtide.run(job_of(3, step))
    with pytest.raises(JobError):
        run_scattered(lambda: job_of(3, step), seed=0, sizes=(3,))


@pytest.mark.parametrize(
    ("hooks", "message"),
    [
        ({"setup": lambda b: {"f": open}}, r"(?s)block 0 failed in setup.*state\['f'\]"),
        ({"constant": lambda b: b.allreduce(1)}, "cannot communicate"),
        ({"constant": lambda b: np.random.default_rng()}, "belongs in the state"),
        ({"constant": lambda b: np.ones(1), "cache": lambda b: b.constant.fill(0)}, "read-only"),
        ({"result": lambda b, s: b.emit(1)}, "(?s)failed in result.*cannot emit"),
        ({"result": lambda b, s: object()}, "result is a object"),
        ({"blocks": 0}, "blocks must be an int from 1"),
    ],
)
def test_a_mistake_in_a_hook_fails_with_its_cause(hooks, message):
    with pytest.raises(JobError, match=message):
        ebbtide.run(job_of(**{"blocks": 2, "step": lambda b, s: True, **hooks}))


def test_a_block_cannot_speak_for_another():
    seen = SimpleQueue()
    with pytest.raises(JobError, match="block 0 can be used only by the hook"):
        each_block(2, lambda block: (seen.get() if block.index else seen.put(block) or block).allreduce(1))


def test_an_error_in_a_c_callback_fails_the_job_before_the_c_code_goes_on(capfd):
    hook, compared = sys.unraisablehook, SimpleQueue()

    def sort(block):
        @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)
        def compare(left, right):
            compared.put(block.index)
            return block.allreduce(1 // (1 - block.index))

        ctypes.CDLL(None).qsort((ctypes.c_int * 9)(), 9, ctypes.sizeof(ctypes.c_int), compare)

    with pytest.raises(JobError, match=r"(?s)block 1 failed in iteration 0.*in compare.*ZeroDivisionError"):
        each_block(2, sort)
    assert drained(compared) == [0, 1] and sys.unraisablehook is hook and capfd.readouterr().err == ""


def test_an_error_in_a_cffi_callback_fails_the_job():
    import cffi

    with pytest.raises(JobError, match="ZeroDivisionError"):
        each_block(2, lambda block: cffi.FFI().callback("int(int)", lambda x: block.allreduce(x) // 0)(1))


def test_edges_leave_before_the_computation_that_follows():
    computed = []

    def step(block, state):
        block.exchange({2: "edge"} if block.index else {}, sources=[])
        computed.append(block.index)

    with closing(engine_with(job_of(3, step), [0, 1])) as engine:
        engine.begin(Stage.STEP, 0, [0, 1])
        engine.run()
        assert (engine.take_outbox(), computed) == ([(1, 2, dumps("edge"))], [])
        engine.run()
        assert engine.finished and computed == [0, 1] and engine.partners() == {0: [], 1: [2]}
        with pytest.raises(JobError, match="block 2 sent a message that block 0 never received"):
            engine.deliver(2, 0, dumps(1))


@pytest.mark.parametrize(
    ("message", "sources", "started"),
    [(1.0, None, 3), (bytes(1 << 20), None, 1), (1.0, [], 1)],
    ids=["small", "large", "one-way"],
)
def test_only_small_messages_that_will_be_answered_wait_for_other_blocks(message, sources, started):
    clock = Clock()

    def step(block, state):
        clock.now += 1
        block.exchange({3: message}, sources)

    with closing(engine_with(job_of(4, step), [0, 1, 2], clock)) as engine:
        engine.begin(Stage.STEP, 0, [0, 1, 2])
        engine.run(10)
        assert len(engine.take_outbox()) == started


def test_a_late_block_starts_when_it_arrives_and_finds_its_messages():
    job = job_of(3, lambda block, state: state.update(block.exchange({}, [2])))
    with closing(engine_with(job, [0])) as engine:
        late = engine.build(1, None)
        engine.begin(Stage.STEP, 5, [0, 1])
        engine.deliver(2, 1, dumps("early"))
        engine.run()
        assert not engine.runnable and not engine.finished
        assert engine.waiting() == ["block 0 waits in exchange for block 2", "block 1 has not arrived"]
        engine.adopt(late, {}, None)
        engine.deliver(2, 0, dumps("late"))
        engine.run()
        assert engine.finished and [engine.held[index].state for index in (0, 1)] == [{2: "late"}, {2: "early"}]


@pytest.mark.parametrize(("reductions", "rows"), [(1, [1, 1]), (65, [2, 2] + [1] * 62)])
def test_timings_count_each_blocks_own_code_by_phase_and_never_its_waits(reductions, rows):
    clock = Clock()

    def step(block, state):
        for _ in range(reductions):
            clock.now += 1 + block.index
            block.allreduce(1.0)
        clock.now += 1 + block.index

    with closing(engine_with(job_of(2, step), [0, 1], clock)) as engine:
        engine.begin(Stage.STEP, 0, [0, 1])
        while not engine.finished:
            engine.run()
            clock.now += 100
            if contribution := engine.take_contribution():
                assert engine.take_contribution() is None
                engine.resolve(Collector(2).add(contribution))
        assert engine.collectives == reductions
        assert engine.timings().tolist() == [[row, 2 * row] for row in rows]


def test_a_block_that_leaves_takes_its_memory_with_it():
    job = job_of(2, lambda b, s: b.allreduce(1) > 0, lambda b: np.zeros(9), cache=lambda b: np.zeros(9))
    with closing(Engine(job, Clock())) as engine:
        for stage in (Stage.SETUP, Stage.STEP):
            perform(stage, 0, {engine: [0, 1]})
        gc.disable()
        try:
            arrays = [weakref.ref(array) for array in (engine.held[1].state, engine.held[1].cache)]
            engine.remove(1)
            assert [array() for array in arrays] == [None, None]
        finally:
            gc.enable()
