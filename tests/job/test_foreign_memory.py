"""Calls on memory at which blocks take turns: a library's static arrays, and a kernel's arrays on the C stack."""

import subprocess

import pytest

KERNEL = """
static double cells[2][1 << 15];
void in_statics(void (*use)(double *)) { use(cells[0]); }
void on_stack(void (*use)(double *)) { double cells[2][1 << 15]; use(cells[0]); }
"""

JOB = """
import ctypes
from pathlib import Path

import numpy as np

import ebbtide

library = ctypes.CDLL(str(Path(__file__).with_name("libcells.so")))
Use = ctypes.CFUNCTYPE(None, ctypes.POINTER(ctypes.c_double))


class Calls(ebbtide.Job):
    blocks = 4

    def __init__(self, where="in_statics"):
        self.where = where

    def setup(self, block):
        return {"wrong": []}

    def step(self, block, state):
        def use(cells):
            for size in (8, 1 << 15):
                self.try_calls(block, *np.ctypeslib.as_array(cells, (2, 1 << 15))[:, :size], state["wrong"])

        getattr(library, self.where)(Use(use))
        return True

    def try_calls(self, block, out, into, wrong):
        me, left, right = block.index, (block.index - 1) % 4, (block.index + 1) % 4

        def nonblocking():
            ebbtide.Request.Waitall([block.Irecv(into, left), block.Isend(out, right)])

        calls = {
            "Sendrecv": (lambda: block.Sendrecv(out, right, recvbuf=into, source=left), left),
            "Isend": (nonblocking, left),
            "Alltoall": (lambda: block.Alltoall(out, into), np.repeat(np.arange(4), len(out) // 4)),
            "Allreduce": (lambda: block.Allreduce(out, into), 6),
            "exchange": (lambda: np.copyto(into, block.exchange({left: out, right: out})[left]), left),
            "alltoall": (lambda: np.copyto(into, block.alltoall([out] * 4)[left]), left),
        }
        for name, (call, expected) in calls.items():
            out[:], into[:] = me, -1
            call()
            if (into != expected).any() or (out != me).any():
                wrong.append(f"{name} of {len(out)}")

    def result(self, block, state):
        return block.gather(state["wrong"])
"""


@pytest.mark.parametrize("workers", [1, 4])
@pytest.mark.parametrize("where", ["in_statics", "on_stack"])
def test_every_call_uses_its_own_blocks_memory(shared_cluster, tmp_path, where, workers):
    (tmp_path / "cells.c").write_text(KERNEL)
    (tmp_path / "calls.py").write_text(JOB)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "libcells.so", "cells.c"], cwd=tmp_path, check=True)
    with shared_cluster.client() as client:
        job = client.submit(f"{tmp_path}/calls.py:Calls", {"where": where}, workers=workers, policy="fixed")
        assert client.wait(job.id, 120).state == "completed", client.job(job.id).error
        assert client.result(job.id) == [[]] * 4
