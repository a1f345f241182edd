"""What every checkpoint store promises."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import Blobs, MissingBlobError
from ebbtide.store.directory import create
from ebbtide.store.s3 import S3Blobs
from tests.conftest import eventually


@pytest.fixture(params=["directory", "s3"])
def blobs(request: pytest.FixtureRequest, tmp_path: Path) -> Blobs:
    if request.param == "directory":
        return open_blobs(create(tmp_path / "blobs"))
    return open_blobs(request.getfixturevalue("garage").stores.blobs)


@pytest.fixture
def top() -> str:
    return f"jobs/{uuid.uuid4().hex}/"


def assert_left_after_deleting(blobs, top, left, deleted):
    """A replica that has yet to hear of a deletion may list the key, but never serves it, and soon stops."""
    may_linger = set(deleted) if isinstance(blobs, S3Blobs) else set()  # a folder has no replicas

    def settled():
        listed = blobs.keys(top)
        assert [key for key in listed if key not in may_linger] == left
        return listed == left

    settled()
    for key in deleted:
        with pytest.raises(MissingBlobError):
            blobs.get(key)
    eventually(settled, 10)


def test_parts_are_stored_end_to_end(blobs, top):
    blobs.put(f"{top}a=1.zip", [b"ab", b"", bytearray(b"cd"), memoryview(b"ef")])
    assert bytes(blobs.get(f"{top}a=1.zip")) == b"abcdef"
    for offset, length, expected in [(1, 3, b"bcd"), (4, None, b"ef"), (0, 6, b"abcdef"), (6, None, b""), (2, 0, b"")]:
        assert bytes(blobs.get(f"{top}a=1.zip", offset, length)) == expected


def test_an_empty_object(blobs, top):
    blobs.put(f"{top}empty", [])
    assert bytes(blobs.get(f"{top}empty")) == b""


def test_a_large_object(blobs, top):
    data = np.random.default_rng(1).bytes(21_000_003)
    blobs.put(f"{top}large", [data[:5], memoryview(data)[5:20_000_000], data[20_000_000:]])
    assert bytes(blobs.get(f"{top}large")) == data
    assert bytes(blobs.get(f"{top}large", 8_000_000, 9_000_000)) == data[8_000_000:17_000_000]


@pytest.mark.parametrize(
    ("name", "offset", "length"),
    [("none", 0, None), ("none", 0, 1), ("none", 0, 0), ("in", 0, None), ("in/short/x", 0, None)]
    + [("in/short", offset, length) for offset, length in [(2, 3), (4, 1), (5, None), (9, 0), (0, 1 << 50)]],
)
def test_missing_and_short_objects(blobs, top, name, offset, length):
    blobs.put(f"{top}in/short", [b"abcd"])
    with pytest.raises(MissingBlobError):
        blobs.get(top + name, offset, length)


def test_listing_and_deleting(blobs, top):
    for name in ["a/1", "a/deep/2", "ab/3"]:
        blobs.put(top + name, [b"x"])
    assert blobs.keys(f"{top}a/") == [f"{top}a/1", f"{top}a/deep/2"]
    assert blobs.keys(f"{top}none/") == []
    blobs.delete([f"{top}a/never", f"{top}a/1", f"{top}a/deep/2"])
    blobs.delete([f"{top}a/1"])
    blobs.delete([])
    assert_left_after_deleting(blobs, top, [f"{top}ab/3"], [f"{top}a/1", f"{top}a/deep/2"])


@pytest.mark.parametrize(
    "key", ["", "/etc/x", "../x", "a/../../x", "a//b", "a/", ".drafts/x", "a\0", "a b", "a\n", "x" * 999]
)
def test_bad_keys_are_refused(blobs, key):
    for call in (
        lambda: blobs.put(key, []),
        lambda: blobs.get(key),
        lambda: blobs.delete([key]),
        lambda: blobs.keys(key + "/"),
    ):
        with pytest.raises(ValueError, match="bad key"):
            call()


def test_threads_write_and_delete_in_one_folder(blobs, top):
    def churn(thread: int) -> None:
        for turn in range(10):
            key = f"{top}shared/{thread}-{turn}"
            blobs.put(key, [key.encode()])
            assert bytes(blobs.get(key)) == key.encode()
            blobs.delete([key])
            with pytest.raises(MissingBlobError):
                blobs.get(key)

    with ThreadPoolExecutor(6) as threads:
        list(threads.map(churn, range(6)))
    assert_left_after_deleting(blobs, top, [], [f"{top}shared/{n}-{turn}" for n in range(6) for turn in range(10)])
