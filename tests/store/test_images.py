"""Ranks' images come back bit for bit, and the store holds little that it need not."""

import hashlib
import itertools
import struct
import zlib
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack, structs

from ebbtide.job import values
from ebbtide.snapshot.image import PAGE_BYTES, Image, MappedFile
from ebbtide.store import images, page_streams
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import CHUNK_BYTES, put_chunked
from ebbtide.store.directory import DirectoryBlobs
from ebbtide.store.images import ImageWriter, SavedRank, StoredImage
from ebbtide.store.manifest import Piece
from ebbtide.store.mapped_files import ChangedFileError
from ebbtide.store.published import Published
from ebbtide.store.redundancy import DamagedError
from tests.store.whole import is_all_there


class Saves:
    """Takes checkpoints as a job's workers and coordinator do, and keeps the newest two."""

    def __init__(self, folder):
        self.folder = folder / "store"
        (self.folder / ".drafts").mkdir(parents=True)
        self.blobs = DirectoryBlobs(DirectorySpec(str(self.folder)))
        self.writers, self.kept = {}, []

    @property
    def store(self):
        return CheckpointStore(self.blobs, "job")

    def save(self, ranks, owners=None):
        owners = owners or dict.fromkeys(ranks, 0)
        base = self.kept[-1] if self.kept else None
        iteration = base.iteration + 1 if base else 1

        def part(worker):
            mine = {block: rank for block, rank in ranks.items() if owners[block] == worker}
            writer = self.writers.setdefault(worker, ImageWriter(1))
            return writer.store(self.store, iteration, mine, base.extents if base else [], owners[0] == worker)

        with ThreadPoolExecutor(len(ranks)) as threads:
            extents = [extent for each in threads.map(part, set(owners.values())) for extent in each]
        self.ref, manifest = self.store.commit(Draft(iteration, 1, [], extents, base, b"", False))
        self.kept = [*self.kept[-1:], manifest]
        self.store.sweep(self.kept[0].iteration, 1)
        self.store.sweep_files(self.kept[0])
        return manifest

    def image(self, block, checkpoint=-1):
        return StoredImage(self.store, self.kept[checkpoint].extents, block)

    def stream_bytes(self, iteration="*"):
        """Without parity."""
        name = iteration if iteration == "*" else f"{iteration:012d}"
        return sum(path.stat().st_size for path in self.folder.glob(f"jobs/job/written/{name}-*.[0-9]*"))

    def stream_pages(self, iteration="*"):
        """The hashes and the frames' headers are rounded off."""
        return round(self.stream_bytes(iteration) / (PAGE_BYTES + 16))


@pytest.fixture
def saves(tmp_path):
    return Saves(tmp_path)


def noise(seed, pages):
    return np.random.default_rng(seed).integers(256, size=(pages, PAGE_BYTES), dtype=np.uint8)


def heap(seed, pages, bits=12):
    """Pages of pointers, as an interpreter has."""
    words = 0x7F00_0000_0000 + 16 * np.random.default_rng(seed).integers(1 << bits, size=(pages, PAGE_BYTES // 8))
    return words.view(np.uint8)


def rank_of(pages, files=(), state=None):
    return SavedRank(Image(b"registers", memoryview(pages.tobytes()), list(files)), state)


def library(path, content):
    path.write_bytes(content)
    return MappedFile(str(path), hashlib.sha256(content).hexdigest(), len(content))


@pytest.mark.parametrize("seed", range(2))
def test_both_kept_checkpoints_are_whole_while_ranks_change_and_move_and_the_store_stays_small(saves, seed):
    random = np.random.default_rng(seed)
    memory = {block: np.vstack([noise(0, 20), noise(block + 1, 30)]) for block in range(5)}
    before = None
    for _ in range(40):
        for block, pages in memory.items():
            changed = random.random(len(pages)) < random.choice([0, 0.03, 0.5])
            pages[changed] = noise(random, changed.sum())
            pages[random.integers(len(pages))] = 0
            memory[block] = random.permutation(pages)
        ranks = {block: rank_of(pages) for block, pages in memory.items()}
        manifest = saves.save(ranks, {block: int(random.integers(3)) for block in ranks})
        for block, rank in ranks.items():
            assert saves.image(block).read() == rank.image
            assert before is None or saves.image(block, -2).read() == before[block].image
        assert all(len(extent.streams) <= page_streams.MOST_STREAMS + 1 for extent in manifest.extents)
        assert saves.stream_bytes() <= 2 * (page_streams.MOST_KEPT + 1) * 250 * PAGE_BYTES
        before = ranks


def test_what_ranks_have_in_common_is_stored_once_and_then_only_what_changes(saves, tmp_path):
    files = [library(tmp_path / "libsolver.so", noise(99, 10).tobytes())]
    memory = {block: np.vstack([noise(0, 100), noise(block + 1, 3), noise(0, 50) * 0]) for block in range(8)}
    owners = {block: block // 2 for block in memory}
    saves.save({block: rank_of(pages, files) for block, pages in memory.items()}, owners)
    assert saves.stream_pages() == 100 + 8 * 3
    assert [path.stat().st_size for path in saves.folder.glob("mapped/*/*.[0-9]*")] == [10 * PAGE_BYTES]
    memory[5][7, 0] ^= 1
    files.append(library(tmp_path / "liblate.so", noise(98, 4).tobytes()))
    moved = {block: 4 + block % 3 for block in memory}
    saves.save({block: rank_of(pages, files) for block, pages in memory.items()}, moved)
    assert saves.stream_pages(2) == 1 + 4


def test_pages_that_a_workers_interpreters_have_each_touched_take_less_room_than_one_ranks(saves):
    memory = [heap(0, 300) for _ in range(4)]
    for number, pages in enumerate(memory):
        pages[:, 0] = number  # as a reference count does
    ranks = {block: rank_of(np.vstack([pages, noise(block, 100)])) for block, pages in enumerate(memory)}
    manifest = saves.save(ranks)
    assert saves.stream_pages() < 4 * 100 + 300 / 2
    assert max(extent.length for extent in manifest.extents) < 2 * 400  # bytes for each page, in a rank's index
    assert all(saves.image(block).read() == rank.image for block, rank in ranks.items())


def test_packed_frames_are_read_across_chunks_and_one_lost_chunk_is_rebuilt(saves, tmp_path):
    ranks = {block: rank_of(heap(block, 4500, bits=40)) for block in range(2)}
    saves.save(ranks)
    streams = saves.image(0)._layouts
    assert any(len(layout.frames) > 2 and span.length > 2 * CHUNK_BYTES for span, layout in streams.items())
    next(saves.folder.glob("jobs/job/written/*.1")).unlink()
    found = StoredImage.read_together([saves.image(block) for block in ranks], tmp_path / "shared")
    assert found == [rank.image for rank in ranks.values()]


@pytest.mark.parametrize("lasting", [3, 300, 1000])
def test_no_stream_is_kept_for_a_few_pages_and_pages_that_last_are_not_stored_again_and_again(saves, lasting):
    for number in range(1, 6):
        saves.save({0: (rank := rank_of(np.vstack([noise(0, lasting), noise(number, 2000 - lasting)])))})
        assert saves.image(0).read() == rank.image
    assert saves.stream_pages(5) == 2000 - lasting
    assert saves.stream_pages() <= 2 * 2000 + lasting


def test_nothing_builds_on_a_stream_whose_hashes_are_lost(saves):
    saves.save({0: (rank := rank_of(noise(1, 20)))})
    saves.blobs.delete(saves.blobs.keys("jobs/job/written/"))
    saves.save({0: rank}, {0: "another worker"})
    assert saves.image(0).read() == rank.image


def test_an_image_of_format_1_is_read_and_the_next_checkpoint_needs_none_of_its_pages(saves):
    pages = np.vstack([noise(1, 3), noise(1, 1) * 0])
    stream = put_chunked(saves.blobs, saves.store.new_files_key(1, 1), [pages[2::-1].tobytes()])
    table = b"".join(struct.pack("<16shI", b"hash", *row) for row in [(0, 2), (0, 1), (0, 0), (-1, 0)])
    index = {"format": 1, "head": b"registers", "record": b"", "streams": [stream], "table": table}
    piece = Piece("image", 0, memoryview(zlib.compress(msgpack.encode(index | {"files": [], "from_state": []}))))
    extents = [structs.replace(*saves.store.store(1, 1, [piece]), streams=((stream.key, stream.length),))]
    saves.kept = [saves.store.commit(Draft(1, 1, [], extents, None, b"", False))[1]]
    assert stream.key not in saves.save({0: rank_of(pages)}).streams
    assert saves.image(0, -2).read() == saves.image(0).read() == rank_of(pages).image


def test_a_worker_that_gets_no_base_stores_its_ranks_whole(saves, tmp_path, monkeypatch):
    monkeypatch.setattr(images, "BASE_WAIT_S", 0.05)
    rank = rank_of(noise(1, 5), [library(tmp_path / "lib.so", b"code")])
    extents = ImageWriter(1).store(saves.store, 1, {3: rank}, [], makes_base=False)
    assert StoredImage(saves.store, extents, 3).read() == rank.image


def test_a_wide_job_whose_base_is_late_neither_floods_the_store_nor_gives_up(saves, tmp_path, monkeypatch):
    rank, pauses = rank_of(noise(1, 5), [library(tmp_path / "lib.so", b"code")]), []
    monkeypatch.setattr(images, "time", SimpleNamespace(monotonic=lambda: sum(pauses), sleep=pauses.append))
    asked_at, gave_up_at = [], []
    for worker in range(1, 120):
        pauses.clear()
        ImageWriter(1).store(saves.store, 1, {worker: rank}, [], makes_base=False)
        asked_at += accumulate(pauses)
        gave_up_at.append(sum(pauses))
    assert sum(at < 10 for at in asked_at) < 500
    assert sum(at < 180 for at in gave_up_at) <= 3 and max(gave_up_at) < 660


def test_a_rank_that_has_ended_keeps_its_record(saves):
    saves.save({0: (rank := SavedRank(Image(b"", memoryview(b""), []), record=b"status 0"))})
    assert SavedRank(saves.image(0).read(), record=saves.image(0).record) == rank


def test_a_library_that_was_replaced_since_comes_from_the_store(saves, tmp_path):
    file = library(tmp_path / "lib.so", b"first release")
    saves.save({0: rank_of(noise(1, 1), [file])})
    (tmp_path / "lib.so").write_bytes(b"second release")
    for _ in range(3):
        saves.save({0: rank_of(noise(1, 1), [file])})
    saves.image(0).copy_file(file.sha256, tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == b"first release"


def test_a_library_that_was_overwritten_before_its_upload_is_not_stored_under_the_old_hash(saves, tmp_path):
    file = library(tmp_path / "lib.so", b"first release")
    (tmp_path / "lib.so").write_bytes(b"other release")
    with pytest.raises(ChangedFileError, match=r"lib\.so"):
        saves.save({0: rank_of(noise(1, 1), [file])})


@pytest.mark.parametrize("floats", [3, 5_000, 2_300_000])
def test_a_state_is_stored_once_and_read_without_the_image(saves, floats):
    state = {"u": np.random.default_rng(1).random(floats)}
    encoded, pages = values.dumps(state), noise(2, floats * 8 // PAGE_BYTES + 3)
    array = state["u"].tobytes()
    pages.reshape(-1)[1000:][: len(array)] = np.frombuffer(array, np.uint8)
    head, _, tail = encoded.partition(array)
    rank = rank_of(pages, state=[head, (1000, len(array)), tail])
    manifest = saves.save({0: rank})
    assert saves.stream_pages() <= 5
    assert saves.image(0).read() == rank.image
    assert manifest.digest == values.digest([values.checksum([encoded])])
    assert np.array_equal(Published(saves.store, manifest).state(0).load()["u"], state["u"])


def test_one_lost_object_is_rebuilt_and_two_are_named(saves):
    rank = rank_of(noise(1, 5000))
    saves.save({0: rank})
    saves.save({0: rank})
    next(saves.folder.glob("jobs/job/written/*.1")).unlink()
    assert saves.image(0).read() == rank.image
    next(saves.folder.glob("jobs/job/written/*.2")).unlink()
    assert not is_all_there(saves.blobs, saves.ref)
    with pytest.raises(DamagedError, match="written"):
        saves.image(0).read()


def test_one_lost_object_spoils_no_kept_checkpoint_and_two_never_give_wrong_bytes(saves):
    pages, right = noise(1, 20), []
    for number in range(2):
        pages[0] = number
        saves.save({0: rank_of(pages)})
        right.append(pages.tobytes())
    objects = {key: bytes(saves.blobs.get(key)) for key in saves.blobs.keys("jobs/job/")}
    spoilt = []
    for lost in [*itertools.combinations(objects, 1), *itertools.combinations(objects, 2)]:
        saves.blobs.delete(lost)
        for checkpoint in 0, 1:
            try:
                assert bytes(saves.image(0, checkpoint).read().pages) == right[checkpoint]
            except DamagedError:
                spoilt.append(lost)
        for key in lost:
            saves.blobs.put(key, [objects[key]])
    assert {len(lost) for lost in spoilt} == {2}
