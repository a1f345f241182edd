"""Bringing a cluster up and down, whatever state it is in."""

import json
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner
from msgspec import structs

from ebbtide.cli.cluster import down as down_command
from ebbtide.client.errors import UnreachableError
from ebbtide.cluster import ClusterConfig, ClusterError, attach, configure, shutdown, up
from ebbtide.cluster.config import CloudConfig, ControllersConfig
from ebbtide.cluster.processes import identify, marked
from ebbtide.cluster.services import Service
from tests.conftest import eventually, found_under, run_command

TALLY = f"{Path(__file__).parents[1] / 'cli' / 'tally.py'}:Tally"
LEAKY = """
import time
from multiprocessing.shared_memory import SharedMemory
import ebbtide

class Leaky(ebbtide.Job):
    blocks = 1
    def __init__(self, name):
        self.name = name
    def setup(self, block):
        SharedMemory(self.name, create=True, size=100).close()
        return {}
    def step(self, block, state):
        time.sleep(0.3)
"""


def start_job(client, end):
    job = client.submit(TALLY, {"until": str(end)}, workers=2, policy="fixed").id
    eventually(lambda: client.job(job).iteration)
    return job


def test_up_and_down_from_the_command_line(tmp_path):
    (tmp_path / "cluster.toml").write_text("[cloud]\nboot_s = [0.1, 0.2]\n")
    (tmp_path / "below").mkdir()

    def ebbtide(*words, status=0):
        return run_command(*words, cwd=tmp_path / "below", status=status)

    ebbtide("up", "../cluster.toml")
    with attach(tmp_path / ".ebbtide") as cluster:
        pids = [service.pid for service in cluster.services()]
        ebbtide("up")
        assert [service["pid"] for service in json.loads(ebbtide("services", "--json").stdout)] == pids
        ebbtide("submit", TALLY, "-n", 1, "--name", "done", "--wait")
        with cluster.client() as client:
            running, kept = start_job(client, tmp_path / "never"), start_job(client, tmp_path / "end")
        ebbtide("suspend", kept, "--wait")

        assert f"Suspended {running}." in ebbtide("down").stdout
        assert not marked(cluster.name)
        assert "is down; start it with `ebbtide up`" in ebbtide("list", status=1).stderr

        ebbtide("up")
        assert json.loads(ebbtide("result", "done", "--json").stdout)["iterations"] == 3
        (tmp_path / "end").touch()
        ebbtide("resume", kept)
        ebbtide("wait", kept)
        (tmp_path / "never").touch()
        assert ebbtide("resume", "--all").stdout.split()[::3] == [running]
        ebbtide("wait", running)
        ebbtide("down", "--erase", "-C", "../.ebbtide")
        assert not cluster.directory.exists() and not marked(cluster.name)


def test_down_leaves_nothing_with_the_controller_dead_and_the_rest_frozen(cluster, client, tmp_path):
    job = start_job(client, tmp_path / "end")
    processes = [identify(seat.pid) for seat in client.seats(job)]
    assert all(process in marked(cluster.name) for process in processes)
    cluster.service("controller-0").kill()
    for process in marked(cluster.name):
        process.send(signal.SIGSTOP)
    cluster.down()
    assert not marked(cluster.name) and not any(process.alive for process in processes)

    (tmp_path / "end").touch()
    up(cluster.config)
    assert client.wait(job, 60).state == "completed", "nobody was there to cancel it, so it resumes"


def test_down_with_a_dead_controller_leaves_no_shared_memory(cluster, client, tmp_path):
    segment = Path("/dev/shm", cluster.name)
    (tmp_path / "leaky.py").write_text(LEAKY)
    job = client.submit(f"{tmp_path}/leaky.py:Leaky", {"name": segment.name}, workers=1, policy="fixed").id

    def copies():
        """In namespaces, a rank's /dev/shm is a folder of its machine's."""
        folders = cluster.directory, Path(tempfile.gettempdir()), segment.parent
        return [path for folder in folders for path in found_under(folder, f"shm/{segment.name}")]

    try:
        eventually(lambda: copies() and client.job(job).iteration > 1)
        cluster.service("controller-0").kill()
        cluster.down()
        assert not copies()
    finally:
        segment.unlink(missing_ok=True)


def test_the_cloud_alone_is_enough_to_end_machines_and_its_silence_is_reported(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(speed=10)
    with cluster.client() as client:
        job = start_job(client, tmp_path / "never")
        machines, workers = list(client.job(job).machines), [identify(seat.pid) for seat in client.seats(job)]
    cluster.service("controller-0").kill()
    terminated, left = shutdown.sweep_machines(cluster)
    assert left == []
    assert set(machines) <= set(terminated) and not any(worker.alive for worker in workers)

    cluster.service("cloud").kill()
    monkeypatch.setattr(shutdown, "SILENT_CLOUD_S", 0.5)
    _, (left,) = shutdown.sweep_machines(cluster)
    assert f"any machines tagged {cluster.name}" in left


def test_up_starts_only_what_has_stopped(cluster, client, tmp_path):
    job = start_job(client, tmp_path / "end")
    cloud = cluster.service("cloud").pid
    cluster.service("controller-0").kill()
    assert up(cluster.config).service("cloud").pid == cloud
    (tmp_path / "end").touch()
    ended = client.wait(job, 60)
    assert (ended.state, ended.rollbacks) == ("completed", 0)


def test_a_rolling_restart_of_a_replicated_cluster_disturbs_no_job(start_cluster, tmp_path):
    cluster = start_cluster(replicated=True)
    with cluster.client() as client:
        job = start_job(client, tmp_path / "end")
        workers = {seat.pid for seat in client.seats(job)}
        before = {service.pid for service in cluster.services("controller")}
        run_command("restart", "-C", cluster.directory, cwd=tmp_path)
        after = {service.pid for service in cluster.services("controller")}
        assert len(after) == 3 and not before & after
        eventually(lambda: {seat.pid for seat in client.seats(job)} == workers)
        (tmp_path / "end").touch()
        ended = client.wait(job, 60)
        assert (ended.state, ended.term, ended.rollbacks) == ("completed", 1, 0)


def test_a_recycled_pid_is_left_alone(tmp_path):
    cluster = configure(ClusterConfig(str(tmp_path / "cluster")))
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as stranger:
        now = identify(stranger.pid)
        earlier = structs.replace(now, started=now.started - 1)
        (cluster.service("cloud").folder / "process.json").write_bytes(msgspec.json.encode(earlier))
        assert not cluster.service("cloud").running
        earlier.send(signal.SIGKILL)
        cluster.down()
        stranger.communicate(b"\n")
    assert stranger.returncode == 0


def test_a_port_that_is_taken_at_each_try_is_named_and_nothing_is_left_running(tmp_path, monkeypatch):
    cluster = configure(ClusterConfig(str(tmp_path / "cluster")))
    monkeypatch.setattr("ebbtide.cluster.ports.is_free", lambda port: True)  # it is taken just after `up` has looked
    port = int(cluster.service("controller-0").address.rpartition(":")[2])
    with (
        socket.create_server(("127.0.0.1", port)),
        pytest.raises(ClusterError, match=r"controller-0 did not start.*in use"),
    ):
        up(cluster.config)
    eventually(lambda: not marked(cluster.name))


def test_services_run_in_the_foreground_with_machines_on_a_host_that_signs_up(tmp_path):
    cloud = CloudConfig(boot_s=(0.1, 0.2), local_machines=False, machines_per_host=2)
    config = ClusterConfig(str(tmp_path / "cluster"), cloud=cloud, controllers=ControllersConfig(count=2))
    with configure(config) as cluster, cluster.client(60) as client:
        serve = [sys.executable, "-m", "ebbtide", "serve", "-C", str(cluster.directory)]
        launched = {service.name: subprocess.Popen([*serve, service.name]) for service in cluster.services()}
        assert client.wait(client.submit(TALLY, workers=1).id, 60).state == "completed"
        assert {service.name: service.pid for service in cluster.services()} == {
            name: process.pid for name, process in launched.items()
        }
        assert (
            "already running" in run_command("serve", "cloud", "-C", cluster.directory, cwd=tmp_path, status=1).stderr
        )
    assert [process.wait(30) for process in launched.values()] == [0] * len(launched)


def test_an_interrupt_as_a_service_starts_leaves_nothing_in_the_way_of_the_next_up(tmp_path, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    config = ClusterConfig(directory=str(tmp_path / "cluster"))
    with configure(config) as cluster:
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(Service, "_record_process", interrupt)
            up(config)
        eventually(lambda: not marked(cluster.name), 5)
        assert up(config).client().jobs() == []


def test_down_says_so_if_its_controller_dies_before_a_job_has_saved(start_cluster, tmp_path, monkeypatch):
    def die_in_the_wait(*_):
        (controller,) = cluster.services("controller")
        controller.process.send(signal.SIGKILL)
        raise UnreachableError("no controller answered")

    cluster = start_cluster()
    with cluster.client() as client:
        job = start_job(client, tmp_path / "end")
    monkeypatch.setattr(shutdown, "_await_saving", die_in_the_wait)
    shown = CliRunner().invoke(down_command, ["-C", str(cluster.directory)]).output
    assert f"stopped answering before {job}" in shown and "Suspended" not in shown


@pytest.mark.parametrize("erase", [False, True])
def test_a_down_that_has_waited_for_another_says_nothing_false(cluster, monkeypatch, erase):
    (cluster.directory / "the user's file").touch()
    down = type(cluster).down
    monkeypatch.setattr(type(cluster), "down", lambda self, **how: down(self, **how) and down(self, **how))
    done = CliRunner().invoke(down_command, ["-C", str(cluster.directory), *["--erase"] * erase])
    assert done.exit_code == 0 and done.stdout.startswith("The cluster is down"), done.exception or done.stdout
