"""Ranks go on from what 0.5.0 saved if its variables are plain, and otherwise ask for a start from setup.

`python -m tests.rank.test_older_checkpoints` tries every job of `ports.py`.
"""

import pickle
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from ebbtide import JobError
from ebbtide.job import selection, values
from ebbtide.rank.local import LocalRanks
from tests.launcher.rig import python_spec
from tests.rank import ports

SAVED_AT, ITERATIONS = 70, 130
SAVE = """
import pickle, sys, time
from ebbtide.job import values
from ebbtide.job.engine.core import Engine, Stage
from ebbtide.job.loading.program import Program
from ebbtide.job.local import perform
from ebbtide.job.ranks.rank import ProgramRanks
folder, entry, out, iterations = sys.argv[1:]
engine = Engine(ProgramRanks(Program(folder, entry).__enter__(), {"out": out}), time.perf_counter)
for iteration in range(-1, int(iterations)):
    perform(Stage.SETUP if iteration < 0 else Stage.STEP, iteration, {engine: range(engine.blocks)})
held = [engine.held[index] for index in range(engine.blocks)]
pieces = [(values.dumps(one.state), b"".join(one.save_variables()), values.dumps(one.constant)) for one in held]
pickle.dump(pieces, open(out + ".saved", "wb"))
"""


def run(name, out, saved=()):
    spec = python_spec(f"ports.py:{name}", ports.Ring.blocks, out=str(out))
    with LocalRanks(spec.blocks, subprocess.DEVNULL) as ranks:
        for end in ranks.ends:
            end.start(spec, str(Path(__file__).parent))
        for end, pieces in zip(ranks.ends, saved, strict=False):
            end.adopt(*pieces)
        ranks.wait() if saved else ranks.setup()
        for iteration in range(SAVED_AT if saved else 0, ITERATIONS):
            ranks.step(iteration)
        outcome = ranks.finish(ITERATIONS)
    return outcome.digest, values.dumps(outcome.result)


def resumes_rightly(name, folder):
    words = [Path(__file__).parent, f"ports.py:{name}", folder / "old", str(SAVED_AT)]
    with selection.using("greenlets"):
        subprocess.run([sys.executable, "-c", SAVE, *words], check=True, capture_output=True)
    return run(name, folder / "old", pickle.loads((folder / "old.saved").read_bytes())) == run(name, folder / "plain")


@pytest.mark.parametrize("name", ["RareGlobalNoise", "PreviousSlope", "MeanField"])
def test_a_job_with_plain_variables_goes_on(tmp_path, name):
    assert resumes_rightly(name, tmp_path)


def test_a_job_with_anything_else_does_not(tmp_path):
    with pytest.raises(JobError, match=r"an earlier release saved the job, and block . had changed .*block\.cache"):
        resumes_rightly("PingPong", tmp_path)


if __name__ == "__main__":
    for kind in *ports.Slip.__subclasses__(), *ports.Idiom.__subclasses__():
        with tempfile.TemporaryDirectory() as top:
            try:
                print(kind.__name__, "right" if resumes_rightly(kind.__name__, Path(top)) else "WRONG")
            except (JobError, subprocess.CalledProcessError) as error:
                print(kind.__name__, str(error)[-150:])
