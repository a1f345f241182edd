"""A saved value is exact or is refused by name, and the other datasets of an HDF5 file stay."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import h5py
import numpy as np
import pytest
import scipy.sparse
from numpy.testing import assert_array_equal

from ebbtide.cli.results import jsonable
from ebbtide.client import ClientError, files
from ebbtide.job import values
from ebbtide.job.tiles import bytes_reader
from ebbtide.store.published import StoredValue

RHO = "\N{GREEK SMALL LETTER RHO}"
LARGE = 1 << 14  # so many elements stay in the store until they are written


def save(value, path):
    encoded = values.dumps(value)
    return files.save(StoredValue(len(encoded), bytes_reader(encoded)).outline(), path)


def datasets(path):
    with h5py.File(path) as file:
        names = []
        file.visit(names.append)
        return {name: np.array(file[name][()]).tolist() for name in names if isinstance(file[name], h5py.Dataset)}


@pytest.mark.parametrize(
    "pair",
    [
        (1.5, "converged"),
        (b"raw", "text"),
        (2**53 + 1, 0.5),
        (-1, 2**63 + 1),
        range(2**63 - 1, 2**63 + 1),
        (np.full(2, 2**60 + 1), np.ones(2)),
        (np.full(LARGE, 2**60 + 1), np.ones(LARGE)),
        (np.ones(LARGE), np.full(LARGE, b"a")),
    ],
)
def test_items_that_one_array_would_change_stay_apart_or_are_refused(pair, tmp_path):
    with pytest.raises(ClientError, match=r"^result is not"):
        save(pair, tmp_path / "a.npy")
    with pytest.raises(ClientError, match=r"^run\.last is not"):
        save({"run": {"last": pair}}, tmp_path / "a.npz")
    first, second = (item.encode() if isinstance(item, str) else np.array(item).tolist() for item in pair)
    assert datasets(save(pair, tmp_path / "a.h5")) == {"result/0": first, "result/1": second}
    assert [file.name for file in tmp_path.iterdir()] == ["a.h5"]


@pytest.mark.parametrize("value", [(3, 0.5, True), ["a", "bcd"], [np.float32(0.1), 2**53], [[1, 2], (3, 4j)]])
def test_items_that_stay_equal_share_an_array(value, tmp_path):
    assert np.load(save(value, tmp_path / "a.npy")).tolist() == np.array(value, object).tolist()


@pytest.mark.parametrize("suffix", [".npz", ".h5"])
@pytest.mark.parametrize(
    ("value", "name"),
    [
        ({"key": b"ab\0"}, "key"),
        ({"text": ["a", "b\0"]}, "text"),
        ({"huge": 2**70}, "huge"),
        ({"when": [np.timedelta64(1, "s"), 1]}, "when"),
        ({1: 0.5, "1": 1.5}, "'1'"),
        ({"a.b": 1, "a/b": 2, "a": {"b": 3}}, "'a.b'"),
        ({"a\0b": 1}, "x00"),
    ],
)
def test_what_a_file_cannot_hold_is_refused_by_name(value, name, suffix, tmp_path):
    with pytest.raises(ClientError, match=name):
        save(value, tmp_path / f"a{suffix}")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("names", [[RHO, "é"], [f"field_{number}" for number in range(4000)]])
def test_any_field_names_are_saved(names, tmp_path):
    table = np.ones(3, [(name, "f8") for name in names])
    for mode in (None, "r"):
        assert_array_equal(np.load(save(table, tmp_path / "a.npy"), mode, max_header_size=10**6), table, strict=True)
    assert_array_equal(np.load(save({RHO: table}, tmp_path / "a.npz"), max_header_size=10**6)[RHO], table, strict=True)


def test_a_key_that_numpy_would_read_as_another_is_refused(tmp_path):
    with pytest.raises(ClientError, match=r"'a\.npy'"):
        save({"a": 1, "a.npy": 2}, tmp_path / "a.npz")
    assert dict(np.load(save({"b": 1, "a.npy": 2}, tmp_path / "a.npz"))) == {"b": 1, "a.npy": 2}


def test_json_leaves_nothing_out():
    times, matrix = np.array([1], "M8[ns]"), scipy.sparse.csr_array(np.diag(np.arange(1.0, 100)))
    value = SimpleNamespace(u=np.arange(5000.0), times=times, rows=np.ones(1, "f8,m8[ns]"), matrix=matrix)
    saved = json.loads(json.dumps(jsonable(value)))
    assert saved["u"] == list(range(5000)) and saved["matrix"]["data"] == list(range(1, 100))
    assert saved["times"] == ["1970-01-01T00:00:00.000000001"] and saved["rows"] == [[1.0, "1 nanoseconds"]]
    with pytest.raises(ClientError, match=r"\[1, '1'\]"):
        jsonable({1: "a", "1": "b"})


@pytest.fixture
def study(tmp_path):
    with h5py.File(tmp_path / "study.h5", "w") as file:
        file["measured/u"], file["mesh"], file.attrs["title"] = [1, 2], [3], "study"
        file["elsewhere"] = h5py.ExternalLink(str(save({"group": {"x": 1}}, tmp_path / "other.h5")), "group")
    return tmp_path / "study.h5"


def test_only_what_has_the_same_name_is_replaced_in_hdf5(study):
    save({"u": [1.5], "log": [1, "a", "b"], "measured": {"v": 4}}, study)
    save({"u": [7, 8], "log": [2, "c"]}, study)
    assert datasets(study) == {
        "measured/u": [1, 2],
        "measured/v": 4,
        "mesh": [3],
        "u": [7, 8],
        "log/0": 2,
        "log/1": b"c",
    }
    with h5py.File(study) as file:
        assert file.attrs["title"] == "study"


@pytest.mark.parametrize(
    ("value", "cause"),
    [
        ({"measured": 1}, "measured in .* is a group"),
        ({"mesh": {"x": {"y": 1}}}, "mesh/x/y cannot go"),
        ({"elsewhere": {"x": 2}}, "link to another file"),
        ({"": 1}, "cannot name"),
        ({"mesh": 5, "bad": slice(1)}, "bad cannot go"),
    ],
)
def test_a_refusal_changes_no_hdf5_file(study, value, cause):
    before = {file: file.read_bytes() for file in study.parent.iterdir()}
    with pytest.raises(ClientError, match=cause):
        save(value, study)
    assert {file: file.read_bytes() for file in study.parent.iterdir()} == before


def test_an_hdf5_file_that_is_being_written_or_is_damaged_is_left_alone(study):
    with h5py.File(study, "r+"), pytest.raises(ClientError, match="open for writing"):
        save({"u": 1}, study)
    study.write_bytes(cut := study.read_bytes()[:-100])
    with pytest.raises(ClientError, match="cannot write"):
        save({"u": 1}, study)
    assert study.read_bytes() == cut


@pytest.mark.parametrize(("count", "size"), [(1, 1 << 18), (3000, 100)])
def test_a_save_that_finds_no_room_says_so_and_changes_nothing(study, count, size):
    before = {file: file.read_bytes() for file in study.parent.iterdir()}
    script = f"""
import pathlib, resource, numpy
from ebbtide.client import files
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
files.save(dict.fromkeys(range({count}), numpy.ones({size})), pathlib.Path({str(study)!r}))
"""
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert done.returncode == 1 and f"cannot write {study}" in done.stderr and "ignored" not in done.stderr
    assert {file: file.read_bytes() for file in study.parent.iterdir()} == before


def test_saves_to_one_hdf5_file_at_once_all_arrive(tmp_path):
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda number: save({str(number): number}, tmp_path / "a.h5"), range(12)))
    assert datasets(tmp_path / "a.h5") == {str(number): number for number in range(12)}
