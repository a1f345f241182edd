"""Compares `ebbtide.run`, in which each job runs alone from its own files, with the plain run of the corpus."""

import os
import pickle
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.corpus.harness import Trial, Verdict, difference

MAIN = """
import importlib, json, pickle, ebbtide
plan = json.load(open("plan.json"))
module, _, name = plan["target"].partition(".py:")
outcome = ebbtide.run_for(plan["steps"], getattr(importlib.import_module(module), name), **plan["params"])
left = {f"state {index}": state for index, state in enumerate(outcome.states)}
with open("left", "wb") as file:
    pickle.dump(left | {"result": outcome.result, "emitted": list(map(tuple, outcome.outputs))}, file)
"""


def _judge_one(name, plain, folder, elsewhere):
    environment = os.environ | {"PYTHONPATH": str(elsewhere / "site-packages")}
    done = subprocess.run([sys.executable, "-c", MAIN], cwd=folder, env=environment, capture_output=True, text=True)
    if done.returncode:
        return Verdict("stopped", done.stderr)
    left = pickle.loads((folder / "left").read_bytes())
    plain["emitted"].sort(key=lambda output: output[:2])  # a company takes several of a member's steps at once
    found = difference(name, {thing: plain[thing] for thing in left}, left)
    return Verdict("differs", found) if found else Verdict("right")


def judge_runs(names):
    with tempfile.TemporaryDirectory() as top:
        trial = Trial(names, Path(top))
        members = zip(names, trial.run_plainly(), trial.elsewhere, strict=True)
        return {name: _judge_one(name, plain, trial.shipped / place.name, place) for name, plain, place in members}
