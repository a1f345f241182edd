"""Streams in chunks: any range can be read, and any one object of a stripe can be lost."""

import io

import numpy as np
import pytest

from ebbtide.store import chunks
from ebbtide.store.blobs import BlobsError, MissingBlobError
from ebbtide.store.chunks import ChunkReader, ChunkWriter, SpanFile
from ebbtide.store.redundancy import DamagedError

PAGE, CHUNK = 64, 256


class Memory(dict):
    def put(self, key, parts):
        self[key] = b"".join(parts)

    def get(self, key, offset=0, length=None):
        if key not in self or offset + length > len(self[key]):
            raise MissingBlobError(key)
        return self[key][offset : offset + length]

    def flip(self, key, at):
        self[key] = self[key][:at] + bytes([self[key][at] ^ 1]) + self[key][at + 1 :]


@pytest.fixture(autouse=True)
def _small_sizes(monkeypatch):
    monkeypatch.setattr(chunks, "PAGE_BYTES", PAGE)
    monkeypatch.setattr(chunks, "CHUNK_BYTES", CHUNK)


def stored(size):
    store, data = Memory(), np.random.default_rng(size).bytes(size)
    with ChunkWriter(store, "k") as writer:
        writer.write(data[: size // 3])
        writer.write_from(io.BytesIO(data[size // 3 :] + b"more"), size - size // 3)
    return store, data, writer.span


SIZES = [1, PAGE, CHUNK - 1, CHUNK, CHUNK + 1, 8 * CHUNK, 8 * CHUNK + 1, 19 * CHUNK + 70]


@pytest.mark.parametrize("size", [0, *SIZES])
def test_any_range_reads_back(size):
    store, data, span = stored(size)
    reader, draw = ChunkReader(store), np.random.default_rng(0)
    assert bytes(reader.read(span)) == data == io.BufferedReader(SpanFile(reader, span), 100).read()
    for _ in range(50):
        first, start, stop, end = sorted(draw.integers(0, size + 1, 4).tolist())
        assert bytes(reader.read(span.part(first, end - first), start - first, stop - start)) == data[start:stop]


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("harm", ["flip", "cut", "delete"])
def test_damage_to_any_one_object_is_repaired(size, harm):
    for key in stored(size)[0]:
        store, data, span = stored(size)
        if harm == "flip":
            store.flip(key, len(store[key]) - 1)
        elif harm == "cut":
            store[key] = store[key][: len(store[key]) // 2]
        else:
            del store[key]
        assert bytes(ChunkReader(store).read(span)) == data


def test_damage_to_different_pages_of_one_stripe_is_repaired():
    store, data, span = stored(8 * CHUNK)
    for number in range(4):
        store.flip(f"k.{number}", number * PAGE)
    assert bytes(ChunkReader(store).read(span)) == data


def test_damage_beyond_repair_is_named_and_spares_the_other_pages():
    store, data, span = stored(3 * CHUNK)
    store.flip("k.1", PAGE)
    store.flip("k.p0", PAGE + 1)
    reader = ChunkReader(store)
    with pytest.raises(DamagedError, match=rf"k\.1 is damaged near byte {PAGE}"):
        reader.read(span)
    assert bytes(reader.read(span, 0, CHUNK + PAGE)) == data[: CHUNK + PAGE]
    assert bytes(reader.read(span, CHUNK + 2 * PAGE)) == data[CHUNK + 2 * PAGE :]


def test_a_chunk_that_cannot_be_stored_fails_the_stream():
    class Failing(Memory):
        def put(self, key, parts):
            if key == "k.2":
                raise BlobsError("the store is down")

    with pytest.raises(BlobsError), ChunkWriter(Failing(), "k") as writer:
        writer.write(bytes(3 * CHUNK))
