"""What counts as an advance of an upload: all that is new work, and nothing that could be repeated without end."""

import pytest

from ebbtide.runtime import retrying
from ebbtide.runtime.uploading import Upload
from ebbtide.store.blobs import StoreFullError
from ebbtide.transport.network import Network
from tests.sim.tasks import MemoryBlobs


@pytest.fixture
def blobs(monkeypatch):
    monkeypatch.setattr(retrying, "FIRST_RETRY_S", 0.0)
    return MemoryBlobs()


def test_an_upload_that_keeps_filling_the_store_stops_advancing_until_it_gets_further(blobs):
    upload = Upload(lambda: blobs, Network(), lambda cause: None)

    def advances_with(capacity):
        blobs.objects, blobs.capacity = {}, capacity
        with upload.trying(), pytest.raises(StoreFullError):
            for number in range(100):
                upload.put(f"chunk.{number}", [b"0123456789"])
        return upload.has_advanced(is_sending=True)

    assert [advances_with(capacity) for capacity in (30, 30, 30, 30, 40, 40)] == [True, True, False, False, True, False]


def test_a_write_that_keeps_failing_is_no_advance_though_its_bytes_move(blobs):
    seen = []

    def on_trouble(cause):
        seen.append(upload.has_advanced(is_sending=True))
        blobs.down = len(seen) < 3

    upload, blobs.down = Upload(lambda: blobs, Network(), on_trouble), True
    with upload.trying():
        upload.put("chunk.0", [b"data"])
    assert (seen, upload.has_advanced(is_sending=False)) == ([False] * 3, True)
    assert not upload.has_advanced(is_sending=True)


def test_an_upload_advances_while_it_reads_and_has_yet_to_write(blobs):
    upload = Upload(lambda: blobs, Network(), lambda cause: None)
    with upload.trying():
        sum(range(100_000))
        assert upload.has_advanced(is_sending=False)
