"""dask_job.py DIR SIZE SMALL BIG. One strip a worker, pinned; tasks are submitted each iteration.
Scale-up runs in the background; strips are re-cut at the first boundary after all workers are up."""

import sys

import numpy as np
from distributed import Client, LocalCluster, wait
from stencil import SHAPES, compute, digest, initial, log, now, row_hashes, span


def step(a, above, below, busy):
    a = a if a.flags.writeable else a.copy()
    a[0], a[-1] = (0 if above is None else above[1]), (0 if below is None else below[0])
    b = np.zeros(a.shape)
    return b, compute(a, b, busy)


def first(lo, hi, cols):
    return initial(lo, hi, cols), (0, 0)


def advance(s, above, below):
    return step(s[0], above, below, False)


def edges(s):
    return s[0][1].copy(), s[0][-2].copy(), s[1]


def reduce(es):
    return np.max([e[2] for e in es], axis=0)


def cut(s, x, y):
    return s[0][1 + x : 1 + y]


def hashes(s):
    return row_hashes(s[0][1:-1])


def join(ps):
    z = np.zeros((1, ps[0].shape[1]))
    return np.concatenate([z, *ps, z]), (0, 0)


def main(d, size, small, big):
    rows, cols = SHAPES[size]
    with (
        LocalCluster(
            n_workers=small, threads_per_worker=1, host="127.0.0.1", dashboard_address=None, memory_limit=0
        ) as cluster,
        Client(cluster) as c,
    ):

        def on(w, f, *a):
            return c.submit(f, *a, workers=[w], pure=False)

        ws, k = sorted(c.nthreads()), 0
        ss = [on(w, first, *span(rows, small, r), cols) for r, w in enumerate(ws)]
        es = [on(w, edges, s) for w, s in zip(ws, ss, strict=False)]

        def iterate(count):
            nonlocal ss, es, k
            for _ in range(count):
                e = [None, *es, None]
                ss = [on(w, advance, ss[r], e[r], e[r + 2]) for r, w in enumerate(ws)]
                es = [on(w, edges, s) for w, s in zip(ws, ss, strict=False)]
                out = on(ws[0], reduce, es).result()
                k += 1
                log(d, k=k, n=len(ws), t=now(), compute=out[1])

        def recut(new):
            nonlocal ss, es, ws
            old = [span(rows, len(ws), q) for q in range(len(ws))]
            ss = [
                on(
                    w,
                    join,
                    [
                        on(ws[q], cut, ss[q], max(low, lo) - low, min(h, hi) - low)
                        for q, (low, h) in enumerate(old)
                        if max(low, lo) < min(h, hi)
                    ],
                )
                for r, w in enumerate(new)
                for lo, hi in [span(rows, len(new), r)]
            ]
            ws, es = new, [on(w, edges, s) for w, s in zip(new, ss, strict=False)]

        iterate(4)
        cluster.scale(big)
        while len(c.nthreads()) < big:
            iterate(1)
        keep, added = ws, sorted(set(c.nthreads()) - set(ws))
        recut(keep + added)
        iterate(7)
        recut(keep)
        wait(es)
        c.retire_workers(added)
        iterate(4)
        log(d, final=k, digest=digest(c.gather([on(w, hashes, s) for w, s in zip(ws, ss, strict=False)])))


if __name__ == "__main__":
    main(*sys.argv[1:3], *map(int, sys.argv[3:5]))
