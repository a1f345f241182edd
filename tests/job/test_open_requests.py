"""What a job does to an array between `Isend` or `Irecv` and its `Wait` has one outcome at every size."""

import numpy as np
import pytest

from ebbtide import JobError, Request
from tests.job.rig import assert_same_bits_anywhere, job_of, run_on_workers, run_plainly

SIZES = [4, 1 << 15]  # a message that is copied, and one that is read in place


def final(function):
    """What `function` returns in each of three blocks in a ring, which must be the same wherever they run."""

    def step(block, state):
        state["value"] = function(block, (block.index - 1) % 3, (block.index + 1) % 3)
        return True

    outcome = assert_same_bits_anywhere(lambda: job_of(3, step))
    return [state["value"] for state in outcome.states]


def fails_anywhere(step, message):
    for run in run_plainly, run_on_workers:
        with pytest.raises(JobError, match=message):
            run(job_of(3, step))


@pytest.mark.parametrize("size", SIZES)
def test_the_array_of_an_irecv_changes_only_in_its_wait(size):
    def peek(block, left, right):
        first, second = np.zeros(size), np.zeros(size)
        requests = [block.Irecv(first, left), block.Irecv(second, left)]
        block.Send(np.full(size, 1.0), right)
        block.Send(np.full(size, 2.0), right)
        block.Barrier()
        seen = [first.max(), second.max()]
        for request in reversed(requests):
            request.Wait()
            seen += [first.max(), second.max()]
        return seen

    assert final(peek) == [[0, 0, 0, 2, 1, 2]] * 3


@pytest.mark.parametrize("size", SIZES)
def test_a_blocking_receive_takes_the_message_after_those_of_earlier_irecvs(size):
    def mixed(block, left, right):
        first, second = np.full(size + 1, -1.0), np.zeros(size)
        request = block.Irecv(first, left)
        block.Send(np.full(size, 1.0), right)
        block.Send(np.full(size, 2.0), right)
        block.Recv(second, left)
        request.Wait()
        return [first[0], first[-2], first[-1], second[0]]

    assert final(mixed) == [[1, 1, -1, 2]] * 3


@pytest.mark.parametrize("size", SIZES)
def test_receives_that_overlap_in_part_fill_their_arrays_in_the_order_of_their_waits(size):
    def overlap(block, left, right):
        u = np.zeros(size + 1)
        requests = [block.Irecv(u[:-1], left, 1), block.Irecv(u[1:], right, 2)]
        sends = [block.Isend(np.full(size, 2.0), left, 2), block.Isend(np.full(size, 1.0), right, 1)]
        Request.Waitall([*sends, *reversed(requests)])
        return [u[0], u[1], u[-2], u[-1]]

    assert final(overlap) == [[1, 1, 1, 2]] * 3


@pytest.mark.parametrize("size", SIZES)
def test_a_row_is_sent_as_it_was_while_a_ghost_column_crosses_it(size):
    def halo(block, left, right):
        u, row = np.ones((3, size)), np.zeros(size)
        requests = [block.Irecv(u[:, 0], left, 1), block.Irecv(row, left, 2), block.Isend(u[1], right, 2)]
        Request.Waitall([*requests, block.Isend(np.full(3, 7.0), right, 1)])
        return [u[1, 0], row[0]]

    assert final(halo) == [[7, 1]] * 3


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("waits", [True, False])
def test_an_isend_sends_its_array_as_it_was_at_the_call(size, waits):
    def changed(block, left, right):
        u, received, requests = np.zeros(size), np.ones((3, size)), []
        for value in (0.0, 0.0, 5.0):
            u[-1] = value
            requests.append(block.Isend(u, right))
        u += 1
        block.Barrier()
        for row in received:
            block.Recv(row, left)
        block.Barrier()
        u -= 1
        Request.Waitall(requests if waits else [])
        return received.sum(axis=1).tolist()

    assert final(changed) == [[0, 0, 5]] * 3


@pytest.mark.parametrize("second", ["Irecv", "Recv"])
def test_two_receives_into_views_of_the_same_cells_fail_the_job(second):
    def step(block, state):
        u = np.zeros((2, 1))
        if block.index:
            block.Send(np.ones(1), 0)
        else:
            Request.Waitall([block.Irecv(u[0], 1), getattr(block, second)(u[0], 2) or Request()])
        return True

    fails_anywhere(step, "fill the same array")


def test_messages_of_unlike_types_are_not_taken_out_of_order():
    def step(block, state):
        if block.index == 1:
            block.Send(np.array([1.0]), 0)
            block.Send(np.array([2]), 0)
        elif block.index == 0:
            block.Recv(np.zeros(1, int), 1)
            block.Recv(np.zeros(1), 1)
        return True

    fails_anywhere(step, "an array of float64 cannot fill one of int64")


@pytest.mark.parametrize("op", ["sum", "max"])
def test_allreduce_takes_a_dtype_that_is_equal_to_another_blocks_but_not_the_same_object(op):
    def reduce(block, left, right):
        dtype = np.dtype(float, copy=True) if block.index else np.dtype(float)
        buffer = np.ones(3, dtype)
        block.Allreduce(buffer, buffer, op)
        return buffer.tolist()

    assert final(reduce) == [[3.0 if op == "sum" else 1.0] * 3] * 3
