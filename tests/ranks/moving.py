"""`python moving.py FILE:CLASS PARAMS...` runs a job twice for each JSON object of parameters, and prints what differs.

The reference gives each block a plain process, in which Ebbtide does nothing. In the other run the blocks share a
process, and go to a fresh one every other iteration. With LOCAL in the environment it is `ebbtide.run`
instead. The job has two blocks, which must not communicate.
"""

import json
import os
import pickle
import runpy
import sys
import tempfile
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

import ebbtide
from ebbtide.job import values
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.loading.program import Program
from ebbtide.job.local import perform
from ebbtide.job.ranks.rank import ProgramRanks

ITERATIONS = 6


def forked(function, *args):
    """Its value, or the text of its error."""
    with tempfile.TemporaryFile() as file:
        if not (pid := os.fork()):
            try:
                os.dup2(2, 1)
                pickle.dump(function(*args), file)
            except BaseException:
                pickle.dump(traceback.format_exc()[-1500:], file)
            file.flush()
            os._exit(0)
        os.waitpid(pid, 0)
        file.seek(0)
        return pickle.loads(file.read() or pickle.dumps("it crashed"))


def alone(file, name, params, index):
    ebbtide.once = lambda function, *args: function(*args)
    sys.path.insert(0, str(file.parent))
    job, emitted = runpy.run_path(str(file), run_name="job")[name](**params), []
    block = SimpleNamespace(index=index, iteration=-1, emit=emitted.append)
    block.constant = job.constant(block)
    block.cache = job.cache(block)
    state = job.setup(block)
    for block.iteration in range(ITERATIONS):
        job.step(block, state)
    return emitted


def segment(file, name, params, first, saved):
    """Returns each block's output and what it then saves. A loss is returned as its text."""
    engine = Engine(ProgramRanks(Program(file.parent, f"{file.name}:{name}").__enter__(), params), time.perf_counter)
    blocks = range(engine.blocks)
    try:
        for index, (constant, state, variables) in reversed(saved.items()):
            held = engine.build(index, values.loads_apart(constant))
            engine.adopt(held, values.loads_apart(state), memoryview(variables))
        if not saved:
            perform(Stage.SETUP, -1, {engine: blocks})
        for iteration in (first, first + 1):
            perform(Stage.STEP, iteration, {engine: blocks})
            variables = {index: b"".join(engine.held[index].save_variables()) for index in blocks}
    except ebbtide.JobError as error:
        if loss := engine.loss_behind(error):
            return f"lost: {loss}"
        raise
    held = [engine.held[index] for index in blocks]
    saved = {
        i: (values.dumps(one.constant), values.dumps(one.readable_state), variables[i]) for i, one in enumerate(held)
    }
    return [[values.loads(output.value) for output in one.outputs] for one in held], saved


def moved_run(file, name, params):
    emitted, saved = [[], []], {}
    for first in range(0, ITERATIONS, 2):
        if type(outcome := forked(segment, file, name, params, first, saved)) is str:
            return outcome
        emitted, saved = [old + new for old, new in zip(emitted, outcome[0], strict=True)], outcome[1]
    return emitted


def local_run(file, name, params):
    sys.path.insert(0, str(file.parent))
    outputs = ebbtide.run(getattr(__import__(file.stem), name)(**params), ITERATIONS).outputs
    return [[output.value for output in outputs if output.block == index] for index in (0, 1)]


def trial(file, name, params):
    """Returns None if both runs emit the same."""
    if type(emitted := forked(local_run if "LOCAL" in os.environ else moved_run, file, name, params)) is str:
        return emitted
    for index, moved in enumerate(emitted):
        if type(plain := forked(alone, file, name, params, index)) is str:
            return f"in plain Python: {plain}"
        for at, (right, got) in enumerate(zip(plain, moved, strict=True)):
            if right != got:
                return f"block {index} emits {got!r:.300} as value {at}, and not {right!r:.300}"
    return None


if __name__ == "__main__":
    for library in os.environ.get("PRELOAD", "").split():
        __import__(library)
    source, _, name = sys.argv[1].rpartition(":")
    found = {params: trial(Path(source).resolve(), name, json.loads(params)) for params in sys.argv[2:]}
    print(json.dumps({params: what for params, what in found.items() if what}, indent=1))
