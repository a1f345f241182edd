"""The jobs of the corpus that are whole classes already. Only `python -m tests.rank.corpus` collects this file."""

import importlib.util
import inspect
from pathlib import Path

import pytest

from ebbtide.examples.cg import ConjugateGradients
from ebbtide.examples.heat import Heat
from ebbtide.examples.integrate import Integrate
from ebbtide.examples.relax import Relax
from tests.job.calls import EveryCall
from tests.rank import ports
from tests.rank.corpus import conclude
from tests.rank.judge import judge
from tests.ranks import jobs
from tests.ranks.conftest import folder, library  # noqa: F401


def run(kind, params, limit, elsewhere):
    file, blocks = Path(inspect.getfile(kind)), params.get("blocks") or kind.blocks
    conclude(judge(file.parent, f"{file.name}:{kind.__name__}", blocks, params, limit, elsewhere))


@pytest.mark.parametrize("kind", [*ports.Slip.__subclasses__(), *ports.Idiom.__subclasses__()])
def test_a_port(kind, tmp_path):
    if kind.needs and not importlib.util.find_spec(kind.needs):
        pytest.skip(f"it needs {kind.needs}")
    run(kind, {"out": str(tmp_path / "out")}, 0, tmp_path)


@pytest.mark.parametrize("kind", [*jobs.Right.__subclasses__(), *jobs.Refused.__subclasses__(), jobs.StateInAPackage])
def test_a_job_with_variables(kind, folder):  # noqa: F811
    run(kind, {"folder": str(folder)}, 0, folder)


@pytest.mark.parametrize("kind", [Heat, ConjugateGradients, Relax, Integrate])
def test_an_example(kind, tmp_path):
    run(kind, {"blocks": 23}, 30, tmp_path)


def test_every_call(tmp_path):
    run(EveryCall, {"blocks": 7, "iterations": 24}, 0, tmp_path)
