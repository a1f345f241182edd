"""A machine's workers fetch their job's base image once, and trust no copy of it."""

import hashlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from ebbtide.snapshot.image import PAGE_BYTES, MappedFile
from ebbtide.store.images import StoredImage
from tests.small_disk import SmallDisk, may_mount
from tests.store.test_images import Saves, noise, rank_of

BASE_PAGES, WORKERS = 2500, 6


@pytest.fixture
def restore(tmp_path, monkeypatch):
    """Restores each worker's rank, checks it, and returns how many times the base's size was fetched."""
    saves, base, fetched = Saves(tmp_path), noise(0, BASE_PAGES), []
    (library := tmp_path / "library").write_bytes(b"code")
    files = [MappedFile(str(library), hashlib.sha256(b"code").hexdigest(), 4)]
    for seed in 1, 100:
        ranks = {block: rank_of(np.vstack([base, noise(seed + block, 3)]), files) for block in range(WORKERS)}
        saves.save(ranks, {block: block for block in ranks})
    get = saves.blobs.get
    monkeypatch.setattr(saves.blobs, "get", lambda *request: (fetched.append(len(data := get(*request))), data)[1])

    def restore(folder):
        fetched.clear()
        with ThreadPoolExecutor(WORKERS) as threads:
            images = threads.map(lambda block: StoredImage.read_together([saves.image(block)], folder)[0], ranks)
        assert [image.pages for image in images] == [rank.image.pages for rank in ranks.values()]
        return round(sum(fetched) / (BASE_PAGES * PAGE_BYTES))

    return restore


def test_the_base_is_fetched_once_and_a_later_attempt_finds_it(restore, tmp_path):
    assert [restore(None), restore(tmp_path / "base"), restore(tmp_path / "base")] == [WORKERS, 1, 0]


@pytest.mark.parametrize("spoil", [lambda data: data[:-1], lambda data: data[::-1]], ids=["torn", "damaged"])
def test_a_bad_copy_is_fetched_again(restore, tmp_path, spoil):
    restore(folder := tmp_path / "base")
    for path in folder.iterdir():
        path.write_bytes(spoil(path.read_bytes()))
    assert [restore(folder), restore(folder)] == [1, 0]


def test_without_its_folder_each_worker_fetches_for_itself(restore, tmp_path):
    assert restore(tmp_path / "removed" / "base") == WORKERS


@may_mount
def test_a_tight_disk_gets_no_copy_and_is_rid_of_earlier_ones(restore, tmp_path):
    restore(tmp_path / "base")
    disk = SmallDisk(tmp_path / "small", 60)
    shutil.copytree(tmp_path / "base", folder := disk.folder / "base")
    assert restore(folder) == WORKERS
    assert not list(disk.folder.iterdir())
