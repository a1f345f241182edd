"""Calls to make both under `mpiexec` and in a job. As a script, it pickles what real mpi4py gives for each."""

import pickle
import sys
from functools import partial
from itertools import product

import numpy as np

LAYOUTS = {
    "C": lambda a: a.copy("C"),
    "F": lambda a: a.copy("F"),
    "flat": lambda a: a.flatten(),
    "C slice": lambda a: np.concatenate([a, a], -1).copy("C")[..., : a.shape[-1]],
    "F slice": lambda a: np.concatenate([a, a]).copy("F")[: len(a)],
    "reversed": lambda a: a[::-1].copy()[::-1],
}
NUMBERS = ["?", "i1", "u2", "i4", "i8", "q", "u8", "f4", "f8", "g", "c8", "c16"]
DTYPES = [*NUMBERS, "f2", ">f8", ">i4", "M8[s]", "M8[ms]", "m8[s]", "S4", "S8", "U2", "V8"]
DTYPES += ["i4,f4", "f4,i4", [("ρ", "i4"), ("u", "f4")], [("v", "f4", 2)]]  # noqa: RUF001
OPS = {"sum": "SUM", "prod": "PROD", "min": "MIN", "max": "MAX", "all": "LAND", "any": "LOR"}


def numbers(rank, shape=(4, 6), dtype="f8"):
    return ((np.arange(np.prod(shape)).reshape(shape) * 7 + 3 * rank) % 101).astype(dtype)


def sendrecv(comm, ops, sent, target):
    comm.Sendrecv(sent, 1 - comm.rank, recvbuf=target, source=1 - comm.rank)


def receive_first(comm, ops, sent, target):
    requests = [comm.Irecv(each, 1 - comm.rank) for each in (np.empty_like(target, shape=2), target)]
    comm.Barrier()
    comm.Send(np.zeros(2, target.dtype), 1 - comm.rank)
    requests.append(comm.Isend(sent, 1 - comm.rank))
    for request in requests:
        request.Wait()


def send_first(comm, ops, sent, target):
    request = comm.Isend(sent, 1 - comm.rank)
    comm.Barrier()
    comm.Recv(target, 1 - comm.rank)
    request.Wait()


def bcast(comm, ops, sent, target):
    comm.Bcast(target if comm.rank else sent)


# Each call, and what NumPy shows that it should leave in rank 1's target, given what the two ranks send.
CALLS = {
    "Sendrecv": (sendrecv, lambda a, b: a),
    "Irecv": (receive_first, lambda a, b: a),
    "Isend": (send_first, lambda a, b: a),
    "Bcast": (bcast, lambda a, b: a),
    "Allreduce": (lambda comm, ops, sent, target: comm.Allreduce(sent, target, ops["sum"]), np.add),
    "Alltoall": (
        lambda comm, ops, sent, target: comm.Alltoall(sent, target),
        lambda a, b: np.concatenate([a[len(a) // 2 :], b[len(b) // 2 :]]),
    ),
}


def move(call, layouts, dtypes, shape, comm, ops):
    """`layouts` has the two arrays of rank 0, and then those of rank 1."""
    sent = LAYOUTS[layouts[2 * comm.rank]](numbers(comm.rank, shape, dtypes[0]))
    target = LAYOUTS[layouts[2 * comm.rank + 1]](np.zeros(shape, dtypes[1]))
    if hasattr(comm, "py2f"):  # one rank that refuses its buffer would leave the other waiting
        refused = not all(a.flags.forc for a in ([(sent, target)[comm.rank]] if call == "Bcast" else [sent, target]))
        if any(comm.allgather(refused)):
            raise BufferError
    CALLS[call][0](comm, ops, sent, target)
    return target


def reduce_array(op, dtype, size, comm, ops):
    comm.Allreduce(numbers(comm.rank, size, dtype), target := np.zeros(size, dtype), ops[op])
    return target


def split(colors, keys, comm, ops):
    group = comm.Split(colors[comm.rank], keys[comm.rank])
    return group.allgather(comm.rank) if group else None


def with_values(layout, dtype, comm, ops):
    value, other = LAYOUTS[layout](numbers(comm.rank, dtype=dtype)), 1 - comm.rank
    moved = [comm.sendrecv(value, other, source=other), comm.bcast(value), comm.scatter([value, value[::-1]])]
    return np.stack([*moved, *comm.allgather(value), *comm.alltoall([value, value]), comm.allreduce(value)])


PAIRS = list(product(LAYOUTS, repeat=2))
SHAPES = [(4, 6), (4, 4), (4, 2, 3), (120, 100)]  # the last is large enough for a zero-copy send
MOVES = [(call, pair * 2, ("f8", "f8"), shape) for call in CALLS for pair in PAIRS for shape in SHAPES]
MOVES += [(call, (a, a, b, b), ("f8", "f8"), (4, 6)) for call in CALLS for a, b in PAIRS if a != b]
MOVES += [(call, (layout,) * 4, (dtype, dtype), (4, 6)) for call in CALLS for layout in LAYOUTS for dtype in DTYPES]
OTHERS = [partial(reduce_array, *case) for case in product(OPS, NUMBERS, (1, 5, 40))]
OTHERS += [partial(split, *case) for case in product([(0, 0), (3, 1), (-32766, 2), (-32766,) * 2], [(0, 0), (1, -1)])]
OTHERS += [partial(with_values, *case) for case in product(LAYOUTS, ["i1", "f4", ">f8", "c16"])]

if __name__ == "__main__":
    from mpi4py import MPI

    def attempt(case):
        try:
            return case(MPI.COMM_WORLD, {op: getattr(MPI, name) for op, name in OPS.items()})
        except (BufferError, KeyError, TypeError, ValueError, MPI.Exception):
            return "refused"

    outcomes = [attempt(partial(move, *case)) for case in MOVES], [attempt(case) for case in OTHERS]
    if MPI.COMM_WORLD.rank == 1:
        with open(sys.argv[1], "wb") as file:
            pickle.dump(outcomes, file)
