"""A program's measured load can be exported, although it has neither states nor steps."""

import pytest

from ebbtide.lab.workload import format as workloads
from tests.conftest import eventually, run_command

PROGRAM = """
import os
from mpi4py import MPI
ballast = bytearray(b"x") * (40 << 20)
while not os.path.exists("stop"):
    sum(range(10**6))
"""


def test_the_workload_has_the_programs_fixed_size_time_and_memory(cluster, client, tmp_path):
    (tmp_path / "solver.py").write_text(PROGRAM)
    id = client.run(["python", "solver.py"], 2, directory=tmp_path).id
    eventually(lambda: any(sample.state_bytes > 60 << 20 for sample in client.series(id).samples), 120)
    client.put(id, {"stop": tmp_path / "solver.py"})
    ended = client.wait(id, 120)
    run_command("export", "-C", cluster.directory, ended.id, "--save", "workload.json", cwd=tmp_path)
    (job,) = workloads.load(tmp_path / "workload.json").jobs
    assert job.iterations == pytest.approx(ended.shadow_s, abs=1) and job.blocks == 2
    assert job.work_s[-1][1] > 0 and job.block_bytes > 30 << 20
    run_command("simulate", "workload.json", cwd=tmp_path)
