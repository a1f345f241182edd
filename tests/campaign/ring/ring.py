"""An ordinary MPI program: ring.py STEPS WORDS SEED NAP_S [TERMS].

In each step a rank naps, and sums TERMS numbers, or rank 0 eight times as many. Neither changes any result.

Every value depends on every earlier message and on the rank's own files, so anything lost, doubled or stale shows.
"""

import random
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

steps, words, seed = map(int, sys.argv[1:4])
terms = int(sys.argv[5]) if sys.argv[5:] else 0
world = MPI.COMM_WORLD
rank, size = world.rank, world.size
draws = random.Random(seed + rank)
cells = np.random.default_rng([seed, rank]).integers(1 << 62, size=words, dtype=np.uint64)
heard, latest = np.empty_like(cells), Path(f"latest-{rank}.txt")
latest.write_text("0")
with open(f"rows-{rank}.txt", "w") as rows:  # its buffer and its position must both survive
    for step in range(steps):
        hop = 1 + step % 3
        in_flight = [world.Irecv(heard, (rank - hop) % size), world.Isend(cells, (rank + hop) % size)]
        time.sleep(float(sys.argv[4]))
        sum(range(terms if rank else 8 * terms))
        total = world.allreduce(int(cells[0]) % 2**32 + int(latest.read_text()) % 2**32)
        MPI.Request.Waitall(in_flight)
        cells *= np.uint64(6364136223846793005)
        cells += (heard >> 7) + heard.sum(keepdims=True) + np.uint64(total + draws.getrandbits(32))
        print(step, cells[-1], file=rows)
        if step % 7 == rank % 7:
            latest.with_suffix(".new").write_text(str(cells[1]))
            latest.with_suffix(".new").replace(latest)
        if step % size == rank:
            sys.stdout.write(f"{rank} {step} {total}\n")
            sys.stdout.flush()
