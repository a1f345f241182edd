"""The sorted map in the checkpoint store, held against a dict."""

import random

import pytest

from ebbtide.store import directory, redundancy, tree
from ebbtide.store.blobs import BlobsError
from ebbtide.store.directory import DirectoryBlobs
from ebbtide.store.redundancy import DamagedError, read_document, write_document
from ebbtide.store.tree import Root, Tree


@pytest.fixture
def blobs(tmp_path, monkeypatch):
    monkeypatch.setattr(tree, "PAGE_BYTES", 200)
    monkeypatch.setattr(directory.disk.os, "fsync", lambda _: None)
    return DirectoryBlobs(directory.create(tmp_path))


def rows(blobs, root):
    return dict(Tree(blobs).scan(root, ""))


@pytest.mark.parametrize("seed", range(3))
def test_it_agrees_with_a_dict_as_it_grows_and_empties(blobs, seed):
    draw, map, root, model = random.Random(seed), Tree(blobs), Root("t"), {}
    for round in range(40):
        keys = [f"{draw.choice('abc')}/{draw.randrange(150)}" for _ in range(draw.randrange(1, 40))]
        changes = {key: draw.randbytes(draw.choice([0, 5, 300])) if round < 25 else None for key in keys}
        changes |= dict.fromkeys(draw.sample(sorted(model), len(model) if round == 39 else len(model) // 20))
        before, old_model = root, model
        root = map.update(root, changes)
        model = {key: value for key, value in (model | changes).items() if value is not None}
        assert rows(blobs, before) == old_model
        start, stop = sorted(str(draw.randrange(150)) for _ in range(2))
        expected = sorted(row for row in model.items() if f"b/{start}" <= row[0] < f"b/{stop}")
        assert list(map.scan(root, "b/", start=start, stop=stop, backwards=True)) == expected[::-1]
        assert [map.get(root, key) for key in keys] == [model.get(key) for key in keys]
        map.collect(root)
        assert rows(blobs, root) == model
    assert root.page is None and blobs.keys("t/") == []


def test_a_late_collection_spares_later_versions_and_removes_what_a_lost_writer_left(blobs):
    map, full = Tree(blobs), {f"k{number}": b"value" for number in range(100)}
    first = map.update(Root("t"), full)
    never_recorded = map.update(first, {"k1": b"from a replaced leader"})
    second = map.update(first, {"k2": None})
    map.collect(first)
    assert len(rows(blobs, second)) == 99
    map.collect(second)
    assert len(rows(blobs, second)) == 99 and never_recorded.page not in blobs.keys("t/")


def test_any_byte_of_one_copy_may_flip(blobs, tmp_path):
    write_document(blobs, "d/one", {"a": 1})
    whole = (tmp_path / "d/one").read_bytes()
    for broken in (b"", whole[:-1], *(whole[:n] + bytes([whole[n] ^ 1]) + whole[n + 1 :] for n in range(len(whole)))):
        (tmp_path / "d/one").write_bytes(broken)
        assert read_document(blobs, "d/one", dict[str, int]) == {"a": 1}
    (tmp_path / "d/one.copy").unlink()
    with pytest.raises(DamagedError, match=r"d/one .* no intact copy"):
        read_document(blobs, "d/one", dict[str, int])


def test_a_failed_series_of_writes_leaves_nothing(blobs):
    with pytest.raises(BlobsError), redundancy.undoing_writes(blobs) as writing:
        write_document(writing, "d/one", 1)
        raise BlobsError("the store is full")
    assert blobs.keys("d/") == []
