"""A job that starts again, since its checkpoints have lost their ranks' images, and is then disturbed again."""

import time

from ebbtide.base.history import History
from ebbtide.lab.audit import audit
from tests.campaign.injector import Injector
from tests.campaign.run import crashes
from tests.conftest import eventually, globbed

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
        time.sleep(0.02 * os.path.exists(self.brake) + 0.5 * os.path.exists(self.brake + ".hard"))
        with open("log.txt", "a") as log:
            print(block.index, block.iteration, file=log)
        block.Barrier()
        return block.iteration == 3999
    def result(self, block, state):
        return state["total"]
"""


def test_a_kill_during_a_replay_neither_doubles_nor_replaces_published_output(start_cluster, tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "counts.py").write_text(JOB)
    (brake := tmp_path / "brake").touch()
    cluster = start_cluster(speed=10)
    injector = Injector(cluster, History("injector", cluster.history))
    with cluster.client() as client:
        params = {"brake": str(brake)}
        job = client.submit(f"{project}/counts.py:Counts", params, workers=2, policy="fixed").id
        eventually(lambda: (client.job(job).saved or 0) > 100)
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended")
        published = client.outputs(job)
        for path in globbed(cluster.directory, f"checkpoints/jobs/{job}*/written/*"):
            path.unlink()
        injector.record("damage_checkpoint", time.time(), None, jobs=[job])
        saved = client.job(job).saved
        (hard_brake := tmp_path / "brake.hard").touch()
        client.resume(job)
        anew = eventually(lambda: [one for one in injector.recorded("controller", "term") if one["restore"] is None])
        attempt = anew[-1]["term"]
        assert client.job(job).rollbacks == 2  # one for each of its checkpoints
        assert client.job(job).saved == saved and client.state(job, 0)["total"] > sum(range(100))

        saves = eventually(
            lambda: [
                one
                for kind in ("saved", "resaved")
                for one in injector.recorded("controller", kind)
                if one["term"] == attempt
            ]
        )
        worker = next(task for task in client.seats(job) if task.role == "worker")
        assert injector.task("kill_worker", job, worker)
        eventually(lambda: client.job(job).term > attempt)
        assert saves[0]["iteration"] < 100 and client.job(job).iteration < 100  # so the kill has hit the replay
        assert client.outputs(job)[: len(published)] == published

        brake.unlink(), hard_brake.unlink()
        assert client.wait(job, 120).state == "completed" and client.result(job) == sum(range(4000))
        assert client.job(job).rollbacks == 3
        outputs = client.outputs(job)
        (log,) = client.save_files(job, tmp_path / "fetched")
    assert sorted(log.read_text().splitlines()) == sorted(f"{block} {n}" for n in range(4000) for block in range(2))
    assert outputs[: len(published)] == published
    assert [value[0] for _, _, value in outputs] == [n * (n + 1) // 2 for n in range(4000) for _ in range(2)]
    cluster.down()
    assert audit(cluster.history).complaints + crashes(cluster) == []
