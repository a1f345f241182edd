"""`/v1/storage` stays quick however many uploads were abandoned, and however slowly the store lists them."""

import asyncio
import threading
from unittest import mock

import pytest

from ebbtide.control.core.records import UploadRecord
from ebbtide.control.shell import upload_sizes
from ebbtide.store.blobs import BlobsError

ABANDONED = {f"u{number}": UploadRecord("j1", 0.0, incarnation=f"u{number}") for number in range(110)}


@pytest.fixture
def blobs(monkeypatch):
    """Each of an upload's two folders holds five bytes."""
    monkeypatch.setattr(upload_sizes, "PATIENCE_S", 60)
    return mock.Mock(sizes=mock.Mock(return_value={"key": 5}))


def test_only_uploads_that_may_have_grown_are_listed_again(blobs):
    sizes, uploads = upload_sizes.UploadSizes(blobs), ABANDONED | {"busy": UploadRecord("j2", 99.0)}
    assert asyncio.run(sizes.total_bytes(100, uploads)) == 1110
    blobs.sizes.return_value = {"key": 6}
    assert asyncio.run(sizes.total_bytes(101, uploads)) == 1112
    assert asyncio.run(sizes.total_bytes(101, uploads | {"u0": UploadRecord("j1", 100.0)})) == 1114
    assert asyncio.run(sizes.total_bytes(101, {})) == 0


def test_a_slow_listing_delays_no_answer_and_counts_later(blobs):
    sizes, answers = upload_sizes.UploadSizes(blobs), threading.Event()
    blobs.sizes.side_effect = lambda _: answers.wait(60) and {"key": 5}
    with mock.patch.object(upload_sizes, "PATIENCE_S", 0.01):
        assert asyncio.run(sizes.total_bytes(100, ABANDONED)) == 0
    answers.set()
    assert asyncio.run(sizes.total_bytes(100, ABANDONED)) == 1100


def test_a_failed_listing_is_reported_and_tried_again(blobs):
    sizes, blobs.sizes.side_effect = upload_sizes.UploadSizes(blobs), BlobsError("down")
    with pytest.raises(BlobsError):
        asyncio.run(sizes.total_bytes(100, ABANDONED))
    blobs.sizes.side_effect = None
    assert asyncio.run(sizes.total_bytes(100, ABANDONED)) == 1100
