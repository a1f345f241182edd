"""Makes one drawn call of MPI for each seed, with drawn datatypes, at lengths around those where protocols change.

For each, rank 0 prints what it was, whether all ranks hold what a model expects, and a checksum of all that they hold.
The arguments are the first seed, the end, and the kinds of call.
"""

import ctypes
import random
import sys
import zlib
from typing import NamedTuple

import numpy as np
from mpi4py import MPI

WORLD = MPI.COMM_WORLD
RANK, RANKS = WORLD.rank, WORLD.size
LEFT, RIGHT = (RANK - 1) % RANKS, (RANK + 1) % RANKS
LIMITS = 64, 4096, 8192, 65280, 65536, 100 << 10, 128 << 10, 256 << 10
ROUNDINGS = 0, 0x400, 0x800, 0xC00
NUMBERS = {
    "i1": MPI.INT8_T,
    "i2": MPI.SHORT,
    "i4": MPI.INT,
    "f4": MPI.FLOAT,
    "f8": MPI.DOUBLE,
    "c16": MPI.C_DOUBLE_COMPLEX,
}
PAIRS = {"f8": MPI.DOUBLE_INT, "i8": MPI.LONG_INT, "i2": MPI.SHORT_INT, "i4": MPI.TWOINT}


class Cell(NamedTuple):
    name: str
    type: MPI.Datatype
    dtype: np.dtype

    @property
    def offsets(self):
        """Of the bytes that are not padding."""
        fields = self.dtype.fields.values() if self.dtype.names else [(self.dtype, 0)]
        return np.concatenate([start + np.arange(field.itemsize) for field, start in fields])


class Layout(NamedTuple):
    name: str
    count: int
    type: MPI.Datatype
    places: np.ndarray  # of the cells, in the order in which they travel

    def of(self, cells):
        return [cells.view(np.uint8), self.count, self.type]


def draw_cell(chance, kinds):
    kind = chance.choice(kinds)
    if kind == "number":
        name = chance.choice(list(NUMBERS))
        return Cell(name, NUMBERS[name], np.dtype(name))
    if kind == "pair":
        name = chance.choice(list(PAIRS))
        return Cell(f"pair of {name}", PAIRS[name], np.dtype([("value", name), ("index", "i4")], align=True))
    names = chance.choices(list(NUMBERS), k=chance.randint(2, 3))
    lengths = chance.choices([1, 2, 3], k=len(names))
    dtype = np.dtype([("", name, (length,)) for name, length in zip(names, lengths, strict=True)], align=True)
    starts = [start for _, start in dtype.fields.values()]
    record = MPI.Datatype.Create_struct(lengths, starts, [NUMBERS[name] for name in names])
    return Cell(f"record of {names} {lengths}", record.Create_resized(0, dtype.itemsize).Commit(), dtype)


def draw_shape(chance, cell, limits=LIMITS):
    """Rows and their width. Often the last cell is the one that straddles a limit."""
    cells = chance.choice(limits) // len(cell.offsets) + 1
    rows = chance.choice([1, 2, 4, 7, cells // 3 + 1, cells])
    return rows, max(1, (cells + chance.choice([0, 0, -1, 1, chance.randrange(cells)])) // rows)


def draw_layout(chance, cell, rows, width):
    """Its cells lie within the first `2 * rows * width`."""
    name = chance.choice(["plain", "contiguous", "vector", "resized", "subarray", "shuffled", "reversed", "scattered"])
    starts, count = np.arange(rows) * width, 1
    if name == "plain":
        datatype, count = cell.type, rows * width
    elif name == "contiguous":
        datatype, count = cell.type.Create_contiguous(width), rows
    elif name == "vector":
        datatype, starts = cell.type.Create_vector(rows, width, 2 * width), 2 * starts
    elif name == "resized":
        datatype = cell.type.Create_contiguous(width).Create_resized(0, 2 * width * cell.dtype.itemsize)
        starts, count = 2 * starts, rows
    elif name == "subarray":
        datatype, starts = cell.type.Create_subarray([2 * rows, width], [rows, width], [rows, 0]), starts + rows * width
    else:
        room = 2 * rows if name == "scattered" else rows
        starts = starts[::-1] if name == "reversed" else np.array(chance.sample(range(room), rows)) * width
        datatype = cell.type.Create_indexed_block(width, starts.tolist())
    places = (starts[:, None] + np.arange(width)).ravel()
    return Layout(name, count, datatype if name == "plain" else datatype.Commit(), places)


def filled(cell, length, *seed):
    """Small whole numbers, so that any sum of two is exact."""
    cells, generator = np.zeros(length, cell.dtype), np.random.default_rng(seed)
    for part in [cells[name] for name in cell.dtype.names] if cell.dtype.names else [cells]:
        part[...] = generator.integers(1, 60, part.shape)
    return cells


def without_padding(cell, cells):
    return cells.view(np.uint8).reshape(len(cells), -1)[:, cell.offsets].tobytes()


def buffered(chance, seed):
    """Records, in more than one fragment."""
    cell = draw_cell(chance, ["record"])
    rows, width = draw_shape(chance, cell, [limit for limit in LIMITS if limit > 64 << 10])
    sent, taken = (draw_layout(chance, cell, rows, width) for _ in range(2))
    return transfer(chance.choice(["Bsend", "Ibsend", "Bsend_init"]), cell, rows, width, sent, taken, seed)


def two_sided(chance, seed):
    cell = draw_cell(chance, ["number", "pair", "record", "record"])
    rows, width = draw_shape(chance, cell)
    sent, taken = (draw_layout(chance, cell, rows, width) for _ in range(2))
    call = chance.choice(["Send", "Ssend", "Bsend", "Isend", "Ibsend", "Bsend_init", "Sendrecv", "Bcast"])
    return transfer(call, cell, rows, width, sent, taken, seed)


def transfer(call, cell, rows, width, sent, taken, seed):
    length, sender = 2 * rows * width, 0 if call == "Bcast" else LEFT
    own, held, expected = filled(cell, length, seed, RANK), filled(cell, length, seed), filled(cell, length, seed)
    if call == "Sendrecv":
        WORLD.Sendrecv(sent.of(own), RIGHT, 0, taken.of(held), LEFT)
    elif call == "Bcast":
        WORLD.Bcast(taken.of(held) if RANK else sent.of(own))
    else:
        receive = WORLD.Irecv(taken.of(held), LEFT)
        send = getattr(WORLD, call)(sent.of(own), RIGHT)
        if call == "Bsend_init":
            send.Start()
        MPI.Request.Waitall([receive, send or MPI.REQUEST_NULL])
        if call == "Bsend_init":
            send.Free()
    if sender != RANK:
        expected[taken.places] = filled(cell, length, seed, sender)[sent.places]
    name = f"{call} of {rows}x{width} {cell.name}, {sent.name} to {taken.name}"
    return name, without_padding(cell, held), without_padding(cell, expected)


def combined(operation, held, given):
    if operation == "MAXLOC":
        is_tie = given["value"] == held["value"]
        return np.where((given["value"] > held["value"]) | is_tie & (given["index"] < held["index"]), given, held)
    return held + given if operation == "SUM" else given if operation == "REPLACE" else held


def one_sided(chance, seed):
    call = chance.choice(["Put", "Get", "Accumulate", "Raccumulate", "Get_accumulate", "Rget_accumulate"])
    cell = draw_cell(chance, ["number", "pair", "record"] if call in ("Put", "Get") else ["number", "pair"])
    rows, width = draw_shape(chance, cell)
    origin, result, target = (draw_layout(chance, cell, rows, width) for _ in range(3))
    fetches = call.lower().lstrip("r").startswith("get")
    arithmetic = "MAXLOC" if cell.dtype.names else "SUM"
    operation = chance.choice([arithmetic, arithmetic, "REPLACE", *["NO_OP"] * fetches])
    operation = {"Put": "REPLACE", "Get": "NO_OP"}.get(call, operation)
    epoch = chance.choice(["lock", "lock and flush", "lock all", *["fence"] * (not call.startswith("R"))])
    steps = chance.choice([[0], [1], [1, 2]] if operation == "NO_OP" else [[0], [1], [1]])  # to the targets
    length, peers = 2 * rows * width, [(RANK + step) % RANKS for step in steps]
    own, held = filled(cell, length, seed, RANK, 1), filled(cell, length, seed, RANK, 2)
    fetched = [filled(cell, length, seed) for _ in peers]

    window = MPI.Win.Create(held.view(np.uint8), comm=WORLD)
    if epoch == "fence":
        window.Fence()
    elif epoch == "lock all":
        window.Lock_all()
    requests = []
    for peer, room in zip(peers, fetched, strict=True):
        if epoch in ("lock", "lock and flush"):
            window.Lock(peer, MPI.LOCK_SHARED)
        buffers = [*[origin.of(own)] * (call != "Get"), *[result.of(room)] * fetches]
        options = {} if call in ("Put", "Get") else {"op": getattr(MPI, operation)}
        requests.append(getattr(window, call)(*buffers, peer, (0, target.count, target.type), **options))
    seen = []
    if epoch == "fence":
        window.Fence()
    elif epoch == "lock all":
        window.Unlock_all()
    for peer, room in zip(peers, fetched, strict=True):
        if epoch != "fence" and epoch != "lock all":
            (window.Unlock if epoch == "lock" else window.Flush)(peer)
        seen.append(without_padding(cell, room))
    for peer in peers if epoch == "lock and flush" else ():
        window.Unlock(peer)
    try:
        MPI.Request.Waitall(list(filter(None, requests)))
    except MPI.Exception:  # as under MPICH's own mpiexec, for some long transfers
        seen.append(b"failed")
    window.Free()

    expected = [filled(cell, length, seed) for _ in peers]
    for peer, room in zip(peers, expected, strict=True) if fetches else ():
        room[result.places] = filled(cell, length, seed, peer, 2)[target.places]
    after, given = filled(cell, length, seed, RANK, 2), filled(cell, length, seed, (RANK - steps[0]) % RANKS, 1)
    after[target.places] = combined(operation, after[target.places], given[origin.places])
    name = f"{call} {operation} of {rows}x{width} {cell.name}, {origin.name}, {result.name} and {target.name}"
    holds = b"".join([*seen, without_padding(cell, held)])
    return f"{name}, {epoch} {steps}", holds, b"".join(without_padding(cell, one) for one in [*expected, after])


def reduction(chance, seed):
    """No model knows the order of a sum, so only the checksum counts. Ranks may round in different ways."""
    name, operation = chance.choice(["f4", "f8", "c16"]), chance.choice(["SUM", "SUM", "PROD"])
    call, count = chance.choice(["Allreduce", "Allreduce", "Scan"]), chance.choice([1, 2, 3, 8, 50, 300, 5000])
    roundings = chance.choices(ROUNDINGS[: chance.choice([1, 4])], k=RANKS)
    own = (np.random.default_rng([seed, RANK]).normal(size=count) * (1 + 0.3j if name == "c16" else 1)).astype(name)
    held, libm = np.zeros_like(own), ctypes.CDLL("libm.so.6")
    libm.fesetround(roundings[RANK])
    getattr(WORLD, call)(own, held, getattr(MPI, operation))
    libm.fesetround(0)
    return f"{call} {operation} of {count} {name}, rounded {roundings}", held.tobytes(), None


if __name__ == "__main__":
    MPI.Attach_buffer(bytearray(16 << 20))
    for seed in range(int(sys.argv[1]), int(sys.argv[2])):
        chance = random.Random(seed)
        name, holds, expected = globals()[chance.choice(sys.argv[3:])](chance, seed)
        reports = WORLD.gather((holds == expected, zlib.crc32(holds)))
        if RANK == 0:
            verdict = (
                "unjudged" if expected is None else "right" if all(is_right for is_right, _ in reports) else "wrong"
            )
            print(f"{seed}: {name}: {verdict} {[checksum for _, checksum in reports]}", flush=True)
