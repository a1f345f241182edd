"""A host that forbids `ptrace` runs no job. It can still build one for its submission."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from ebbtide.base import linux
from ebbtide.job.api import JobError
from ebbtide.local import first_build
from ebbtide.snapshot.host import NEEDS_TRACING
from tests.data.rig import cluster_for
from tests.snapshot.hosts import Host

JOBS = Path(__file__).parents[1] / "launcher"
LEAVES_A_DAEMON = """
import os, time, ebbtide
reading, writing = os.pipe()
if not os.fork():  # it holds the channel to the submitter
    os.setsid()
    os.write(writing, os.readlink("/proc/self").encode())
    time.sleep(600)
open({noted!r}, "wb", buffering=0).write(os.read(reading, 20))
{ending}
class Solver(ebbtide.Job):
    blocks = 3
    def setup(self, block): pass
    def step(self, block, state): return True
"""


async def errors_of_jobs(scratch):
    """With no tracer, the program would read the user's stale file, and a signal could end it early with status 0."""
    os.dup2(os.open(scratch / "log", os.O_WRONLY | os.O_CREAT), 2)
    (case := scratch / "case").mkdir()
    os.chdir(case)
    shutil.copy(JOBS / "jobs.py", ".")
    (case / "restart").write_text("old")
    script = f'trap "exit 0" TERM; touch {scratch}/ran; echo new > restart; cat {case}/restart'
    with cluster_for("shared", scratch) as cluster, cluster.client() as client:
        jobs = [client.run(["sh", "-c", script], 1), client.submit("jobs.py:Until", {"iterations": 1}, workers=1)]
        return [client.wait(job.id, 100).error for job in jobs]


def test_no_rank_of_a_job_starts_and_its_error_says_why(tmp_path):
    errors = Host(True, {"ptrace": errno.EPERM}).run(errors_of_jobs, tmp_path)
    assert all("allows no tracing" in error and NEEDS_TRACING in error for error in errors), errors
    assert not (tmp_path / "ran").exists()


async def outcome_of_build(folder):
    os.chdir(folder)
    try:
        return f"{first_build.build('job.py:Solver', [], {})[1].blocks} blocks"
    except JobError as error:
        return str(error)


@pytest.mark.parametrize(("ending", "outcome"), [("", "3 blocks"), ("os.kill(os.getpid(), 9)", "SIGKILL")])
def test_a_build_leaves_no_daemon_however_it_ends(tmp_path, ending, outcome):
    (case := tmp_path / "case").mkdir()
    (case / "job.py").write_text(LEAVES_A_DAEMON.format(noted=str(tmp_path / "pid"), ending=ending))
    assert outcome in Host(True, {"ptrace": errno.EPERM}).run(outcome_of_build, case)
    assert not linux.threads(int((tmp_path / "pid").read_text()))
