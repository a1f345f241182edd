"""Python programs: which packages they use, and how those compare with the machines'."""

import shutil
import sys
import venv

import pytest
from msgspec import structs

from ebbtide.client import RefusedError
from ebbtide.client.program import plan_program
from ebbtide.client.submission import JobConfig, prepare
from tests.launcher.rig import BIN, program_spec, run


@pytest.mark.parametrize(
    "command",
    [
        [sys.executable, "solver.py"],
        [sys.executable, "-m", "solver"],
        [sys.executable, "-c", "import os, solver as s"],
        ["./solver.py"],
        ["sh", "-c", "cd . && python3 -u solver.py"],
    ],
)
def test_it_names_the_packages_that_it_imports_and_no_others(tmp_path, command):
    (tmp_path / "model").mkdir()
    (tmp_path / "model/grid.py").write_text("def make():\n    import numpy.linalg as la\n")
    (tmp_path / "plot.py").write_text("import scipy\n")
    (tmp_path / "solver.py").write_text("#!/usr/bin/env python3\nfrom mpi4py import MPI\nfrom model import grid\n")
    (tmp_path / "solver.py").chmod(0o755)
    config = JobConfig(command=command, workers=2, directory=str(tmp_path), env={"PATH": f"{BIN}:/usr/bin"})
    assert prepare(config).environment.packages.keys() == {"mpi4py", "numpy"}


def test_spawning_and_a_gpu_are_named(tmp_path, caplog):
    (tmp_path / "solver.py").write_text("import cupy\nMPI.COMM_SELF.Spawn('true')\n")
    plan_program([sys.executable, "solver.py"], str(tmp_path))
    assert "can spawn" in caplog.text and "can use a GPU" in caplog.text


def test_a_machine_that_lacks_the_submitters_ebbtide_uses_the_python_of_its_own(tmp_path):
    program, _ = plan_program([sys.executable, "-c", "import ebbtide"], str(tmp_path))
    python = structs.replace(program.python, path="/on/a/laptop/python")
    program = structs.replace(program, command=[python.path, *program.command[1:]], python=python)
    assert run(structs.replace(program_spec([], 1), program=program), tmp_path)[0].status == 0


def test_the_log_names_a_package_that_differs_in_a_python_of_the_programs_own(tmp_path, client):
    venv.create(tmp_path / "own")
    [site] = tmp_path.glob("own/lib/*/site-packages")
    (site / "mesher.py").touch()
    (site / "mesher-1.0.dist-info").mkdir()
    (case := tmp_path / "case").mkdir()
    command = [f"{tmp_path}/own/bin/python", "-c", "import mesher"]
    submission = prepare(JobConfig(command=command, workers=1, directory=str(case)))
    assert not submission.environment.packages
    shutil.move(site / "mesher-1.0.dist-info", site / "mesher-2.0.dist-info")
    job = client.send(submission).id
    assert client.wait(job, 120).state == "completed"
    with pytest.raises(RefusedError, match="is a program, and returns no value"):
        client.result(job)
    assert any("mesher is 2.0, not 1.0" in line.text for line in client.logs(job))
