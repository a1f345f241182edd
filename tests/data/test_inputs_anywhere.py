"""An `Input` works in the processes that a job starts, and by a path that starts from `__file__`."""

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.local.check_job import check
from tests.job.test_shipping import write

JOB = """
import multiprocessing, subprocess, sys
from pathlib import Path
import ebbtide

HERE = Path(__file__).parent
sys.path.append(str(HERE.parent / "lib"))
import squares

AT_IMPORT = ebbtide.Input(HERE / "field.npy")

def from_global(at):
    return squares.of(AT_IMPORT, at)

class Squares(ebbtide.Job):
    blocks = 1

    def __init__(self):
        self.above = ebbtide.Input(HERE.parent / "field.npy")

    def setup(self, block):
        return []

    def step(self, block, state):
        for method in ("spawn", "fork"):
            with multiprocessing.get_context(method).Pool(1) as pool:
                state += [pool.apply(from_global, [2]), pool.apply(squares.of, [self.above, 2])]
        read = f"import ebbtide; print(ebbtide.Input({str(HERE / 'field.npy')!r})[3])"
        state.append(float(subprocess.check_output([sys.executable, "-c", read], env={})))
        return True

    def result(self, block, state):
        return state
"""


@pytest.fixture
def target(tmp_path):
    write(tmp_path, {"src/job.py": JOB, "lib/squares.py": "def of(field, at): return float(field[at]) ** 2"})
    np.save(tmp_path / "src/field.npy", np.arange(4.0))
    np.save(tmp_path / "field.npy", 10 * np.arange(4.0))
    return f"{tmp_path}/src/job.py:Squares"


def test_on_a_cluster(target, client, tmp_path):
    job = client.submit(target, stall_s=60, include=["../lib"])
    for file in ("src/field.npy", "field.npy"):
        (tmp_path / file).unlink()
    assert client.wait(job.id, 100).state == "completed", client.job(job.id).error
    assert client.result(job.id) == [4, 400, 4, 400, 3]


def test_in_check(target):
    assert check(target, include=["../lib"]).ok


NAMED = """
import os
import ebbtide

class Named(ebbtide.Job):
    blocks = 1

    def __init__(self, folder, second):
        self.inputs = [ebbtide.Input("field.npy")]
        os.chdir(folder)
        self.inputs.append(ebbtide.Input(second))

    def setup(self, block): return {}
    def step(self, block, state): return True
    def result(self, block, state): return [int(one[0]) for one in self.inputs]
"""


def test_a_path_is_never_taken_for_another_file(client, tmp_path):
    write(tmp_path, {"job.py": NAMED, "fine/notes.txt": "", "fine/run/log": ""})
    (tmp_path / "latest").symlink_to("fine/run")
    np.save(tmp_path / "field.npy", [1])
    np.save(tmp_path / "fine/field.npy", [2])
    job = client.wait(client.submit(f"{tmp_path}/job.py:Named", {"folder": "fine", "second": "field.npy"}).id, 100)
    assert client.result(job.id) == [1, 2]
    with pytest.raises(JobError, match="differ only by a link"):
        client.submit(f"{tmp_path}/job.py:Named", {"folder": ".", "second": "latest/../field.npy"})


def test_a_path_may_be_resolved_through_a_linked_folder(client, tmp_path):
    job = NAMED.replace("Input(second)", "Input(os.path.realpath(second))")
    write(tmp_path, {"src/job.py": job, "src/fine/notes.txt": "", "disk/notes.txt": ""})
    (tmp_path / "src/data").symlink_to(tmp_path / "disk")
    np.save(tmp_path / "src/field.npy", [1])
    np.save(tmp_path / "disk/field.npy", [2])
    submitted = client.submit(f"{tmp_path}/src/job.py:Named", {"folder": ".", "second": "data/field.npy"})
    assert client.result(client.wait(submitted.id, 100).id) == [1, 2]
