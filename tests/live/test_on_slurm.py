"""An ordinary user runs a cluster on a real Slurm, and an unchanged MPI program on that cluster."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from ebbtide.client import Client
from ebbtide.cluster.services import list_services
from tests.cloud.local_slurm import USER, local_slurm
from tests.conftest import eventually

TOOLS = Path(sys.executable).parent
PATIENCE_S = 150
CLUSTER_FILE = """\
[cloud]
kind = "slurm"
slots_per_machine = 2
[cloud.slurm]
partition = "main"
time = "02:00:00"
list_every_s = 2
[tuning]
save_every_s = 1
"""


@pytest.fixture
def slurm():
    with local_slurm(nodes=3, cpus=2) as started:
        yield started


@pytest.fixture
def client(slurm):
    (slurm.home / "cluster.toml").write_text(CLUSTER_FILE)
    try:
        slurm.run("python", "-m", "ebbtide", "up", "cluster.toml", user=True)
        with Client.connect(slurm.home / ".ebbtide") as connected:
            yield connected
    finally:
        if any(service.running for service in list_services(slurm.home / ".ebbtide")):
            slurm.run("ebbtide", "down", "--now", user=True)


def test_a_program_waits_shrinks_grows_is_preempted_and_loses_a_node_and_gives_mpiexecs_answer(slurm, client, tmp_path):
    project, plain, pace = tmp_path / "project", tmp_path / "plain", slurm.folder / "pace"
    project.mkdir(), plain.mkdir(), pace.symlink_to("waiting")
    subprocess.run([TOOLS / "mpicc", "-O2", Path(__file__).with_name("swell.c"), "-o", project / "swell"], check=True)
    printed = subprocess.check_output([TOOLS / "mpiexec", "-n", "4", project / "swell", "700", "none"], cwd=plain)

    def once(holds):
        def look():
            status = client.job(job)
            assert not status.has_stopped, status.error
            return holds(status) and status

        return eventually(look, PATIENCE_S)

    def nodes():
        of = slurm.queue("%N")
        return {of.get(task.machine) for task in client.seats(job)}

    own = slurm.submit("--nodes=3", "--exclusive", user=True)  # the user's other jobs must be left alone
    held = slurm.submit("--hold", user=True)
    eventually(lambda: slurm.queue()[own] == "RUNNING")
    job = client.run(["./swell", "700", pace], 4, directory=project, policy="fixed", min_workers=1).id
    once(lambda status: "waits in Slurm's queue (Resources)" in status.reason)
    assert [machine.state for machine in client.machines()] == ["queued", "queued"]
    assert client.fleet().machine_minutes == 0
    slurm.run("scancel", own)

    once(lambda status: status.state == "running" and status.iteration)
    assert {os.stat(f"/proc/{task.pid}").st_uid for task in client.seats(job)} == {USER.pw_uid}
    for workers in 1, 4:
        client.scale(job, workers)
        once(lambda _, workers=workers: [one.to_workers for one in client.resizes(job)][-1:] == [workers])

    wanted = min(nodes())
    urgent = slurm.submit("--partition=urgent", f"--nodelist={wanted}", "--exclusive")
    moved = once(lambda _: slurm.queue()[urgent] == "RUNNING")  # long before its grace time is over
    assert (moved.rollbacks, moved.workers) == (0, 4) and nodes() == set(slurm.nodes) - {wanted}
    slurm.run("scancel", urgent)

    before = once(lambda status: status.saved)
    slurm.kill(min(nodes()))  # Slurm itself notices only after five minutes
    after = once(lambda status: status.rollbacks and status.state == "running" and status.workers == 4)
    assert after.iteration >= before.saved

    pace.unlink()
    status = client.wait(job, PATIENCE_S)
    assert (status.state, status.exit_status, status.rollbacks) == ("completed", 0, 1), status.error
    files = {path.name: path.read_bytes() for path in client.save_files(job, tmp_path / "fetched")}
    assert files == {path.name: path.read_bytes() for path in plain.iterdir()}
    assert b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None) == printed

    slurm.run("ebbtide", "down", user=True)
    assert slurm.queue("%T", "--states=pending,running") == {held: "PENDING"}
