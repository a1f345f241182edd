"""Faults of the stores that are still open."""

import os
import signal

import pytest
from msgspec import structs

from ebbtide.store.blobs import open_blobs
from tests.small_disk import _INSIDE, may_mount
from tests.store.rig import running
from tests.store.test_full_disk import replace_two_paused_leaders


@pytest.mark.xfail(reason="Garage waits for a silent node for about a minute", strict=False)
def test_a_silent_garage_node_delays_no_request(tmp_path):
    with running(tmp_path, "garage") as rig:
        spec = rig.stores.blobs
        blobs = open_blobs(structs.replace(spec, endpoints=spec.endpoints[:1], timeout_s=3.0))
        for number in 1, 2:  # a request asks only one of the others at first
            rig.signal(number, signal.SIGSTOP)
            blobs.put(f"job/{number}", [bytes([number]) * (1 << 20)])
            assert blobs.keys("job/")
            rig.signal(number, signal.SIGCONT)


@pytest.mark.xfail(_INSIDE not in os.environ, reason="room is kept for one copy for each standby", strict=False)
@may_mount
async def test_more_paused_leaders_than_standbys_are_replaced_on_a_full_disk(tmp_path):
    await replace_two_paused_leaders(tmp_path, standbys=1)
