"""Blocks that pass data through files get the answer that the same code gives under MPICH's own launcher."""

import json
import subprocess
import sys
from pathlib import Path

from tests.corpus import traits
from tests.corpus.harness import HABITS, Disturber, Trial
from tests.corpus.sites import cluster_at
from tests.corpus.writing import BLOCKS, STEPS

MAIN = f"""
import json, probe
from mpi4py import MPI
class Block(MPI.Intracomm): iteration = -1
job, block = probe.Probe(), Block(MPI.COMM_WORLD)
seen = job.setup(block)
for block.iteration in range({STEPS}): job.step(block, seen)
if result := job.result(block, seen): print(json.dumps(result))
"""


def under_mpiexec(name, folder):
    folder.mkdir(parents=True)
    HABITS[name](folder)
    command = [Path(sys.executable).with_name("mpiexec"), "-n", str(BLOCKS), sys.executable, "-c", MAIN]
    return json.loads(subprocess.check_output(command, cwd=folder, stdin=subprocess.DEVNULL))


def test_data_passes_through_files_and_maps_whatever_the_moves_and_rollbacks(tmp_path):
    names, flags = [name for name in HABITS if traits.has(name, ["passing_files.*"])], traits.Flags(True, "one")
    with cluster_at("here", tmp_path) as (cluster, meanwhile), cluster.client() as client:
        job, refusal = Disturber(client, Trial(names, tmp_path / "trial"), meanwhile, flags).run()
        results = client.result(job)
    assert not refusal
    assert list(filter(None, results)) == [under_mpiexec(name, tmp_path / name / "job") for name in names]
