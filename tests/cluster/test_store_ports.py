"""A replicated cluster starts again, with all its data, though other programs have taken its stores' ports."""

import json
import random
import shutil
import socket
from contextlib import ExitStack, contextmanager

import pytest
from msgspec import structs

from ebbtide.cluster import ClusterConfig, ClusterError, configure, up
from ebbtide.cluster.deployment import STORE_PORT_OFFSET
from ebbtide.cluster.ports import is_free
from ebbtide.store import disk
from tests.cluster.test_own_stores import complete, digests


def plan_of(cluster):
    return json.loads((cluster.directory / "services/stores.json").read_text())


@contextmanager
def taking(*ports):
    with ExitStack() as others:
        for port in ports:
            others.enter_context(socket.create_server(("127.0.0.1", port)))
        yield


def test_up_replaces_the_stores_taken_ports_and_loses_nothing(start_cluster):
    cluster = start_cluster(replicated=True, controllers={"count": 1})
    job = complete(cluster)
    cluster.down()
    plan = plan_of(cluster)
    every = {peer[name] for peer in plan["etcd"] + plan["garage"] for name in peer if name.endswith("_port")}
    first, second, _ = (peer["peer_port"] for peer in plan["etcd"])
    # So the quorum needs the member that moves, and the emptied one is let in only once etcd has recorded the move.
    shutil.rmtree(cluster.service("etcd-0").folder / "data")
    with taking(*every - {first, second}), up(cluster.config) as again:
        assert digests(again) == [job]
    with taking(*(peer["peer_port"] for peer in plan_of(cluster)["etcd"])), up(cluster.config) as again:
        assert digests(again) == [job]


def test_ports_that_an_earlier_releases_etcd_cannot_give_up_are_named(tmp_path):
    cluster = configure(ClusterConfig(str(tmp_path / "cluster"), replicated=True))
    (cluster.service("etcd-0").folder / "data/member").mkdir(parents=True)
    first, second, _ = (peer["peer_port"] for peer in plan_of(cluster)["etcd"])
    with taking(first, second), pytest.raises(ClusterError, match=f"{first}, {second}"):
        up(cluster.config)


def test_an_interrupted_move_is_finished_though_the_port_is_free_again(tmp_path, monkeypatch):
    cluster, replace = configure(ClusterConfig(str(tmp_path / "cluster"), replicated=True)), disk.replace

    def interrupted(path, *rest, **options):
        if path.match("garage-1/settings.json"):
            raise KeyboardInterrupt
        replace(path, *rest, **options)

    monkeypatch.setattr(disk, "replace", interrupted)
    with taking(plan_of(cluster)["garage"][0]["peer_port"]), pytest.raises(KeyboardInterrupt):
        configure(cluster.config)
    monkeypatch.undo()
    configure(cluster.config)
    for node in cluster.services("garage"):
        assert json.loads((node.folder / "settings.json").read_text())["peers"] == plan_of(cluster)["garage"]


def free_first_port():
    """Outside the ranges from which other tests' clusters and outgoing connections draw."""
    firsts = random.sample(range(2000, 7000, 50), 100)
    return next(first for first in firsts if all(map(is_free, range(first, first + 50))))


def test_a_stopped_cluster_moves_off_its_fixed_ports_with_all_its_data(start_cluster):
    cluster = start_cluster(replicated=True, controllers={"count": 1}, first_port=free_first_port())
    job = complete(cluster)
    cluster.down()
    with taking(*(peer["peer_port"] for peer in plan_of(cluster)["etcd"])):
        config = structs.replace(cluster.config, first_port=free_first_port())
        with up(config) as again:
            assert digests(again) == [job]
    assert plan_of(cluster)["etcd"][0]["client_port"] == config.first_port + STORE_PORT_OFFSET


@pytest.mark.parametrize("never_started_at", [22_000, 23_000])
def test_a_move_that_would_give_one_member_anothers_port_changes_nothing(tmp_path, never_started_at):
    cluster = configure(ClusterConfig(str(tmp_path / "cluster"), replicated=True, first_port=22_000))
    configure(structs.replace(cluster.config, first_port=never_started_at))
    before = plan_of(cluster), (cluster.directory / "deployment.json").read_bytes()
    with pytest.raises(ClusterError, match="move `first_port` further"):
        configure(structs.replace(cluster.config, first_port=22_006))
    assert (plan_of(cluster), (cluster.directory / "deployment.json").read_bytes()) == before
    configure(cluster.config)  # the way back is open
