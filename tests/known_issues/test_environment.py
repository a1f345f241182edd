"""Known issues with the variables and packages of a job's submitter."""

import sys

import pytest

from ebbtide.client.submission import JobConfig, prepare


@pytest.mark.xfail(reason="only the build of a job's class finds imports", raises=AssertionError, strict=True)
def test_a_python_program_names_its_packages_for_comparison(tmp_path, monkeypatch):
    (tmp_path / "solver.py").write_text("import numpy\nfrom mpi4py import MPI\n")
    monkeypatch.chdir(tmp_path)
    packages = prepare(JobConfig(command=[sys.executable, "solver.py"], workers=2)).environment.packages
    assert "numpy" in packages
