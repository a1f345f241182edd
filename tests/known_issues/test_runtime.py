"""Known issues of workers, coordinators and agents."""

import contextlib
import ctypes
import threading

import pytest

from ebbtide.transport.authority import Authority
from ebbtide.transport.bulk import BulkListener, BulkSender
from ebbtide.transport.network import Network


@pytest.mark.xfail(reason="Python's TLS needs the GIL for every 16 KiB", strict=False)
def test_an_encrypted_transfer_goes_on_while_a_kernel_keeps_the_gil():
    identity, arrived = Authority.create().issue("job-1"), threading.Event()
    listener = BulkListener("127.0.0.2", identity, Network(), "task", lambda *_: arrived.set())
    sender = BulkSender(f"127.0.0.2:{listener.port}", identity, Network(), "task", print)
    with contextlib.closing(listener), contextlib.closing(sender):
        sender.send(b"", [bytes(64 << 20)])
        ctypes.PyDLL(None).sleep(2)
        has_arrived = arrived.is_set()
        arrived.wait(60)
    assert has_arrived
