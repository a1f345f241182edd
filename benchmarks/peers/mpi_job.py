"""The stencil as an MPI program: `mpi_job.py MODE DIR SIZE ARG`. The modes are:

sleep     ARG iterations
solver    ARG iterations, each of $SWEEPS sweeps and $REDUCTIONS reductions
restart   ARG iterations from the last checkpoint in DIR, and then a new checkpoint
prespawn  grows to ARG ranks, which were started beforehand, and shrinks back
"""

import os
import sys

import numpy as np
from mpi4py import MPI
from stencil import SHAPES, Pacer, T, commit, compute, digest, load, log, now, row_hashes, save, span, sweep

mode, d, size, arg = *sys.argv[1:4], int(sys.argv[4])
rows, cols = shape = SHAPES[size]
PHASE = 4


def exchange(c, a):
    r, n = c.rank, c.size
    up, down = (r - 1 if r else MPI.PROC_NULL), (r + 1 if r < n - 1 else MPI.PROC_NULL)
    MPI.Request.Waitall([c.Irecv(a[0], up), c.Irecv(a[-1], down), c.Isend(a[1], up), c.Isend(a[-2], down)])


def solve(c, a, count, sweeps, reductions):
    b, mine, out, pacer = np.zeros(a.shape), np.zeros(1), np.zeros(1), Pacer()
    for k in range(1, count + 1):
        for phase in range(reductions):
            sweeping = phase % (reductions // sweeps) == 0
            if sweeping:
                exchange(c, a)
            since = now()
            if sweeping:
                mine[0] = sweep(a, b)
                a, b = b, a
            pacer.fill(k, T / reductions, since)
            c.Allreduce(mine, out, MPI.MAX)
        if c.rank == 0:
            log(d, k=k, n=c.size, t=now(), compute=T)
    return a, count * sweeps


def iterate(c, a, done, count):
    r, n = c.rank, c.size
    b, out = np.zeros(a.shape), np.zeros(2)
    for k in range(done + 1, done + count + 1):
        exchange(c, a)
        c.Allreduce(np.array(compute(a, b)), out, MPI.MAX)
        a, b = b, a
        if r == 0:
            log(d, k=k, n=n, t=now(), compute=out[1])
    return a, k


def redistribute(c, a, old, new):
    def layout(mine, other):
        lo, hi = span(rows, mine, c.rank)
        cut = [(max(lo, low), min(hi, h)) for low, h in (span(rows, other, q) for q in range(c.size))]
        return [max(0, y - x) * cols for x, y in cut], [(x - lo + 1) * cols if x < y else 0 for x, y in cut]

    lo, hi = span(rows, new, c.rank)
    b = np.zeros((hi - lo + 2, cols))
    c.Alltoallv([a, layout(old, new), MPI.DOUBLE], [b, layout(new, old), MPI.DOUBLE])
    return b


def finish(c, a, k):
    parts = c.gather(row_hashes(a[1:-1]))
    if c.rank == 0:
        log(d, final=k, digest=digest(parts))


w, parent = MPI.COMM_WORLD, MPI.Comm.Get_parent()
if mode == "prespawn":
    child = parent != MPI.COMM_NULL
    if child:
        inter, small, a, k = parent, parent.remote_size, np.zeros((2, cols)), PHASE
        inter.Barrier()
    else:
        small, inter = w.size, w.Spawn(sys.executable, sys.argv, arg - w.size)
        inter.Barrier()
        a, k = iterate(w, load(d, shape, small, w.rank)[1], 0, PHASE)
    big = inter.Merge(child)
    a, k = iterate(big, redistribute(big, a, small, arg), k, PHASE)
    a = redistribute(big, a, arg, small)
    big.Free()
    inter.Disconnect()
    if not child:
        finish(w, *iterate(w, a, k, PHASE))
elif mode == "solver":
    sweeps, reductions = int(os.environ["SWEEPS"]), int(os.environ["REDUCTIONS"])
    finish(w, *solve(w, load(d, shape, w.size, w.rank)[1], arg, sweeps, reductions))
else:
    k, a = load(d, shape, w.size, w.rank)
    a, k = iterate(w, a, k, arg)
    if mode == "restart" and k < 3 * arg:
        save(d, k, w.rank, a)
        w.Barrier()
        if w.rank == 0:
            commit(d, k, w.size)
    else:
        finish(w, a, k)
