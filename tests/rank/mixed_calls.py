"""A rank that mixes the calls which C makes with those that it leaves to Python, and checks every answer."""

import ctypes
import random
import sys

import numpy as np

from ebbtide.job.reductions import reduce_all
from ebbtide.rank import mpi_lifetime
from ebbtide.rank.block import RankBlock
from ebbtide.rank.hook import Hook
from ebbtide.rank.trees import pack_names

SIZES = 0, 1, 511, 512, 513, 9000, 100_000  # of floats: round the longest short body, and beyond a ring


def reduce_floats(block, draw):
    offers = [draw.uniform(-1, 1) * 10.0 ** draw.randint(-8, 8) for _ in range(block.count)]
    for _ in range(draw.randrange(3)):
        offers[draw.randrange(block.count)] = draw.choice([10**9, -(10**9), np.nan, np.float32(1.1), True])
    if is_boxed := draw.random() < 0.2:
        offers = [draw.choice([0.0, -0.0]) for _ in offers]
    op, boxer = draw.choice(["sum", "min", "max"]), draw.randrange(block.count)
    answer = block.allreduce(
        np.float64(offers[boxer]) if is_boxed and block.index == boxer else offers[block.index], op
    )
    expected = reduce_all(op, offers)
    assert repr(answer) == repr(np.float64(expected) if is_boxed else expected)


def pass_arrays(block, draw):
    """Some receives have room to spare or gaps, so C must leave their messages, in order, to Python."""
    shift = draw.randrange(block.count)
    source, requests, checks = (block.index - shift) % block.count, [], []
    for number in range(4):
        size, tag, spare, stride = draw.choice(SIZES), draw.randrange(2), *draw.choice([(0, 1), (0, 1), (1, 1), (0, 2)])
        sent, filled = np.arange(size) + block.index + number / 8, np.full((size + spare) * stride, -1.0)[::stride]
        requests += block.Irecv(filled, source, tag), block.Isend(sent, (block.index + shift) % block.count, tag)
        sent[:] = -2
        checks.append((filled, np.append(np.arange(size) + source + number / 8, [-1.0] * spare)))
    for request in draw.sample(requests, len(requests)):
        request.Wait()
    assert all(np.array_equal(*pair) for pair in checks)


def transpose(block, draw):
    cells, blocks = np.arange(draw.choice(SIZES[:-1])), np.arange(block.count)[:, None]
    sent = cells + blocks / 64 + block.index * 1e6
    block.Alltoall(sent, filled := np.empty_like(sent))
    assert np.array_equal(filled, cells + block.index / 64 + blocks * 1e6)


def wait_beside_mpi(block, draw):
    """One block joins the barrier only once MPI, within the others' wait, has finished a reduction of its own."""
    late, total = draw.randrange(block.count), np.empty(100_000)
    request = MPI.COMM_WORLD.Iallreduce(ones := np.ones_like(total), total)
    if block.index == late:
        request.Wait()
    block.Barrier()
    request.Wait()
    assert np.array_equal(total, ones * block.count)


mpi_lifetime.start_mpi()
from mpi4py import MPI  # noqa: E402

hook = Hook(MPI.COMM_WORLD.rank, sys.exit, ctypes.c_int64(), int)
world, chance = RankBlock(MPI.COMM_WORLD, hook, None), random.Random(0)
for iteration in range(int(sys.argv[1])):
    hook.places = tuple(pack_names(random.choices(range(tier), k=world.count)) for tier in (2, 4))  # each block's own
    world._begin(iteration, in_result=iteration % 4 == 3)  # such a hook ends by counting the unreceived messages
    half = world.Split(world.index % 2, -world.index)
    for group in world, half:
        for act in [reduce_floats] * 10 + [pass_arrays, transpose]:
            act(group, random.Random(chance.random()))
    wait_beside_mpi(world, chance)
    world._conclude()
print("done")
mpi_lifetime.end_mpi_at_exit()
