"""A call on a folder that blocks is reported for as long as it does."""

import os
import threading

from ebbtide.runtime import store_calls
from ebbtide.runtime.store_settings import open_store
from ebbtide.store import directory
from tests.conftest import eventually


def test_a_call_that_never_returns_counts_as_failing(tmp_path, monkeypatch):
    failures, troubles = [], []
    changes = {"SILENT_S": 0.05, "REPORT_EVERY_S": 0.01, "_to_agent": [failures.append], "_to_task": [troubles.append]}
    for name, value in changes.items():
        monkeypatch.setattr(store_calls, name, value)
    blobs = open_store(directory.create(tmp_path))
    os.mkfifo(tmp_path / "object")
    (call := threading.Thread(target=blobs.get, args=["object", 1], daemon=True)).start()
    eventually(lambda: len(failures) > 2 and len(troubles) > 2)
    assert call.is_alive() and "has not returned" in failures[0]
