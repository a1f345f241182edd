"""Known issues with starting a cluster, and with reading a log."""

import socket
from urllib.parse import urlsplit

import pytest

from ebbtide.agent.logs import Logs
from ebbtide.store.servers.plan import plan_stores


@pytest.mark.xfail(reason="etcd stores its members' addresses", raises=AssertionError, strict=True)
def test_a_store_member_whose_port_was_taken_gets_another(tmp_path):
    first = plan_stores(tmp_path).records.endpoints[0]
    with socket.create_server(("127.0.0.1", urlsplit(first).port)):
        assert plan_stores(tmp_path).records.endpoints[0] != first


@pytest.mark.xfail(reason="it has only the live path, whose rate is limited", raises=AssertionError, strict=True)
def test_all_that_greenlet_blocks_print_is_kept():
    (logs := Logs()).add("job", 1, burst := b"row\n" * 10_000)
    assert sum(len(chunk.text) for chunk in logs.take(heartbeat=True)) == len(burst)
