"""A cluster whose hosts forbid `ptrace` still runs jobs."""

import errno
import os
import shutil
from pathlib import Path

from tests.conftest import eventually
from tests.data.rig import cluster_for
from tests.launcher.rig import python_spec, run
from tests.snapshot.hosts import Host

JOBS = Path(__file__).parents[1] / "launcher"


async def run_and_ask_to_grow(scratch):
    os.dup2(os.open(scratch / "log", os.O_WRONLY | os.O_CREAT), 2)
    (scratch / "code").mkdir()
    os.chdir(scratch / "code")
    shutil.copy(JOBS / "jobs.py", ".")
    with cluster_for("shared", scratch) as cluster, cluster.client() as client:
        job = client.submit("jobs.py:Until", {"stop": str(scratch / "stop")}, workers=2, policy="fixed").id
        why = eventually(lambda: client.job(job).unsavable, 100)
        client.scale(job, 3)
        reached = client.job(job).iteration
        running = eventually(lambda: (now := client.job(job)).iteration > reached + 20 and now, 100)
        (scratch / "stop").touch()
        return why, (running.workers, running.saved), client.wait(job, 100).rollbacks, client.result(job)


def test_a_job_runs_unmoved_to_the_right_answer_and_its_status_says_why(tmp_path):
    why, size_and_saved, rollbacks, result = Host(True, {"ptrace": errno.EPERM}).run(run_and_ask_to_grow, tmp_path)
    assert "allows no tracing" in why and size_and_saved == (2, None) and not rollbacks
    assert result == run(python_spec("jobs.py:Until", 3, iterations=result[0]), JOBS)[0].result
