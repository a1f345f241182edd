"""A job that arrives while `down` waits for another is saved like the rest."""

import time
from pathlib import Path

import ebbtide
from tests.conftest import eventually


class Gated(ebbtide.Job):
    blocks = 1

    def __init__(self, gate):
        self.gate = gate

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.02)
        while block.iteration == 2 and not Path(self.gate).exists():
            time.sleep(0.02)


def test_a_job_that_is_submitted_during_a_shutdown_is_saved(start_cluster, tmp_path):
    cluster, gate, late = start_cluster(tuning={"save_every_s": 3600}), tmp_path / "gate", {}
    with cluster.client() as client:
        slow = client.submit(Gated, {"gate": str(gate)}, workers=1).id
        eventually(lambda: client.job(slow).iteration == 2, 120)

        def meanwhile(news):
            if slow in news and not late:
                job = client.submit(Gated, {"gate": str(tmp_path)}, workers=1).id
                eventually(lambda: client.job(job).iteration > 10, 120)
                gate.touch()
                late[job] = 10
            elif news == "releasing machines":
                late.update({job: client.job(job).saved or 0 for job in late})

        outcome = cluster.down(report=meanwhile)
    assert outcome.suspended == [slow, *late] and not outcome.unsaved
    assert min(late.values()) > 10
