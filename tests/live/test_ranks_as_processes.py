"""The main job with ranks that are processes: resized, killed and suspended, with the same answer.

On busy cores a job has no slack, and rightly keeps its size. So here each resize is also asked for.
`benchmarks.quiet` runs the same tests with only the load to steer it.
"""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import ebbtide
from ebbtide.base.history import History
from ebbtide.lab.audit import audit
from tests.conftest import copy_of, eventually
from tests.live import swell

TOOLS = Path(sys.executable).parent
SIZING = {"policy": "adaptive", "policy_options": {"lend": 0}, "stretch": 1.5, "min_workers": 1}
PATIENCE_S = 150


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(speed=30, cloud={"slots_per_machine": 2})


@pytest.fixture
def pace(tmp_path):
    (tmp_path / "pace").symlink_to("skewed")
    return tmp_path / "pace"


@pytest.fixture
def insist(client):
    return lambda job, workers: client.wait_scaled(job, client.scale(job, workers).key, PATIENCE_S)


def disturb(client, job, pace, insist):
    def once(holds):
        def look():
            status = client.job(job)
            assert not status.has_stopped, status.error
            return holds(status) and status

        return eventually(look, PATIENCE_S)

    once(lambda status: status.iteration)
    insist(job, 2)
    once(lambda _: any(one.to_workers < one.from_workers for one in client.resizes(job)))
    pace.with_name("next").symlink_to("even")
    pace.with_name("next").replace(pace)
    insist(job, 4)
    once(lambda _: any(one.to_workers > one.from_workers for one in client.resizes(job)))
    client.unpin(job)

    before = once(lambda status: status.saved)
    assert before.rollbacks == 0
    members = [task for task in client.seats(job) if (task.role, task.state) == ("worker", "member")]
    os.kill(members[0].pid, signal.SIGKILL)
    once(lambda status: status.rollbacks and status.state == "running" and status.iteration > status.saved)

    client.suspend(job)
    suspended = once(lambda status: status.state == "suspended")
    assert suspended.saved > before.saved
    pace.unlink()
    client.resume(job)
    status = client.wait(job, PATIENCE_S)
    assert (status.state, status.rollbacks) == ("completed", 1), status.error
    return status


def assert_audited(cluster, job, digest):
    with contextlib.closing(History("injector", cluster.history)) as history:
        history.note("expected", job=job, digest=digest)
    cluster.down()
    verdict = audit(cluster.history)
    assert verdict.complaints == []
    facts = {check.name: check.facts for check in verdict.checks}
    assert all(facts[name] for name in ("handed-over", "saved-whole", "rollback", "same-bits", "right-answer"))


def test_a_python_job(cluster, client, pace, insist, tmp_path):
    entry, params = f"{copy_of(swell, tmp_path)}:Swell", {"steps": 2000, "pace": str(pace)}
    job = client.submit(entry, params, workers=4, **SIZING).id
    disturb(client, job, pace, insist)
    expected = ebbtide.run(swell.Swell, 2000)
    assert client.result(job) == expected.result
    assert client.outputs(job) == [(one.iteration, one.block, one.value) for one in expected.outputs]
    assert_audited(cluster, job, expected.digest)


@pytest.mark.story
def test_an_unchanged_mpi_program(cluster, client, pace, insist, tmp_path):
    project, plain, fetched = (tmp_path / name for name in ("project", "plain", "fetched"))
    project.mkdir(), plain.mkdir()
    subprocess.run([TOOLS / "mpicc", "-O2", Path(__file__).with_name("swell.c"), "-o", project / "swell"], check=True)
    printed = subprocess.check_output([TOOLS / "mpiexec", "-n", "4", project / "swell", "5000", "none"], cwd=plain)

    job = client.run(["./swell", "5000", pace], 4, directory=project, **SIZING).id
    assert disturb(client, job, pace, insist).exit_status == 0
    files = {path.name: path.read_bytes() for path in client.save_files(job, fetched)}
    assert files == {path.name: path.read_bytes() for path in plain.iterdir()}
    assert b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None) == printed

    undisturbed = client.wait(client.run(["./swell", "5000", "none"], 4, directory=project).id, PATIENCE_S)
    shorter = client.wait(client.run(["./swell", "4990", "none"], 4, directory=project).id, PATIENCE_S)
    assert client.digest(job) == client.digest(undisturbed.id) != client.digest(shorter.id)
    assert_audited(cluster, job, client.digest(undisturbed.id))

    for file in cluster.history.iterdir():  # as if a rank had still run at the end, and the answer had been another
        forged = re.sub(r'"ended":\[0,?', '"ended":[', file.read_text())
        file.write_text(forged.replace('"final":true,"digest":"', '"final":true,"digest":"x'))
    broken = {check.name for check in audit(cluster.history).checks if check.broken}
    assert broken == {"saved-whole", "same-bits", "right-answer"}
