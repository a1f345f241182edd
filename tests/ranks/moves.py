"""Runs the class `Probe` of a folder's `probe.py` in several ways, each in processes of its own.

A probe has optional methods `build()`, `start(block)` and `cache(block)`, and `see(block)`, which each step calls. What
its blocks saw is compared with `plainly`: one plain process for each block, as in `reference.py`.
"""

import json
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import textwrap
import time
from pathlib import Path
from types import SimpleNamespace

BLOCKS, STEPS_IN_A_PROCESS, PROCESSES = 3, 4, 3
STEPS = STEPS_IN_A_PROCESS * PROCESSES
BASE = f"""
import ctypes, os, subprocess, tempfile, time
import numpy as np
import ebbtide

class Base(ebbtide.Job):
    blocks = {BLOCKS}
    def __init__(self): self.build()
    def build(self): pass
    def start(self, block): pass
    def setup(self, block):
        self.start(block)
        return []
    def step(self, block, seen):
        seen.append(repr(self.see(block)))
        block.Barrier()
        return block.iteration + 1 >= {STEPS}
    def result(self, block, seen): return block.gather(seen)
"""


def write_probe(folder, body, top=""):
    methods = textwrap.indent(textwrap.dedent(body), "    ")
    (folder / "probe.py").write_text(f"{BASE}\n{textwrap.dedent(top)}\nclass Probe(Base):\n{methods}")


def _call(folder, how, *arguments):
    from ebbtide.job.process.environment import ENVIRONMENT

    with tempfile.TemporaryDirectory() as temporary:
        copy = shutil.copytree(folder, f"{temporary}/code")
        os.mkdir(f"{temporary}/tmp")
        environment = os.environ | ENVIRONMENT | {"TMPDIR": f"{temporary}/tmp"}
        command = [sys.executable, "-X", "faulthandler", __file__, how, *map(str, arguments)]
        done = subprocess.run(command, cwd=copy, env=environment, capture_output=True, text=True)
    assert not done.returncode, f"status {done.returncode}: {done.stderr}"
    return json.loads(done.stdout.splitlines()[-1])


def plainly(folder):
    return _call(folder, "plain")


def by_run(folder):
    """What two calls of `ebbtide.run` on one job saw."""
    return _call(folder, "run")


def moved(folder, between=lambda: None, inherits=""):
    """All blocks share a process. They are built again in it, and in later ones. Returns a text if the job stops."""
    with tempfile.TemporaryDirectory() as temporary:
        for number in range(PROCESSES):
            if isinstance(seen := _call(folder, "moved", f"{temporary}/saved", number, inherits), str):
                break
            between()
    return seen


def _construct():
    sys.path.insert(0, "")
    import probe

    return probe.Probe()


def _alone(index):
    from ebbtide.job.ranks import construction

    os.environ["TMPDIR"] = tempfile.tempdir = tempfile.mkdtemp()
    with construction.unrecorded():  # so that none of its calls of `malloc` is watched
        job = _construct()
    block = SimpleNamespace(index=index, iteration=-1, constant=None, Barrier=lambda: None)
    block.cache = job.cache(block)
    seen = job.setup(block)
    for block.iteration in range(STEPS):
        job.step(block, seen)
    return seen


def _plain():
    import multiprocessing
    from concurrent.futures import ProcessPoolExecutor

    seen = []
    for index in range(BLOCKS):
        with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
            seen.append(pool.submit(_alone, index).result())
    return seen


def _run():
    import ebbtide

    job = _construct()
    return [ebbtide.run(job).result for _ in range(2)]


def _causes(error):
    return [error, *_causes(error.__cause__)] if error else []


def _moved(file, number, inherits):
    import gc

    from ebbtide.job.api import JobError
    from ebbtide.job.engine.core import Engine, Stage
    from ebbtide.job.loading.program import Program
    from ebbtide.job.local import perform
    from ebbtide.job.mpi_guard import refuse_mpi
    from ebbtide.job.ranks.losses import LostError
    from ebbtide.job.ranks.rank import ProgramRanks

    def leave(index):
        held = engine.remove(index)
        saved = held.state, b"".join(held.save_variables())
        held.rank.close()
        return saved

    def arrive(index, state, variables, inherits=""):
        held = engine.build(index, None, new_constant=bool(inherits))
        engine.adopt(held, state, memoryview(variables), inherits=inherits or None)

    refuse_mpi()
    first, blocks = int(number) * STEPS_IN_A_PROCESS, range(BLOCKS)
    try:
        engine = Engine(ProgramRanks(Program(".", "probe.py:Probe").__enter__(), {}), time.perf_counter)
        if first:
            for index, saved in sorted(pickle.loads(Path(file).read_bytes()).items(), reverse=int(number) == 1):
                arrive(index, *saved, inherits)
        else:
            perform(Stage.SETUP, -1, {engine: blocks})
        for iteration in range(first, first + STEPS_IN_A_PROCESS):
            perform(Stage.STEP, iteration, {engine: blocks})
            if iteration == first:
                for held in engine.held.values():
                    held.save_variables()
            elif iteration == first + 1:
                arrive(index := int(number) % BLOCKS, *leave(index))
            gc.collect()
        saved = {index: leave(index) for index in blocks}
    except JobError as error:
        return f"{'lost' if any(type(one) is LostError for one in _causes(error)) else 'failed'}: {error}"
    Path(file).write_bytes(pickle.dumps(saved))
    return [state for state, _ in saved.values()]


if __name__ == "__main__":
    sys.dont_write_bytecode = True
    print(json.dumps({"plain": _plain, "run": _run, "moved": _moved}[sys.argv[1]](*sys.argv[2:])), flush=True)
    os._exit(0)  # as a worker ends
