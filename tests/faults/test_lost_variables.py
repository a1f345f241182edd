"""A job that starts again for a lost variable, and is then disturbed again."""

from ebbtide.base.history import History
from ebbtide.lab.audit import audit
from tests.campaign.injector import Injector
from tests.campaign.run import crashes
from tests.conftest import eventually

JOB = """
import os, time
import ebbtide

class Counts(ebbtide.Job):
    blocks = 2
    def __init__(self, brake):
        self.brake = brake
    def setup(self, block):
        self.numbers = (n for n in range(10**6))
        return {"total": 0}
    def step(self, block, state):
        state["total"] += next(self.numbers)
        block.emit([state["total"], os.getpid()])
        time.sleep(0.02 * os.path.exists(self.brake))
        block.Barrier()
        return block.iteration == 3999
    def result(self, block, state):
        return state["total"]
"""


def test_a_kill_during_a_replay_neither_doubles_nor_replaces_published_output(start_cluster, tmp_path):
    (tmp_path / "counts.py").write_text(JOB)
    (brake := tmp_path / "brake").touch()
    cluster = start_cluster(speed=10)
    injector = Injector(cluster, History("injector", cluster.history))
    with cluster.client() as client:
        job = client.submit(f"{tmp_path}/counts.py:Counts", {"brake": str(brake)}, workers=2, policy="fixed").id
        eventually(lambda: (client.job(job).saved or 0) > 100)
        published = client.outputs(job)
        client.scale(job, 1)
        eventually(lambda: (now := client.job(job)).rollbacks == 1 and now.state == "running")
        assert client.job(job).saved is None and client.state(job, 0)["total"] > 0
        assert client.scale(job, 2).state == "refused"

        eventually(
            lambda: [
                one
                for kind in ("saved", "resaved")
                for one in injector.recorded("controller", kind)
                if one["term"] == 2
            ]
        )
        worker = next(task for task in client.seats(job) if task.role == "worker")
        assert injector.task("kill_worker", job, worker)
        eventually(lambda: client.job(job).rollbacks == 3)  # the kill, and the loss in the checkpoint that was tried
        assert client.outputs(job)[: len(published)] == published

        brake.unlink()
        assert client.wait(job, 120).state == "completed" and client.result(job) == sum(range(4000))
        outputs = client.outputs(job)
    assert outputs[: len(published)] == published
    assert [value[0] for _, _, value in outputs] == [n * (n + 1) // 2 for n in range(4000) for _ in range(2)]
    cluster.down()
    assert audit(cluster.history).complaints + crashes(cluster) == []
