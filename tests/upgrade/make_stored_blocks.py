"""Makes the file for `test_stored_blocks.py`, from the jobs of the corpus that match the patterns:

    RELEASE/bin/python -m tests.upgrade.make_stored_blocks tests/upgrade/blocks-0.5.0.xz PATTERN...

Each job takes half of its steps in 0.5.0's engine. Then its blocks are saved as that release's workers saved them.
"""

import fnmatch
import importlib
import json
import lzma
import os
import sys
import tempfile
import time
from pathlib import Path

import msgspec

from ebbtide.job import values
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.loading.program import Program
from ebbtide.job.local import perform
from ebbtide.job.ranks.rank import ProgramRanks
from tests.corpus.writing import HABITS, installed


def save(name, folder):
    HABITS[name](folder)
    os.chdir(folder)
    sys.path.append(str(installed(folder)))
    plan = json.loads(Path("plan.json").read_text())
    engine = Engine(ProgramRanks(Program(".", plan["target"]).__enter__(), plan["params"]), time.perf_counter)
    for iteration in range(-1, plan["steps"] // 2):
        perform(Stage.SETUP if iteration < 0 else Stage.STEP, iteration, {engine: range(engine.blocks)})
    held = [engine.held[index] for index in range(engine.blocks)]
    return [
        (values.dumps(one.readable_state), b"".join(one.save_variables()), values.dumps(one.constant)) for one in held
    ]


def saved_by_a_child(name):
    """None if the release cannot run the job."""
    with tempfile.TemporaryDirectory() as top:
        (folder := Path(top, "job")).mkdir()
        if not os.fork():
            try:
                Path(top, "saved").write_bytes(msgspec.msgpack.encode(save(name, folder)))
            finally:
                os._exit(0)
        os.wait()
        return msgspec.Raw(Path(top, "saved").read_bytes()) if Path(top, "saved").exists() else None


if __name__ == "__main__":
    for file in Path("tests/corpus/habits").glob("*.py"):
        importlib.import_module(f"tests.corpus.habits.{file.stem}")
    saved = {name: saved_by_a_child(name) for pattern in sys.argv[2:] for name in fnmatch.filter(HABITS, pattern)}
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(saved)))
