"""Ranks do not go on from what 0.5.0 saved, unless the user says that its states are enough."""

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

SOUND = "whole_solvers.example-integrate"


def stored(name):
    return msgspec.msgpack.decode(lzma.decompress(Path(__file__).with_name("blocks-0.5.0.xz").read_bytes()))[name]


def second_half(name, saved=(), inherits=None):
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
            for end, (state, variables, _) in zip(ranks.ends, saved, strict=False):
                end.adopt(state, variables, inherits)
            ranks.wait() if saved else ranks.setup()
            for iteration in range(half if saved else 0, plan["steps"]):
                ranks.step(iteration)
            outcome = ranks.finish(plan["steps"])
    return outcome.digest, outcome.result, [tuple(output) for output in outcome.outputs if output[0] >= half]


# 0.5.0 saved no trace of the first one's counter, so its checkpoint looks as sound as the second's.
@pytest.mark.parametrize("name", ["compiled_state.count_in_a_package", SOUND])
def test_a_job_repeats_from_setup(name):
    with pytest.raises(JobError, match="an earlier release saved the job, and its checkpoint does not show"):
        second_half(name, stored(name))


def test_another_job_starts_from_the_states_only_with_new_variables():
    with pytest.raises(JobError, match=r"an earlier release saved the job from which.*--variables new"):
        second_half(SOUND, stored(SOUND), "changed")
    assert same(second_half(SOUND, stored(SOUND), "new"), second_half(SOUND))
