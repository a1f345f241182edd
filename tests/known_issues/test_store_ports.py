"""The known issue with starting a replicated cluster."""

import pytest

from ebbtide.cluster import ClusterConfig, ClusterError, configure
from tests.cluster.test_store_ports import plan_of, taking


@pytest.mark.xfail(reason="only a quorum can change a member's address", raises=ClusterError, strict=True)
def test_two_etcd_members_whose_peer_ports_were_taken_get_others(tmp_path):
    cluster = configure(ClusterConfig(str(tmp_path / "cluster"), replicated=True))
    with taking(*(peer["peer_port"] for peer in plan_of(cluster)["etcd"][:2])):
        configure(cluster.config)
