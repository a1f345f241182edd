"""Runs a job on several engines whose blocks move at every boundary, as workers would, but in one process."""

import shutil
import subprocess
from pathlib import Path

import ebbtide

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
