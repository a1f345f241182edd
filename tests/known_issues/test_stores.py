"""Faults of the stores that are still open."""

import signal

import pytest
from msgspec import structs

from ebbtide.store.backends import open_blobs
from tests.store.rig import running


@pytest.mark.xfail(reason="a silent node is waited for until `rpc_timeout_s`", strict=False)
def test_a_silent_garage_node_delays_no_request(tmp_path):
    with running(tmp_path, "garage") as rig:
        spec = rig.stores.blobs
        blobs = open_blobs(structs.replace(spec, endpoints=spec.endpoints[:1], timeout_s=3.0))
        for number in 1, 2:  # a request asks only one of the others at first
            rig.signal(number, signal.SIGSTOP)
            blobs.put(f"job/{number}", [bytes([number]) * (1 << 20)])
            assert blobs.keys("job/")
            rig.signal(number, signal.SIGCONT)
