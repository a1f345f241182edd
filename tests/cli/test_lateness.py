"""A job that is late says so wherever its owner may look."""

from tests.conftest import eventually, run_command

SLOW = """
import time, ebbtide

class Slow(ebbtide.Job):
    blocks = 8
    def setup(self, block):
        return {}
    def step(self, block, state):
        time.sleep(0.02)
        return block.iteration >= 60
"""


def test_a_job_pinned_far_below_its_size_is_called_late(start_cluster, tmp_path):
    cluster = start_cluster(speed=20, cloud={"boot_s": [1, 3]})
    (tmp_path / "slow.py").write_text(SLOW)

    def said(*words):
        done = run_command(*words, "-C", cluster.directory, cwd=tmp_path)
        return done.stdout + done.stderr

    with cluster.client() as client:
        job = client.submit(f"{tmp_path}/slow.py:Slow", workers=8, min_workers=1).id
        client.scale(job, 1)
        eventually(lambda: "ebbtide_jobs_late 1.0" in client.metrics())
        for words in (["wait", job], ["status", job], ["list"]):
            assert "times its fixed-size time" in said(*words), words
        assert "fewer or slower workers" in client.job(job).late
        assert "ebbtide_jobs_ended_late 1.0" in client.metrics()
