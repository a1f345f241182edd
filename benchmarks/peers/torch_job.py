"""torch_job.py DIR SIZE, under torchrun. Checkpoints every iteration, inside the 0.5 s."""

import os
import sys
from functools import partial

import numpy as np
import torch
import torch.distributed as dist
from stencil import SHAPES, commit, compute, digest, load, log, now, row_hashes, save

d, shape = sys.argv[1], SHAPES[sys.argv[2]]
dist.init_process_group("gloo")
r, n = dist.get_rank(), dist.get_world_size()
k, a = load(d, shape, n, r)
b, t = np.zeros(a.shape), torch.from_numpy
while True:
    ops = []
    for peer, halo, edge in ((r - 1, 0, 1), (r + 1, -1, -2)):
        if 0 <= peer < n:
            ops += [dist.irecv(t(a[halo]), peer), dist.isend(t(a[edge]), peer)]
    for op in ops:
        op.wait()
    k += 1
    out = t(np.array([*compute(a, b, extra=partial(save, d, k, r, b)), os.path.exists(f"{d}/stop")]))
    dist.all_reduce(out, dist.ReduceOp.MAX)
    a, b = b, a
    if r == 0:
        commit(d, k, n)
        log(d, k=k, n=n, t=now(), compute=out[1].item(), pid=os.getpid())
    if out[2]:
        break
parts = [None] * n
dist.all_gather_object(parts, row_hashes(a[1:-1]))
if r == 0:
    log(d, final=k, digest=digest(parts))
dist.destroy_process_group()
