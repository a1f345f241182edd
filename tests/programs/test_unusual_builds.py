"""Programs that are not one plain binary: with a sanitizer, with MPI behind a library, or on another MPI."""

import os
import subprocess
import sys

import pytest

from ebbtide.client.binaries import SPAWNS, check_binary
from tests.launcher.rig import program_spec, run

SOLVE = '#include <mpi.h>\nint solve(int n) { MPI_Init(0, 0); if (n) MPI_Comm_spawn("", 0, n, 0, 0, 0, 0, 0); '
SOLVE += "return MPI_Finalize(); }\n"
MAIN = "int solve(int);\nint main() { return solve(0); }\n"


def compile_in(folder, text, *options, compiler="mpicc.mpich"):
    subprocess.run([compiler, "-w", "-xc", "-", *options], input=text, text=True, cwd=folder, check=True)


def remarks_on(program):
    return "\n".join(check_binary(program, program.parent, {}, lambda _: False, True))


@pytest.mark.parametrize("options", [[], ["-static-libasan"]])
def test_a_sanitized_program_runs(tmp_path, options):
    compile_in(tmp_path, SOLVE + MAIN, "-fsanitize=address", *options, "-o", "solver")
    assert run(program_spec(["./solver"], 2), tmp_path)[0].status == 0
    assert "cannot look for leaks" in remarks_on(tmp_path / "solver")


def test_a_script_may_choose_a_network_for_open_mpi(tmp_path):
    compile_in(tmp_path, SOLVE + MAIN, "-o", "solver", compiler="mpicc.openmpi")
    script = "export OMPI_MCA_btl=self,vader,tcp; ./solver"
    assert run(program_spec(["sh", "-c", script], 2), tmp_path)[0].status == 0


def test_a_solver_that_lies_in_a_library_is_examined(tmp_path):
    compile_in(tmp_path, SOLVE, "-shared", "-fPIC", "-o", "libsolver.so")
    compile_in(tmp_path, MAIN, "-Wl,--as-needed", "-L.", "-lsolver", f"-Wl,-rpath,{tmp_path}", "-o", "solver")
    assert b"libmpi" not in (tmp_path / "solver").read_bytes()
    remarks = remarks_on(tmp_path / "solver")
    assert "libsolver.so" in remarks and SPAWNS in remarks


def test_a_python_job_runs_locally_though_mpi4py_loads_open_mpi():
    lines = "import ebbtide, tests.upgrade.jobs as jobs; print(ebbtide.run(jobs.Plate, 3).iterations)"
    environment = os.environ | {"MPI4PY_LIBMPI": "libmpi.so.40"}
    assert subprocess.check_output([sys.executable, "-c", lines], env=environment, timeout=120) == b"3\n"
