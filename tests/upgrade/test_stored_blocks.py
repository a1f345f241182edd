"""Ranks go on from what 0.5.0 saved if its variables are plain, and otherwise ask for a start from setup.

`python -m tests.upgrade.test_stored_blocks FILE` tries every job in another file from `make_stored_blocks.py`.
"""

import json
import lzma
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from ebbtide import JobError
from ebbtide.job.params import same
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.rank.local import LocalRanks
from tests.corpus.harness import HABITS
from tests.corpus.writing import installed

STORED = Path(__file__).with_name("blocks-0.5.0.xz")


def read(file):
    return msgspec.msgpack.decode(lzma.decompress(Path(file).read_bytes()))


def second_half(name, saved=()):
    """What the job gives, if it goes on from those blocks or else runs from setup."""
    with tempfile.TemporaryDirectory() as top:
        (folder := Path(top, "job")).mkdir()
        HABITS[name](folder)
        plan = json.loads((folder / "plan.json").read_text())
        spec, half = (
            JobSpec("job", plan["target"], plan["params"], plan["size"], Limits(1, 1, 1), "fixed"),
            plan["steps"] // 2,
        )
        path = {"PYTHONPATH": os.pathsep.join([*sys.path, str(installed(folder))])}
        with mock.patch.dict(os.environ, path), LocalRanks(spec.blocks, subprocess.DEVNULL) as ranks:
            for end in ranks.ends:
                end.start(spec, str(folder))
            for end, pieces in zip(ranks.ends, saved, strict=False):
                end.adopt(*pieces)
            ranks.wait() if saved else ranks.setup()
            for iteration in range(half if saved else 0, plan["steps"]):
                ranks.step(iteration)
            outcome = ranks.finish(plan["steps"])
    return outcome.digest, outcome.result, [tuple(output) for output in outcome.outputs if output[0] >= half]


def resumes_rightly(name, saved):
    return same(second_half(name, saved), second_half(name))


@pytest.mark.parametrize(
    "name",
    [
        *("whole_solvers.example-integrate", "whole_solvers.port-RareGlobalNoise"),
        *("packages.state-counter", "packages.state-list", "packages.state-tally", "packages.state-array"),
    ],
)
def test_a_job_with_plain_variables_goes_on(name):
    assert resumes_rightly(name, read(STORED)[name])


@pytest.mark.parametrize(
    "name",
    ["python_objects.kept-UnusualAttributes", "compiled_libraries.static_counter", "process_settings.setting-umask"],
)
def test_a_job_with_anything_else_does_not(name):
    with pytest.raises(JobError, match=r"an earlier release saved the job, and block . had changed"):
        second_half(name, read(STORED)[name])


if __name__ == "__main__":
    for name, saved in read(sys.argv[1]).items():
        try:
            print(name, "not saved" if not saved else "right" if resumes_rightly(name, saved) else "WRONG", flush=True)
        except JobError as error:
            print(name, " ".join(str(error).split())[-200:], flush=True)
