"""A program's measured load can be exported, although it has neither states nor steps."""

import pytest

from ebbtide.lab.workload import format as workloads
from tests.conftest import run_command

PROGRAM = """
import time
from mpi4py import MPI
ballast = bytearray(b"x") * (40 << 20)
while time.process_time() < 4:
    sum(range(10**6))
"""


def test_the_workload_has_the_programs_fixed_size_time_and_memory(cluster, client, tmp_path):
    (tmp_path / "solver.py").write_text(PROGRAM)
    ended = client.wait(client.run(["python", "solver.py"], 2, directory=tmp_path).id, 200)
    run_command("export", "-C", cluster.directory, ended.id, "--save", "workload.json", cwd=tmp_path)
    (job,) = workloads.load(tmp_path / "workload.json").jobs
    assert job.iterations == pytest.approx(ended.shadow_s, abs=1) and job.blocks == 2
    assert job.work_s[-1][1] > 0 and job.block_bytes > 30 << 20
    run_command("simulate", "workload.json", cwd=tmp_path)
