"""What may happen around `down` and `up`: late requests, a port that was taken, an earlier release that still runs."""

import itertools
import json
import os
import socket
from contextlib import ExitStack
from unittest import mock

import pytest
from msgspec import structs

import ebbtide
from ebbtide.base.tomlfile import ConfigError
from ebbtide.client import RefusedError
from ebbtide.cluster import Cluster, ClusterConfig, ClusterError, attach, shutdown, up
from ebbtide.cluster.cluster import configure
from ebbtide.cluster.processes import identify
from ebbtide.store.servers.plan import planned_ports
from ebbtide.transport import handshake
from tests.conftest import eventually, run_command


class Counter(ebbtide.Job):
    blocks = 1

    def __init__(self, iterations=10**9):
        self.iterations = iterations

    def setup(self, block):
        return {}

    def step(self, block, state):
        return block.iteration + 1 >= self.iterations

    def result(self, block, state):
        return self.iterations


def test_no_job_is_taken_once_down_has_seen_all_stop(start_cluster, monkeypatch):
    cluster, stop_all, refusals = start_cluster(), shutdown.stop_all, []
    client = cluster.client()
    job = client.submit(Counter).id
    eventually(lambda: client.job(job).iteration)

    def ask_and_then_stop(services):
        monkeypatch.setattr(shutdown, "stop_all", stop_all)
        for request in (lambda: client.resume(job), lambda: client.submit(Counter), client.set_pool):
            try:
                request()
            except RefusedError as error:
                refusals.append("being taken down" in str(error))
        stop_all(services)

    monkeypatch.setattr(shutdown, "stop_all", ask_and_then_stop)
    assert cluster.down().suspended == [job]
    assert refusals == [True] * 3
    up(cluster.config)
    (stopped,) = client.jobs()
    assert (stopped.state, stopped.saved, stopped.rollbacks) == ("suspended", stopped.iteration, 0)
    client.resume(job)
    eventually(lambda: client.job(job).iteration > stopped.iteration)


def test_down_saves_a_job_that_a_new_leader_has_let_resume(start_cluster):
    cluster, reached = start_cluster(), []
    client = cluster.client()
    job = client.submit(Counter).id
    eventually(lambda: client.job(job).iteration)

    def resume_under_a_new_leader(doing):
        if doing == "releasing machines" and not reached:
            cluster.service("controller-0").restart()
            saved = client.resume(job).saved
            reached.append(eventually(lambda: (now := client.job(job).iteration) > saved and now))

    assert cluster.down(report=resume_under_a_new_leader).suspended == [job]
    up(cluster.config)
    status = client.job(job)
    assert status.state == "suspended" and status.saved >= reached[0] and not status.rollbacks


def test_up_draws_new_ports_for_those_that_were_taken(start_cluster):
    cluster = start_cluster()
    with cluster.client() as client:
        job = client.wait(client.submit(Counter, {"iterations": 3}).id, 100).id
    cluster.down()
    with ExitStack() as others:
        for port in cluster.deployment.ports:
            others.enter_context(socket.create_server(("127.0.0.1", port)))
        with up(cluster.config) as again, again.client() as client:
            assert client.result(job) == 3
            assert client.wait(client.submit(Counter, {"iterations": 2}).id, 100).state == "completed"


@pytest.mark.parametrize(("place", "lets_go"), [(0, False), (0, True), (1, False), (2, True)])
def test_up_gets_past_a_port_that_is_taken_after_it_has_looked(start_cluster, monkeypatch, place, lets_go):
    """The places are those of the cloud, and of the controller's API and links."""
    cluster = start_cluster()
    with cluster.client() as client:
        job = client.wait(client.submit(Counter, {"iterations": 3}).id, 100).id
    cluster.down()
    start, port, starts = Cluster.start, cluster.deployment.ports[place], itertools.count()

    def start_beside_another(self, report):
        if next(starts) == 0:
            others.enter_context(socket.create_server(("127.0.0.1", port)))
        try:
            start(self, report)
        finally:
            if lets_go:
                others.close()

    monkeypatch.setattr(Cluster, "start", start_beside_another)
    with ExitStack() as others, up(cluster.config) as again, again.client() as client:
        assert (again.deployment.ports[place] == port) == lets_go and client.result(job) == 3
        assert client.wait(client.submit(Counter, {"iterations": 2}).id, 100).state == "completed"


def test_up_does_not_take_another_programs_port_for_a_service_that_is_ready(tmp_path):
    cloud = configure(ClusterConfig(str(tmp_path / "cluster"))).service("cloud")
    cloud._record_process(os.getppid())  # a live process that has yet to bind
    with socket.create_server(("127.0.0.1", port := int(cloud.address.rpartition(":")[2]))):
        assert not cloud.process.listens_on(port) and identify(os.getpid()).listens_on(port)
        with mock.patch("ebbtide.cluster.cluster.READY_S", 0), pytest.raises(ClusterError, match="cloud was not ready"):
            attach(tmp_path / "cluster")._await_ready(cloud, [cloud])


def test_a_command_draws_all_its_ports_from_the_range_in_its_environment(tmp_path, monkeypatch):
    (tmp_path / "cluster.toml").write_text('directory = "cluster"\nreplicated = true')
    monkeypatch.setenv("EBBTIDE_PORTS", "7000-7199")
    run_command("configure", "cluster.toml", cwd=tmp_path)
    ports = attach(tmp_path / "cluster").deployment.ports + planned_ports(tmp_path / "cluster/services")
    assert len(set(ports)) == len(ports) and set(ports) < set(range(7000, 7200))
    monkeypatch.setenv("EBBTIDE_PORTS", "7000")
    assert "a first and a last port" in run_command("configure", "cluster.toml", cwd=tmp_path, status=1).stderr


def test_chosen_ports_change_only_while_the_cluster_is_down_and_a_taken_one_is_named(start_cluster):
    cluster = start_cluster()
    with socket.create_server(("127.0.0.1", 0)) as other:
        moved = structs.replace(cluster.config, first_port=(port := other.getsockname()[1]))
        with pytest.raises(ConfigError, match="ebbtide down"):
            configure(moved)
        cluster.down()
        with pytest.raises(ClusterError, match=f"port {port}.*first_port"):
            up(moved)
        assert configure(moved).deployment.ports[0] == port
        with up(cluster.config) as again, again.client() as client:
            assert client.jobs() == []


def test_up_and_restart_refuse_a_cluster_whose_links_are_of_another_release(start_cluster, monkeypatch):
    cluster = start_cluster()
    controller = cluster.service("controller-0")
    pid = controller.pid
    monkeypatch.setattr(handshake, "VERSION", handshake.VERSION + 1)
    for command in (lambda: up(cluster.config), lambda: cluster.restart([controller])):
        with pytest.raises(ClusterError, match="another release"):
            command()
    assert controller.pid == pid


def test_up_refuses_a_cluster_that_still_runs_on_the_settings_of_an_earlier_release(start_cluster):
    cluster = start_cluster()
    file = cluster.service("controller-0").folder / "settings.json"
    file.write_text(older := json.dumps(json.loads(file.read_text()) | {"format": 2}))
    with pytest.raises(ClusterError, match="another release"):
        up(cluster.config)
    assert file.read_text() == older
