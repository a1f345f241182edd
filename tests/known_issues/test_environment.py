"""Known issues with the variables and packages of a job's submitter."""

import os
import subprocess
import sys

import pytest

from ebbtide.client.submission import JobConfig, prepare

LOOKING = """
import ctypes, importlib.util
import ebbtide

def loads(name):
    try:
        return bool(ctypes.CDLL(name))
    except OSError:
        return False

class Looking(ebbtide.Job):
    blocks = 1

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        return {
            "PYTHONPATH": importlib.util.find_spec("submitters_module") is not None,
            "LD_LIBRARY_PATH": loads("libsubmitters.so"),
            "PYTHONOPTIMIZE": not __debug__,
        }
"""


@pytest.fixture(scope="module")
def took_effect(shared_cluster, tmp_path_factory):
    """Whether a job felt each variable. They are set after the cluster is up, so only the submitter has them."""
    project, elsewhere = tmp_path_factory.mktemp("project"), tmp_path_factory.mktemp("elsewhere")
    (project / "looking.py").write_text(LOOKING)
    (elsewhere / "submitters_module.py").touch()
    subprocess.run(["cc", "-shared", "-xc", os.devnull, "-o", elsewhere / "libsubmitters.so"], check=True)
    with pytest.MonkeyPatch.context() as patch, shared_cluster.client() as client:
        patch.delenv("EBBTIDE_RUNTIME", raising=False)
        patch.setenv("PYTHONOPTIMIZE", "1")
        for name in "PYTHONPATH", "LD_LIBRARY_PATH":
            patch.setenv(name, str(elsewhere), prepend=os.pathsep)
        job = client.submit(f"{project}/looking.py:Looking", workers=1).id
        client.wait(job, 120)
        return client.result(job)


@pytest.mark.xfail(reason="the worker's process has started before they are set", raises=AssertionError, strict=True)
@pytest.mark.parametrize("variable", ["PYTHONPATH", "LD_LIBRARY_PATH", "PYTHONOPTIMIZE"])
def test_greenlet_blocks_obey_a_variable_that_is_read_at_a_start(took_effect, variable):
    assert took_effect[variable]


@pytest.mark.xfail(reason="only the build of a job's class finds imports", raises=AssertionError, strict=True)
def test_a_python_program_names_its_packages_for_comparison(tmp_path, monkeypatch):
    (tmp_path / "solver.py").write_text("import numpy\nfrom mpi4py import MPI\n")
    monkeypatch.chdir(tmp_path)
    packages = prepare(JobConfig(command=[sys.executable, "solver.py"], workers=2)).environment.packages
    assert "numpy" in packages
