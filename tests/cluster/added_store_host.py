"""A cluster gets another store host. Run it with pytest, by its path."""

import pytest

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cluster import ClusterError, configure, up
from tests.cluster.test_existing_etcd import with_stores
from tests.cluster.test_own_stores import complete, digests
from tests.conftest import eventually


def test_a_cluster_of_an_earlier_release_gets_a_fourth_store_host_and_keeps_its_jobs(start_cluster):
    cluster = start_cluster(replicated=True, controllers={"count": 1})
    job = complete(cluster)
    (cluster.directory / "services/stores-authority.json").unlink()
    four = with_stores(cluster.config, hosts=["127.0.0.1"] * 4)
    with pytest.raises(ClusterError, match="Stop the whole cluster"):
        configure(four)
    cluster.down()
    with up(four) as grown:
        assert digests(grown) == [job]
        eventually(lambda: any(grown.service("garage-3").folder.glob("data/blocks/??/??/*")))
    with pytest.raises(ConfigError, match="more hosts at its end"):
        configure(cluster.config)
