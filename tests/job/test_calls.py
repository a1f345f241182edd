"""The calls that have mpi4py's names."""

import re

import numpy as np
import pytest

import ebbtide
from ebbtide import JobError
from tests.job.calls import EveryCall
from tests.job.rig import assert_same_bits_anywhere, each_block, job_of, run_scattered
from tests.runtime.stage import Stage


@pytest.mark.parametrize("blocks", [1, 2, 7, 12])
def test_every_call_gives_the_same_bits_at_every_size(blocks):
    assert_same_bits_anywhere(lambda: EveryCall(blocks), seeds=range(4), sizes=(1, 2, 5, 12))


def test_every_call_on_simulated_workers_through_resizes():
    stage = Stage(EveryCall(13, 8), 4)
    for workers in (13, 2):
        stage.run_to(1)
        stage.resize(workers)
    stage.finish_right()
    assert stage.term == 1


def test_an_array_of_any_layout_and_type_fills_one_like_it():
    arrays = [np.arange(6.0).reshape(2, 3).T, np.zeros((0, 3)), np.array(2j), np.array(["2020"], "M8[D]")]

    def copy(block):
        copies = [np.empty_like(array) for array in arrays]
        for array, target in zip(arrays, copies, strict=True):
            block.Sendrecv(array, 0, recvbuf=target, source=0)
        return copies

    assert all(map(np.array_equal, each_block(1, copy)[0], arrays))


def test_sums_of_tuples_keep_the_types_of_their_items():
    got = each_block(3, lambda block: block.allreduce((0.5, np.float64(1) if block.index == 1 else 1.0)))
    assert {(total, tuple(map(type, total))) for total in got} == {((1.5, 3.0), (float, np.float64))}


def test_a_large_value_is_copied_when_sent_even_if_the_next_block_reuses_its_memory():
    def make():
        scratch = np.empty(20_000)

        def filled(block):
            scratch[:] = block.index
            return scratch

        def step(block, state):
            others = [index for index in range(block.count) if index != block.index]
            heard = block.exchange(dict.fromkeys(others, filled(block)))
            assert [array[-1] for array in heard.values()] == others
            for arrays in (block.gather(filled(block)), block.alltoall([filled(block)] * block.count)):
                assert arrays is None or [array[-1] for array in arrays] == list(range(block.count))
            block.Allreduce(filled(block), scratch)
            assert scratch[-1] == 15
            return True

        return job_of(6, step)

    assert_same_bits_anywhere(make, seeds=range(4), sizes=(2, 3, 6))


def kept_group(block, state):
    block.cache.append(block.Split())
    block.cache[0].Barrier()


def around(block, sent, filled):
    block.Sendrecv(sent, (block.index + 1) % 3, 0, filled, (block.index - 1) % 3)


ONE = np.zeros(1)


@pytest.mark.parametrize(
    ("step", "message"),
    [
        (lambda b, s: b.Recv(ONE.copy(), 1, 7), "deadlock.*block 0 waits in Recv for block 1 with tag 7"),
        (lambda b, s: b.Recv(ONE.copy()), "with any source"),
        (lambda b, s: b.recv(1), "pass the block as source="),
        (lambda b, s: b.Send(ONE, 0), "sent a message that block 0 never received"),
        (lambda b, s: b.Send(np.zeros(1 << 17), 0), "sent a message that block 0 never received"),
        (lambda b, s: b.Send(ONE, 0, -1), "a tag is an int"),
        (lambda b, s: b.Send([ONE, "DOUBLE"], 0), "no datatype or count"),
        (lambda b, s: b.Send(np.array([None]), 0), "not an array of object"),
        (lambda b, s: b.Recv(np.broadcast_to(ONE, 1), 0), "read-only"),
        (lambda b, s: b.Irecv(ONE.copy(), 0) is None, "without a Wait"),
        (lambda b, s: b.Sendrecv(np.zeros(2), b.index, 0, ONE.copy(), b.index), "16 bytes, but the array has 8"),
        (lambda b, s: around(b, np.zeros(1 << 17), np.zeros(1 << 16)), "1048576 bytes, but the array has 524288"),
        (lambda b, s: around(b, np.zeros(2, "i8"), np.zeros(2)), "an array of int64 cannot fill one of float64"),
        (lambda b, s: b.send(1, b.index) or b.Recv(ONE.copy(), b.index), "but has a message for recv from block 0"),
        (lambda b, s: [b.Irecv(ONE, source) for source in (0, 1)], "fill the same array"),
        (lambda b, s: b.Alltoall(np.zeros(3, "i8"), np.zeros(3)), "not 3 of int64 and 3 of float64"),
        (lambda b, s: b.Alltoall(np.zeros(4), np.zeros(4)), "3 equal parts"),
        (lambda b, s: b.Alltoall(*np.zeros((2, 3 + 3 * b.index))), r"block \d called Alltoall\(.*, but block \d"),
        (lambda b, s: b.Allreduce(*np.zeros((2, 1 + b.index))), r"called Allreduce\(\d of float64, \"sum\"\), but"),
        (lambda b, s: b.Allreduce(ONE, np.zeros(1, "f4")), "one size and type"),
        (lambda b, s: b.alltoall([1, 2]), "one item for each of the 3 blocks"),
        (lambda b, s: b.scatter([1, 2, 3], b.index), r"scatter\(root=\d\), but"),
        (lambda b, s: b.Split(b.index % 2).Send(ONE, 2), "this group's blocks are 0 to"),
        (lambda b, s: b.Split().bcast(1, b.index), r"block \d called broadcast\(root=\d\), but block \d"),
        (lambda b, s: (g := b.Split()) and b.index and g.Barrier(), "block 1 waits in Barrier of the group of blocks"),
    ],
)
def test_a_mistake_fails_with_its_cause(step, message):
    with pytest.raises(JobError, match=message) as failure:
        ebbtide.run(job_of(3, step))
    assert re.search(message, str(failure.value.__cause__ or failure.value))  # a traceback quotes the line above
    with pytest.raises(JobError):
        run_scattered(lambda: job_of(3, step), seed=0, sizes=(3,))
    stage = Stage(job_of(3, step), 3)
    assert stage.run(30) and "block" in stage.report.failed


def test_a_group_cannot_be_kept_for_the_next_step():
    with pytest.raises(JobError, match=r"(?s)iteration 1.*call Split again"):
        ebbtide.run(job_of(2, kept_group, cache=lambda block: []))
