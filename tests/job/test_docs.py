"""Runs the code of docs/jobs.md and docs/porting.md."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from ebbtide.job.check import check
from tests.job.rig import each_block

DOCS = Path(__file__).parents[2] / "docs"
TEXT = (DOCS / "jobs.md").read_text() + (DOCS / "porting.md").read_text()
FILES = dict(re.findall(r"```python\n# (\w+\.py)\n(.*?)```", TEXT, re.DOTALL))
JOBS = [f"{name}:{job}" for name, code in FILES.items() for job in re.findall(r"class (\w+)\(ebbtide.Job\)", code)]


def run_file(folder, name, *launcher):
    (folder / name).write_text(FILES[name])
    subprocess.run([*launcher, sys.executable, name], cwd=folder, check=True, timeout=55)


def test_no_listing_is_left_out():
    assert TEXT.count("```python") == len(FILES) == len(JOBS) + 1


@pytest.mark.parametrize("target", JOBS)
def test_each_job_runs_and_passes_the_check(tmp_path, target):
    run_file(tmp_path, target.partition(":")[0])
    assert check(f"{tmp_path}/{target}", iterations=3).ok


def test_the_port_computes_the_same_bits_as_the_mpi_original(tmp_path):
    run_file(tmp_path, "jacobi_mpi.py", Path(sys.executable).with_name("mpiexec"), "-n", "4")
    original = np.load(tmp_path / "plate.npy")
    (tmp_path / "plate.npy").unlink()
    run_file(tmp_path, "jacobi.py")
    assert original.max() > 0.9 and np.array_equal(np.load(tmp_path / "plate.npy"), original)


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("sendrecv", [3, 5, 4]),
        ("MINLOC", [(3, 2)] * 3),
        ("scatter", [0, 1, 2]),
        ("alltoall", [[0, 10, 20], [1, 11, 21], [2, 12, 22]]),
    ],
)
def test_the_table_of_equivalents(row, expected):
    (recipe,) = re.findall(rf"^\| `{row}.*\| `(.*)` \|$", TEXT, re.MULTILINE)

    def follow(block):
        i = block.index
        names = {"x": 5 - i, "dest": (i + 1) % 3, "src": (i - 1) % 3, "items": [10 * i + j for j in range(3)]}
        return eval(recipe, {"block": block, **names})

    assert each_block(3, follow) == expected
