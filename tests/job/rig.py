"""Runs a job on several engines whose blocks move at every boundary, as workers would, but in one process."""

import random
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from itertools import count
from pathlib import Path

import ebbtide
from ebbtide.job import values
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.local import perform
from ebbtide.job.outcome import decode_outputs

EXAMPLES = Path(ebbtide.__file__).with_name("examples")


def build_native(folder):
    """Build the compiled example with the command that its docstring gives, and return its target."""
    for name in ("native.py", "native.c"):
        shutil.copy(EXAMPLES / name, folder)
    (command,) = [line for line in (EXAMPLES / "native.py").read_text().splitlines() if line.startswith("    cc ")]
    subprocess.run(command.split(), cwd=folder, check=True)
    return f"{folder}/native.py:Poisson"


def job_of(blocks, step, setup=lambda block: {}, **hooks):
    """A job from plain functions, which take no `self`."""
    methods = {name: staticmethod(hook) for name, hook in {"step": step, "setup": setup, **hooks}.items()}
    return type("Adhoc", (ebbtide.Job,), {"blocks": blocks, **methods})()


def each_block(blocks, function):
    """What `function(block)` returns in each block of a one-iteration job."""

    def step(block, state):
        state["value"] = function(block)
        return True

    return [state["value"] for state in ebbtide.run(job_of(blocks, step)).states]


def run_scattered(make: Callable[[], ebbtide.Job], seed: int, sizes=(1, 3, 8, 120)):
    """Return (encoded result, iterations, encoded outputs, digest), with a new random layout for every stage."""
    chance = random.Random(seed)
    with ExitStack() as stack:
        blocks = make().blocks
        engines = [stack.enter_context(closing(Engine(make(), time.perf_counter))) for _ in range(max(sizes))]
        homes = {}

        def scatter():
            members = chance.sample(engines, chance.choice(sizes))
            crew = {}
            for index in range(blocks):
                new = chance.choice(members) if seed % 2 else members[index * len(members) // blocks]
                if homes.get(index, new) is not new:
                    held = homes[index].remove(index)
                    built = new.build(index, values.loads(values.dumps(held.constant)))
                    new.adopt(built, values.loads(bytearray().join(values.dump_state(held.state))), None, held.outputs)
                homes[index] = new
                crew.setdefault(new, []).append(index)
            return crew

        perform(Stage.SETUP, -1, scatter())
        iterations = 1 + next(number for number in count() if perform(Stage.STEP, number, scatter()))
        digest = values.digest(values.checksum(values.dump_state(homes[i].held[i].state)) for i in range(blocks))
        perform(Stage.RESULT, iterations, scatter())
        outputs = decode_outputs(item for i in range(blocks) for item in homes[i].held[i].outputs)
        return homes[0].result, iterations, values.dumps(list(map(tuple, outputs))), digest


def assert_same_bits_anywhere(make, seeds=(0, 1), **options):
    outcome = ebbtide.run(make())
    outputs = values.dumps(list(map(tuple, outcome.outputs)))
    for seed in seeds:
        expected = values.dumps(outcome.result), outcome.iterations, outputs, outcome.digest
        assert run_scattered(make, seed, **options) == expected
    return outcome
