"""The calls that have mpi4py's names."""

import numpy as np
import pytest

import ebbtide
from tests.job.calls import EveryCall
from tests.job.rig import assert_same_bits_anywhere, each_block, job_of


@pytest.mark.parametrize("blocks", [1, 2, 7, 12])
def test_every_call_gives_the_same_bits_at_every_size(blocks):
    assert_same_bits_anywhere(lambda: EveryCall(blocks, 8))


def test_every_call_gives_the_digest_of_release_0_5_0():
    """MPI's own reductions agree with that release's order at 8, 12 and 64 blocks, but not at 23."""
    assert ebbtide.run(EveryCall, 23, 4, (1, 500, 9000, 40_000)).digest == "ee04a37ef6667612f2ce436afd0db725"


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


def test_a_large_value_is_copied_when_sent_even_if_its_memory_is_used_again():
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

    assert_same_bits_anywhere(make)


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


def test_an_array_that_a_call_has_used_can_be_resized_in_the_same_hook():
    calls = [
        lambda block, a, b: block.Sendrecv(a, 1 - block.index, recvbuf=b, source=1 - block.index),
        lambda block, a, b: (block.Isend(a, 1 - block.index).Wait(), block.Irecv(b, 1 - block.index).Wait()),
        lambda block, a, b: block.Allreduce(a, b, "max"),
    ]

    def grown(block, call, size):
        sent, received = np.ones(size), np.zeros(size)
        call(block, sent, received)
        sent.resize(1)
        received.resize(size + 1)
        return received[-2:].tolist()

    found = each_block(2, lambda block: [grown(block, call, size) for call in calls for size in (2, 100_000)])
    assert found == [[[1, 0]] * 6] * 2
