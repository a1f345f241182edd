"""Variables that Python and the loader read only as a process starts."""

import os
import subprocess

import pytest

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
        patch.setenv("PYTHONOPTIMIZE", "1")
        for name in "PYTHONPATH", "LD_LIBRARY_PATH":
            patch.setenv(name, str(elsewhere), prepend=os.pathsep)
        job = client.submit(f"{project}/looking.py:Looking", workers=1).id
        client.wait(job, 120)
        return client.result(job)


@pytest.mark.parametrize("variable", ["PYTHONPATH", "LD_LIBRARY_PATH", "PYTHONOPTIMIZE"])
def test_blocks_obey_a_variable_that_is_read_at_a_start(took_effect, variable):
    assert took_effect[variable]
