"""What a worker holds in memory while the store is slow to take its output."""

import threading
import time
from unittest import mock

from ebbtide.runtime.worker import spool
from ebbtide.store.chunks import CHUNK_BYTES, TRANSFERS_AT_ONCE
from tests.conftest import eventually


def test_values_that_wait_for_the_store_have_no_parity_yet(monkeypatch):
    begun, is_stored, value = [], threading.Event(), bytes(CHUNK_BYTES)
    monkeypatch.setattr(spool, "put_chunked", lambda _, key, parts: begun.append(key) or is_stored.wait())
    store = mock.Mock(start=lambda call: threading.Thread(target=call, args=[None], daemon=True).start())
    spooling = spool.Spool(mock.Mock(job="job", term=1), store, lambda _: None)
    for iteration in range(16):
        spooling.add(mock.Mock(value=value, iteration=iteration))
    eventually(lambda: len(begun) >= TRANSFERS_AT_ONCE)
    time.sleep(0.1)
    at_once = len(begun)
    is_stored.set()
    eventually(lambda: len(begun) == 16)
    assert at_once == TRANSFERS_AT_ONCE
