"""Changes of the cluster file that an operator makes to an existing deployment."""

import msgspec
import pytest
from msgspec import structs

from ebbtide.base.cluster_files import RECORD
from ebbtide.client import RefusedError
from ebbtide.cluster import ClusterConfig, ClusterError, configure
from ebbtide.cluster.deployment import read_deployment
from tests.cluster.test_config import SPREAD
from tests.cluster.test_existing_etcd import with_stores


def test_a_mistyped_store_host_is_not_recorded_and_can_be_taken_off_if_it_was(tmp_path):
    config = structs.replace(msgspec.toml.decode(SPREAD, type=ClusterConfig), directory=str(tmp_path))
    configure(config)
    before = read_deployment(tmp_path)
    mistyped = with_stores(before.config, hosts=[*config.store_hosts, "d_d.invalid"])
    with pytest.raises(ClusterError, match="bad store host"):
        configure(mistyped)
    assert read_deployment(tmp_path) == before
    (tmp_path / RECORD).write_bytes(msgspec.json.encode(structs.replace(before, config=mistyped)))
    configure(config)
    assert read_deployment(tmp_path) == before


def test_a_lowered_quota_bounds_the_cap_that_the_operator_has_set(start_cluster):
    cluster = start_cluster(cloud={"kind": "hosts", "quota": 10})
    with cluster.client() as client:
        client.set_pool(max_machines=5)
        configure(structs.replace(cluster.config, cloud=structs.replace(cluster.config.cloud, quota=1)))
        cluster.restart(cluster.services("controller"))
        assert client.pool().max_machines == 1
        with pytest.raises(RefusedError, match=r"above `cloud\.quota`"):
            client.set_pool(max_machines=2)
