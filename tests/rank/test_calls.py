"""A block's calls mean what they meant in 0.5.0, and name mistakes by block and iteration."""

import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

import ebbtide
from ebbtide import JobError
from ebbtide.job import reductions, values
from tests.job.calls import EveryCall
from tests.job.meanings import MOVES, OPS, OTHERS, move
from tests.job.rig import each_block, job_of
from tests.job.test_like_mpi4py import must_work, real  # noqa: F401


def test_every_call_gives_the_digest_of_release_0_5_0():
    """MPI's own reductions agree with that release's order at 8, 12 and 64 blocks, but not at 23."""
    assert ebbtide.run(EveryCall(23, 4, (1, 500, 9000, 40_000))).digest == "ee04a37ef6667612f2ce436afd0db725"


def operands(index):
    x = float(np.sin(index + 1) * 10.0 ** (index % 7))
    zero = (-0.0, 0.0)[index % 3 == 1]
    return [x, zero, np.float32(x), index, (x, index), {"a": np.full(3, x)}, index % 5 > 0, np.arange(9000) * x]


@pytest.mark.parametrize("blocks", [1, 9, 67])
def test_reductions_follow_one_binary_tree(blocks):
    found = each_block(blocks, lambda block: [block.allreduce(x, op) for op in OPS for x in operands(block.index)])
    by_kind = list(zip(*map(operands, range(blocks)), strict=True))
    right = [reductions.reduce_all(op, [reductions.operand(x, op) for x in kind]) for op in OPS for kind in by_kind]
    assert {values.dumps(one) for one in found} == {values.dumps(right)}


def test_arrays_and_values_arrive_as_under_mpi4py(real):  # noqa: F811
    cases = [(partial(move, *case), theirs) for case, theirs in zip(MOVES, real[0], strict=True) if must_work(*case)]
    cases += zip(OTHERS, real[1], strict=True)
    calls, right = zip(*((case, theirs) for case, theirs in cases if not isinstance(theirs, str)), strict=True)
    ops = {op: op for op in OPS}
    outcome = ebbtide.run(job_of(2, lambda block, _: [block.emit(case(block, ops)) for case in calls] and True))
    assert len(calls) > 400
    for case, output, theirs in zip(calls, outcome.outputs[len(calls) :], right, strict=True):
        np.testing.assert_array_equal(output.value, theirs, str(case))


def test_a_jobs_own_mpi_calls_see_every_block_and_never_meet_the_blocks_messages():
    def ring(block):
        from mpi4py import MPI

        heard, world = np.zeros(1), MPI.COMM_WORLD
        anything = world.Irecv(heard, MPI.ANY_SOURCE)
        value = block.sendrecv(block.index, (block.index + 1) % 5, source=(block.index - 1) % 5)
        block.Barrier()
        world.Send(np.array([10.0 * world.rank]), (world.rank + 2) % world.size)
        anything.Wait()
        return value, heard[0], world.allreduce(world.rank)

    assert each_block(5, ring) == [((at - 1) % 5, 10.0 * ((at - 2) % 5), 10) for at in range(5)]


def two_receives(block, state):
    cells = np.zeros((2, 4))
    block.Irecv(cells[0], 0), block.Irecv(cells[0, ::-1], 1)


def raises_in_a_callback(block, state):
    compare = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)(lambda *_: 1 // (block.index - 1))
    ctypes.CDLL(None).qsort((ctypes.c_int * 2)(), 2, 4, compare)


def keeps_a_group(block, state, groups=[]):  # noqa: B006
    groups.append(block.Split())
    groups[0].Barrier()


def waits_in_mpi(block, state):
    from mpi4py import MPI

    MPI.COMM_WORLD.Recv(np.zeros(1), (block.index + 1) % 3)


def sends_late(block, state):
    if block.index == 1 and block.iteration == 0:
        time.sleep(0.2)
        block.send(1, 0)


MISTAKES = {
    r'collectives in iteration 0: block 0 called allreduce\("sum"\), but block 2 called allreduce\("max"\)': (
        lambda b, _: b.allreduce(1, "max" if b.index == 2 else "sum") > 9
    ),
    r"block 0 called Allreduce\(3 of float64.*block 1 called Allreduce\(4 of": (
        lambda b, _: b.Allreduce(*2 * [np.ones(3 + b.index)])
    ),
    "block [12] called Barrier, but block 0 returned without": lambda b, _: b.index and b.Barrier(),
    "block 0 called Barrier, but block 2 returned without": lambda b, _: b.index < 2 and b.Barrier(),
    r'allreduce\("sum"\) failed in iteration 0: one block gave': lambda b, _: b.allreduce([1] * b.index),
    "in iteration 0, block 1 sent a message that block 0 never received": sends_late,
    "block 2 sent a message that block 2 never received": lambda b, _: b.index == 2 and b.send(1, 2),
    "deadlock in iteration 0: block 1 waits in recv for block 2 with tag 7": (
        lambda b, _: b.recv(source=2, tag=7) if b.index == 1 else b.Barrier()
    ),
    r"deadlock in iteration 0: block 0 waits in an MPI call at test_calls.py:\d+": waits_in_mpi,
    "two receives fill the same array": two_receives,
    "without a Wait for 1 of the requests": lambda b, _: b.Irecv(np.zeros(1), 0) and None,
    "from block ., an array of float32 cannot fill one of int32": (
        lambda b, _: b.Sendrecv(np.ones(1, "f4"), b.index, 0, np.ones(1, "i4"), b.index)
    ),
    "has 800008 bytes, but the array has 800000": (
        lambda b, _: b.Sendrecv(np.ones(100_001), 2 - b.index, 0, np.ones(100_000), 2 - b.index)
    ),
    "only by the hook that it was passed to": lambda b, _: ThreadPoolExecutor().submit(b.Barrier).result(),
    "(?s)failed in iteration 1.*a group lasts only until": keeps_a_group,
    "(?s)block 1 failed in iteration 0.*ZeroDivisionError": raises_in_a_callback,
    "`step` returned a value of type float": lambda b, _: 0.5,
    "block . cannot be moved or saved after iteration 0": lambda b, state: state.update(seen=set()),
    "killed by SIGABRT in block 1, iteration 0": lambda b, _: b.index == 1 and os.abort(),
}


@pytest.mark.parametrize("message", MISTAKES)
def test_a_mistake_in_a_step_fails_with_its_cause(message):
    with pytest.raises(JobError, match=message):
        ebbtide.run(job_of(3, MISTAKES[message]), max_iterations=5)


@pytest.mark.parametrize(
    ("hooks", "message"),
    [
        ({"cache": lambda block: block.Barrier()}, "the constant and cache hooks cannot communicate"),
        ({"constant": lambda block: [1], "cache": lambda block: block.constant.append(2)}, "constant is read-only"),
        ({"result": lambda block, _: block.emit(1)}, "(?s)failed in result.*cannot emit"),
        ({"result": lambda block, _: block.index and block.send(1, 0)}, "block 1 sent a message that block 0 never"),
        ({"setup": lambda block: block.index and block.Barrier()}, "in setup: block 1 called Barrier, but block 0 ret"),
    ],
)
def test_a_mistake_in_another_hook_fails_with_its_cause(hooks, message):
    with pytest.raises(JobError, match=message):
        ebbtide.run(job_of(2, lambda block, state: True, **hooks))


def test_a_block_that_sleeps_while_the_others_wait_is_no_deadlock():
    assert each_block(3, lambda block: time.sleep(2 * (block.index == 1)) or block.allreduce(1)) == [3, 3, 3]
