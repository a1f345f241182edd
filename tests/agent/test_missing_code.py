"""A machine waits for a while for code that the store lacks."""

from types import SimpleNamespace

from ebbtide.agent import code
from ebbtide.job import values
from tests.sim.tasks import MemoryBlobs


def download_after(missing_s, monkeypatch):
    data, pauses = b"code", []
    blobs = MemoryBlobs()

    def pause(seconds):
        pauses.append(seconds)
        if sum(pauses) >= missing_s:
            blobs.put("code.zip", [data])

    monkeypatch.setattr(code, "time", SimpleNamespace(sleep=pause))
    blobs.retry = lambda call: call()
    launch = SimpleNamespace(code_key="code.zip", code_checksum=values.checksum([data]))
    assert code._download(blobs, launch, print) == data


def test_a_job_waits_for_code_that_is_missing_for_ten_seconds(monkeypatch):
    download_after(10, monkeypatch)
