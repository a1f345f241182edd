"""A job that makes every call, with small and large messages, and checks what each brings back."""

import os
import time

import numpy as np

import ebbtide


def pattern(block, size, salt=0):
    return np.arange(size) * 0.5 + 1000 * block + salt


def point_to_point(comm, size):
    me, right, left = comm.rank, (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
    first, second, strided = np.empty(size), np.empty(size + 3), np.zeros((size, 2))
    requests = [comm.Irecv(second, left, 2), comm.Irecv(strided[:, 1], source=right)]
    outgoing = [pattern(me, size, 1), pattern(me, size, 2), pattern(me, 2 * size)[::2]]
    requests += [
        comm.Isend(outgoing[0], right, 1),
        comm.Isend(outgoing[1], right, tag=2),
        comm.Isend(outgoing[2], left),
    ]
    ebbtide.Request.Waitall(requests)
    for array in outgoing:
        array[:] = -1
    comm.Recv(first, left, 1)
    assert (first == pattern(left, size, 1)).all() and (second[:size] == pattern(left, size, 2)).all()
    assert (strided[:, 1] == pattern(right, 2 * size)[::2]).all() and not strided[:, 0].any()

    for salt in range(2):  # every block sends first, which MPI would not promise to survive
        comm.Send(pattern(me, size, salt), right)
    for salt in range(2):
        comm.Recv(first, left)
        assert (first == pattern(left, size, salt)).all()
    comm.Sendrecv(first, me - 1, recvbuf=first, source=right if right else None)
    assert (first == pattern(me if right else left, size, 1)).all()

    fortran, face = pattern(me, 3 * size).reshape(size, 3).T, np.zeros((3, 2, size))[:, 0]
    comm.Sendrecv(fortran, right, recvbuf=face, source=left)
    assert (face == pattern(left, 3 * size).reshape(size, 3).T).all()
    comm.Sendrecv(face, left, recvbuf=(back := np.empty_like(fortran)), source=right)
    assert (back == fortran).all()

    comm.send({"array": first}, right, 5)
    kept, first[:] = first.copy(), -1
    assert comm.sendrecv(me, left, source=right) == right
    assert comm.recv(source=left, tag=5)["array"].shape == kept.shape
    heard = comm.exchange({partner: pattern(me, size, partner) for partner in (left, right)})
    assert all((array == pattern(partner, size, me)).all() for partner, array in heard.items())


def collective(comm, size, turn):
    me, blocks, root = comm.rank, range(comm.size), turn % comm.size
    outgoing, incoming = np.stack([pattern(me, size, other) for other in blocks]), np.empty((comm.size, size))
    comm.Alltoall(outgoing, incoming)
    expected = np.stack([pattern(other, size, me) for other in blocks])
    assert (incoming == expected).all() and np.array_equal(comm.alltoall(list(outgoing)), expected)
    comm.Alltoall(incoming, incoming)
    assert (incoming == outgoing).all()

    assert (comm.scatter(list(outgoing) if me == root else None, root) == pattern(root, size, me)).all()
    gathered = comm.gather(outgoing[0] if me % 2 else me, root)
    if me == root:
        assert all(np.all(item == (pattern(at, size) if at % 2 else at)) for at, item in enumerate(gathered))
    assert comm.bcast(me, root) == root and comm.allgather(me) == list(blocks)
    comm.Bcast(outgoing[0], root)
    assert (outgoing[0] == pattern(root, size)).all()
    comm.Barrier()

    operand, total = np.sin(pattern(me, size)) * 10.0 ** (me % 7), np.empty(size)
    comm.Allreduce(operand, total)
    assert total.tobytes() == comm.allreduce(operand).tobytes()
    comm.Allreduce(operand, operand, "max")
    return float(total.sum() + operand.sum())


class EveryCall(ebbtide.Job):
    """Iteration i sends arrays of `sizes[i % len(sizes)]` floats."""

    def __init__(self, blocks=7, iterations=4, sizes=(1, 3, 500, 40_000)):
        self.blocks, self.iterations, self.sizes = blocks, iterations, sizes

    def setup(self, block):
        return {"x": 0.0}

    def step(self, block, state):
        size = self.sizes[block.iteration % len(self.sizes)]
        group = block.Split(block.index % 2, -block.index)
        assert group.allgather(block.index) == list(range(block.index % 2, block.count, 2))[::-1]
        pair = group.Split(None if group.rank > 1 else 0)
        for comm in (block, group, pair) if pair else (block, group):
            point_to_point(comm, size)
            state["x"] = state["x"] / 3 + collective(comm, size, block.iteration)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        return block.gather(state["x"])


class Braked(EveryCall):
    """For real processes. It is slow while the path `brake` exists, so that it lasts until a test has done with it."""

    def __init__(self, blocks, iterations, sizes, block_s=0.0, brake="/"):
        super().__init__(blocks, iterations, sizes)
        self.block_s, self.brake = block_s, brake

    def step(self, block, state):
        if self.block_s and os.path.exists(self.brake):
            time.sleep(10 * self.block_s)
        return super().step(block, state)
