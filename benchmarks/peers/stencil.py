"""The job that Ebbtide and its peers all run: a five-point Jacobi stencil on strips of rows, with a zero boundary."""

import hashlib
import json
import os
import time
from pathlib import Path

import numpy as np

SHAPES = {"8M": (1024, 1024), "1G": (16384, 8192), "2G": (32768, 8192)}
T = 0.5  # seconds of compute an iteration
now = time.monotonic  # one clock for all processes of a Linux machine


def span(rows, n, r):
    return (rows * r // n, rows * (r + 1) // n) if r < n else (rows, rows)


def initial(lo, hi, cols):
    """Rows lo..hi, with one halo row above and one below."""
    a = np.zeros((hi - lo + 2, cols))
    np.multiply.outer(np.arange(lo, hi) * 37 % 101 + 1.0, np.arange(cols) * 53 % 103 / 7, out=a[1:-1])
    a[:, 0] = a[:, -1] = 0
    return a


def sweep(a, b):
    """One sweep from a into b, in cache-sized blocks. Returns the largest change."""
    res, step = 0.0, max(1, 32768 // a.shape[1])
    for i in range(1, len(a) - 1, step):
        j = min(i + step, len(a) - 1)
        t = a[i - 1 : j - 1, 1:-1] + a[i + 1 : j + 1, 1:-1]
        t += a[i:j, :-2]
        t += a[i:j, 2:]
        t *= 0.25
        b[i:j, 1:-1] = t
        t -= a[i:j, 1:-1]
        res = max(res, np.abs(t, out=t).max())
    return res


def compute(a, b, extra=None):
    """One real sweep, then `extra`, then sleep until `T` has passed. Returns the largest change, and the time taken."""
    t0 = now()
    res = sweep(a, b)
    if extra:
        extra()
    time.sleep(max(0, t0 + T - now()))
    return res, now() - t0


class Pacer:
    """Fills each stretch of real work up to its cost by sleeping. An oversleep comes off the iteration's next one."""

    def __init__(self):
        self.iteration, self.owed = None, 0.0

    def fill(self, iteration, cost, since):
        owed = cost + (self.owed if iteration == self.iteration else 0.0)
        if (left := since + owed - now()) > 0:
            time.sleep(left)
        self.iteration, self.owed = iteration, since + owed - now()


def row_hashes(rows):
    return b"".join(hashlib.sha256(r).digest() for r in rows)


def digest(parts):
    return hashlib.sha256(b"".join(parts)).hexdigest()


def log(d, **kw):
    with open(f"{d}/log", "a") as f:
        f.write(json.dumps(kw) + "\n")


def save(d, k, r, a):
    fd = os.open(f"{d}/ck{k % 3}.{r}", os.O_WRONLY | os.O_CREAT)
    assert os.write(fd, a[1:-1]) == a[1:-1].nbytes
    os.close(fd)


def commit(d, k, n):
    with open(f"{d}/meta.new", "w") as f:
        json.dump([k, n], f)
    os.replace(f"{d}/meta.new", f"{d}/meta")


def load(d, shape, n, r):
    """Returns (iteration, strip): from the last checkpoint, else the initial state."""
    rows, cols = shape
    lo, hi = span(rows, n, r)
    if not os.path.exists(f"{d}/meta"):
        return 0, initial(lo, hi, cols)
    k, old = json.loads(Path(d, "meta").read_text())
    a = np.zeros((hi - lo + 2, cols))
    for q in range(old):
        low, h = span(rows, old, q)
        x, y = max(low, lo), min(h, hi)
        if x < y:
            with open(f"{d}/ck{k % 3}.{q}", "rb") as f:
                f.seek((x - low) * cols * 8)
                f.readinto(a[1 + x - lo : 1 + y - lo])
    return k, a
