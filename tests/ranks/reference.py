"""`python reference.py JOB FOLDER` prints the job's result, as found with one plain process for each block.

With `run` as a third argument, it prints what `ebbtide.run` finds instead.
"""

import json
import multiprocessing
import sys
from types import SimpleNamespace

import ebbtide


def construct():
    import jobs

    return getattr(jobs, sys.argv[1])(sys.argv[2])


def run_alone(index):
    job = construct()
    block = SimpleNamespace(index=index, iteration=-1, Barrier=lambda: None, gather=lambda value: value)
    block.constant = job.constant(block)
    block.cache = job.cache(block)
    state = job.setup(block)
    if block.constant:
        state["u"] = state["u"].copy()  # a constant is read-only, so Ebbtide copies any part of it in a first state
    for block.iteration in range(job.iterations):
        job.step(block, state)
    return job.result(block, state)


if sys.argv[3:] == ["run"]:
    print(json.dumps(ebbtide.run(construct()).result))
else:
    with multiprocessing.get_context("fork").Pool(maxtasksperchild=1) as pool:
        print(json.dumps(pool.map(run_alone, range(4), chunksize=1)))
