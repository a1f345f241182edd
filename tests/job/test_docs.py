"""Runs the code of docs/jobs.md."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from ebbtide.local.check_job import check

DOCS = Path(__file__).parents[2] / "docs"
TEXT = (DOCS / "jobs.md").read_text()
FILES = dict(re.findall(r"```python\n# (\w+\.py)\n(.*?)```", TEXT, re.DOTALL))
JOBS = [f"{name}:{job}" for name, code in FILES.items() for job in re.findall(r"class (\w+)\(ebbtide.Job\)", code)]


def run_file(folder, name):
    (folder / name).write_text(FILES[name])
    subprocess.run([sys.executable, name], cwd=folder, check=True, timeout=55)


def test_no_listing_is_left_out():
    assert TEXT.count("```python") == len(FILES) == len(JOBS)


@pytest.mark.parametrize("target", JOBS)
def test_each_job_runs_and_passes_the_check(tmp_path, target):
    run_file(tmp_path, target.partition(":")[0])
    if f"ebbtide check {target}" not in TEXT:  # test_on_cluster.py runs the pages' own commands
        assert check(f"{tmp_path}/{target}", iterations=3).ok


def test_the_port_computes_the_same_bits_as_the_mpi_original(tmp_path):
    mpiexec, program = Path(sys.executable).with_name("mpiexec"), Path(__file__).with_name("jacobi_mpi.py")
    subprocess.run([mpiexec, "-n", "4", sys.executable, program], cwd=tmp_path, check=True, timeout=55)
    original = np.load(tmp_path / "plate.npy")
    (tmp_path / "plate.npy").unlink()
    run_file(tmp_path, "jacobi.py")
    assert original.max() > 0.9 and np.array_equal(np.load(tmp_path / "plate.npy"), original)
