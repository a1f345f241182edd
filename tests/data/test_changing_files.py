"""A file that changes while it is uploaded is refused."""

import io
import os
from contextlib import nullcontext
from types import SimpleNamespace

import h5py
import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.client import ClientError, upload
from ebbtide.job.inputs import InputFile, read_box
from ebbtide.job.loading import shipping, whole_folder


def rewrite(path):
    np.save(path, np.ones(1 << 20))


def rewrite_under_the_old_time(path):
    """As a writer does whose memory map is dirty already."""
    old = path.stat()
    np.load(path, "r+")[:] = 1
    os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))


@pytest.mark.parametrize("change", [rewrite, rewrite_under_the_old_time, lambda path: os.truncate(path, 999)])
def test_a_shipped_file(change, tmp_path):
    class Changing(io.BytesIO):
        def write(self, data):
            if self.tell() > 2 << 20 and changes:
                changes.pop()(table)
            return super().write(data)

    changes, table = [change], tmp_path / "table.npy"
    np.save(table, np.zeros(1 << 20))
    with pytest.raises(JobError, match=r"table\.npy changed"):
        shipping.write(whole_folder.plan_folder(tmp_path), Changing())


@pytest.mark.parametrize("change", [rewrite, rewrite_under_the_old_time])
@pytest.mark.parametrize("source", [("u.npy", None), ("u.h5", "u")])
def test_an_input_even_if_its_elements_lie_in_another_file(change, source, tmp_path):
    class Changing:
        def put(self, key, parts):
            if key.endswith(".0"):
                change(tmp_path / "u.npy")

    np.save(tmp_path / "u.npy", np.zeros(1 << 20))
    with h5py.File(tmp_path / "u.h5", "w") as file:
        file.create_dataset("u", 1 << 20, "f8", external=[(tmp_path / "u.npy", 128, 8 << 20)])
    with pytest.raises(ClientError, match=f"{source[0]} changed"):
        upload._store(Changing(), upload.LargeFiles(None, [InputFile(str(tmp_path / source[0]), source[1], ())]))


def test_the_padding_of_records_does_not_pass_for_a_change():
    records = np.zeros(8, np.dtype([("id", "i4"), ("x", "f8")], align=True))
    np.full(records.nbytes, 255, np.uint8)  # NumPy gives this memory to the next array of its size
    assert not read_box(records, (range(8),)).view(np.uint8).any()


def test_an_input_whose_filter_is_unknown_is_tried_with_hdf5plugin_and_then_refused_by_name(tmp_path, monkeypatch):
    with h5py.File(path := tmp_path / "u.h5", "w") as file:
        dataset = file.create_dataset("u", 1, "f8", compression=300, allow_unknown_filter=True)
        dataset.id.write_direct_chunk((0,), bytes(8))
    monkeypatch.setattr(upload, "importlib", SimpleNamespace(import_module=(imported := []).append))
    with pytest.raises(ClientError, match=r"cannot read the input .*u\.h5"):
        upload._store(upload.DiscardedObjects(), upload.LargeFiles(None, [InputFile(str(path), "u", ())]))
    assert imported == ["hdf5plugin"]


@pytest.mark.parametrize("changes_again", [False, True])
def test_a_small_file_that_differs_from_what_the_walk_saw_is_read_once_more(changes_again, tmp_path, monkeypatch):
    def rewrite_unseen(name, text):
        old = (path := tmp_path / name).stat()
        path.write_text(text)
        os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))

    def read_and_change(path, most_bytes):
        if path.endswith("z") and changes_again:
            rewrite_unseen("a", "2")  # which was still as the walk had seen it
        return read(path, most_bytes)

    for name in "abz":
        (tmp_path / name).write_text("0")
    chosen, read = whole_folder.plan_folder(tmp_path), shipping.read_small
    rewrite_unseen("b", "1")
    monkeypatch.setattr(shipping, "read_small", read_and_change)
    with pytest.raises(JobError, match="/a changed") if changes_again else nullcontext():
        shipping.copy_to(chosen, tmp_path / "copy")
        assert (tmp_path / f"copy{tmp_path}/b").read_text() == "1"
