"""The right answers, worked out with neither Ebbtide nor MPI."""

import functools
import mmap
import multiprocessing
import os

import numpy as np

from benchmarks.peers.stencil import SHAPES, digest, initial, row_hashes, span, sweep


@functools.cache
def stencil_answer(size: str, sweeps: int) -> str:
    """One grid in shared memory. Each process sweeps some of its rows, since one alone would take minutes."""
    rows, cols = SHAPES[size]
    grids = np.frombuffer(mmap.mmap(-1, 2 * (rows + 2) * cols * 8)).reshape(2, rows + 2, cols)
    grids[0] = initial(0, rows, cols)
    context, count = multiprocessing.get_context("fork"), min(len(os.sched_getaffinity(0)), 16)
    barrier = context.Barrier(count)

    def work(low: int, high: int) -> None:
        for done in range(sweeps):
            sweep(grids[done % 2, low : high + 2], grids[1 - done % 2, low : high + 2])
            barrier.wait()

    processes = [context.Process(target=work, args=span(rows, count, number)) for number in range(count)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return digest([row_hashes(grids[sweeps % 2, 1:-1])])
