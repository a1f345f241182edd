"""Repeats leave nothing behind, and a busy or paused host does not switch the search for hidden state off."""

import secrets
from pathlib import Path

from ebbtide.cluster.processes import marked
from tests.conftest import eventually
from tests.repeats import hostile_jobs


def test_a_repeat_leaves_no_daemon_or_shared_memory(shared_cluster):
    name = f"left-{secrets.token_hex(4)}"

    def left():
        daemons = [process for process in marked(shared_cluster.name) if f"{name}-repeat" in process.describe()]
        return [*daemons, *Path("/dev/shm").glob(f"{name}-repeat-*")]

    with shared_cluster.client() as client:
        job = client.submit(hostile_jobs.LeavesThingsBehind, {"name": name}, workers=1).id
        eventually(lambda: client.job(job).iteration > 0)
        assert client.wait_scaled(job, client.scale(job, 2).key, 100).state == "granted"  # the repeats are judged
        eventually(lambda: not left(), 60)
        assert client.cancel(job).error is None


def test_hidden_state_is_found_after_a_pause_in_a_survey(shared_cluster):
    with shared_cluster.client() as client:
        job = client.wait(client.submit(hostile_jobs.PausedInItsSurveys, workers=2).id, timeout_s=100)
    assert job.state == "failed" and "self.rate" in job.error, job.error
