"""Known issues with starting a cluster."""

import socket
from urllib.parse import urlsplit

import pytest

from ebbtide.store.servers.plan import plan_stores


@pytest.mark.xfail(reason="etcd stores its members' addresses", raises=AssertionError, strict=True)
def test_a_store_member_whose_port_was_taken_gets_another(tmp_path):
    first = plan_stores(tmp_path).records.endpoints[0]
    with socket.create_server(("127.0.0.1", urlsplit(first).port)):
        assert plan_stores(tmp_path).records.endpoints[0] != first
