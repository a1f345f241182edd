"""A machine reports a failure of the store only if it cannot even write an empty object."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from ebbtide.runtime import retrying, store_calls
from ebbtide.runtime.store_settings import open_store
from ebbtide.store import directory
from ebbtide.store.blobs import BlobsError
from ebbtide.store.marks import write_probe
from ebbtide.transport.network import Network
from tests.conftest import eventually
from tests.sim.tasks import MemoryBlobs


@pytest.fixture
def hear(monkeypatch):
    """Given the probe, returns the lists of what the agent and the task hear."""

    def hear(probe):
        failures, troubles = [], []
        listeners = {"_to_agent": [(failures.append, probe)], "_to_task": [troubles.append]}
        for name, value in ({"SILENT_S": 0.05, "REPORT_EVERY_S": 0.01} | listeners).items():
            monkeypatch.setattr(store_calls, name, value)
        return failures, troubles

    return hear


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_call_that_never_returns_counts_as_failing_if_the_probe_hangs_too(is_cut_off, tmp_path, hear):
    blobs = open_store(directory.create(tmp_path))
    os.mkfifo(tmp_path / "object")
    failures, troubles = hear(lambda: is_cut_off and blobs.get("object"))
    with ThreadPoolExecutor() as threads, ExitStack() as at_end:
        at_end.callback(lambda: os.close(os.open(tmp_path / "object", os.O_WRONLY)))
        call = threads.submit(blobs.get, "object")
        eventually(lambda: len(failures) > 2 and len(troubles) > 2)
        assert call.running() and "has not returned" in troubles[0].text
        assert set(failures) == {troubles[0].text if is_cut_off else None}


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_uploads_that_time_out_count_only_against_a_machine_that_is_cut_off(is_cut_off, hear, monkeypatch):
    monkeypatch.setattr(retrying, "FIRST_RETRY_S", 0.0)
    blobs, delays = MemoryBlobs(), []
    blobs.down = is_cut_off
    failures, _ = hear(lambda: write_probe(blobs, "j"))

    def upload():
        if len(delays) < 3:
            raise BlobsError("timed out")

    retrying.retry_until_answered(Network(), upload, delays.append)
    assert failures == ["timed out" if is_cut_off else None] * 3 + [None] and not blobs.objects
