"""A cluster whose records are in an etcd that it does not run."""

import pytest
from msgspec import structs

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cluster import configure, up
from tests.cluster.test_own_stores import complete, digests
from tests.store.rig import running


def with_stores(config, **changes):
    return structs.replace(config, stores=structs.replace(config.stores, **changes))


def test_a_cluster_keeps_its_records_in_an_existing_etcd_through_a_takeover_and_a_stop(start_cluster, tmp_path):
    with running(tmp_path / "theirs", "etcd") as rig:
        table = {key: getattr(rig.stores.records, key) for key in ("endpoints", "ca_file", "cert_file", "key_file")}
        cluster = start_cluster(stores={"etcd": table}, controllers={"count": 2})
        job = complete(cluster)
        assert not cluster.services("etcd") and not list(cluster.directory.glob("records/*.sqlite"))
        rig.kill(0)
        cluster.leader().stop()
        assert digests(cluster) == [job]
        cluster.down()
        with up(cluster.config) as again:
            assert digests(again) == [job]
    with pytest.raises(ConfigError, match="cannot change"):
        configure(with_stores(cluster.config, etcd=None))
    with pytest.raises(ConfigError, match="https://HOST:PORT"):
        configure(with_stores(cluster.config, etcd=structs.replace(cluster.config.stores.etcd, endpoints=["a:2379"])))
