"""Inputs and written arrays without a cluster, and the files that they are saved to."""

import h5py
import numpy as np
import pytest
import scipy.sparse

import ebbtide
from ebbtide.client import ClientError, files
from ebbtide.job import grid, tiles, values
from ebbtide.job.tiles import Tile, TiledArray, as_slices, bytes_reader
from ebbtide.local.check_job import check
from ebbtide.store.published import StoredValue
from tests.data import jobs
from tests.job.rig import run_plainly

WHOLE = np.arange(7 * 9 * 4.0).reshape(7, 9, 4)
INDICES = [..., 3, -1, (2, 3, 1), (slice(1, 6), slice(2, 8)), (..., 2), (slice(1, None, 3), 4, slice(None, None, 2))]
INDICES += [slice(5, 2), (slice(-3, 100), ..., slice(1, 3)), (slice(None, None, 5), slice(None, None, 7))]


def tiled(array, cuts):
    boxes = [(rows, columns, range(4)) for rows in cuts[0] for columns in cuts[1]]
    parts = [Tile(box, array.dtype, bytes_reader(array[as_slices(box)].tobytes())) for box in boxes]
    return TiledArray(array.shape, array.dtype, parts)


@pytest.fixture(params=[8, 50, 700, 1 << 20])
def patchwork(request, monkeypatch):
    monkeypatch.setattr(tiles, "SLAB_BYTES", request.param)
    return tiled(WHOLE, [(range(3), range(3, 7)), (range(2), range(2, 5), range(5, 9))])


def test_a_region_of_tiles_is_that_region_of_the_whole(patchwork):
    for index in INDICES:
        np.testing.assert_array_equal(patchwork[index], WHOLE[index], strict=True)


def test_tiles_are_saved_in_every_format(patchwork, tmp_path):
    value = {"one": patchwork, "several": [patchwork, WHOLE * 2], "nested": {"count": 3, "text": "é"}}
    np.testing.assert_array_equal(np.load(files.save(patchwork, tmp_path / "a.npy")), WHOLE, strict=True)
    with (
        np.load(files.save(value, tmp_path / "a.npz")) as zipped,
        h5py.File(files.save(value, tmp_path / "a.h5")) as h5,
    ):
        for saved in (zipped, h5):
            np.testing.assert_array_equal(saved["one"], WHOLE)
            np.testing.assert_array_equal(saved["several"], [WHOLE, WHOLE * 2])
        assert (zipped["nested.count"], zipped["nested.text"]) == (3, "é")
        assert (h5["nested/count"][()], h5["nested/text"].asstr()[()]) == (3, "é")


def test_unlike_values_fit_only_hdf5_and_a_refusal_leaves_the_old_file(tmp_path):
    value, path = {"value": [np.zeros(2), np.ones(3), None]}, tmp_path / "a.npz"
    path.write_text("old")
    with pytest.raises(ClientError, match="not made of plain arrays"):
        files.save(value, path)
    assert [file.read_text() for file in tmp_path.iterdir()] == ["old"]
    with h5py.File(files.save(value, tmp_path / "a.h5")) as saved:
        assert saved["value/1"][:].tolist() == [1, 1, 1] and saved["value/2"].shape is None


@pytest.mark.parametrize(
    "value",
    [
        WHOLE,
        np.asfortranarray(WHOLE),
        [WHOLE, WHOLE],
        (np.zeros(0), np.zeros(0)),
        WHOLE.astype(">i2"),
        np.ones(999, "f4,i8"),
    ],
)
def test_a_stored_value_is_saved_without_being_loaded(value, tmp_path):
    encoded = values.dumps(value)
    path = files.save(StoredValue(len(encoded), bytes_reader(encoded)).outline(), tmp_path / "a.npy")
    np.testing.assert_array_equal(np.load(path), value, strict=True)


@pytest.mark.parametrize(
    "value", [scipy.sparse.eye_array(999, format="csr"), np.random.Generator(np.random.MT19937(0))]
)
def test_a_stored_value_that_is_no_array_is_refused_plainly(value, tmp_path):
    encoded = values.dumps(value)
    for name in ("a.npz", "a.h5"):
        with pytest.raises(ClientError, match=r"save .*\.json"):
            files.save(StoredValue(len(encoded), bytes_reader(encoded)).outline(), tmp_path / name)


def test_an_input_reads_npy_hdf5_and_raw_files_alike(tmp_path):
    np.save(tmp_path / "c.npy", WHOLE)
    np.save(tmp_path / "f.npy", np.asfortranarray(WHOLE))
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("group/u", data=WHOLE, compression="gzip")
    for source in [(tmp_path / "c.npy",), (tmp_path / "f.npy",), (tmp_path / "a.h5", "group/u")]:
        for index in INDICES:
            np.testing.assert_array_equal(read := ebbtide.Input(*source)[index], WHOLE[index], strict=True)
            assert read.flags.c_contiguous
    (tmp_path / "raw.bin").write_bytes(b"abcdef")
    assert ebbtide.Input(tmp_path / "raw.bin")[2:4].tobytes() == b"cd"


def test_mistakes_with_inputs_are_named(tmp_path):
    np.save(tmp_path / "a.npy", WHOLE)
    (tmp_path / "cut.npy").write_bytes((tmp_path / "a.npy").read_bytes()[:-8])
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["u"] = WHOLE
    for name, cause in [("b.npy", "there is no input file"), ("cut.npy", "cannot read"), ("a.h5", "at its top are: u")]:
        with pytest.raises(ebbtide.JobError, match=cause):
            ebbtide.Input(tmp_path / name)
    for index, cause in [(7, "out of bounds"), ([1, 2], "only integers"), ((0, 0, 0, 0), "too many")]:
        with pytest.raises(IndexError, match=cause):
            ebbtide.Input(tmp_path / "a.npy")[index]


class InRounds(jobs.Smooth):
    def __init__(self, path, round_cells):
        super().__init__(path)
        grid.ROUND_CELLS = round_cells


@pytest.mark.parametrize("round_cells", [grid.ROUND_CELLS, 100, 7])
def test_a_local_run_assembles_what_blocks_write_and_gather(tmp_path, round_cells):
    np.save(tmp_path / "field.npy", np.random.default_rng(0).random((20, 31)))
    job = jobs.Smooth(tmp_path / "field.npy")
    outcome = ebbtide.run(InRounds, str(tmp_path / "field.npy"), round_cells)
    assert list(outcome.arrays["u"]) == list(range(6)) and len(outcome.outputs) == 36
    for index, state in enumerate(outcome.states):
        np.testing.assert_array_equal(outcome.result[job.grid.region(index)], state["u"][1:-1, 1:-1])
    np.testing.assert_array_equal(outcome.arrays["final"][6], outcome.result, strict=True)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (lambda block: ("u", np.zeros(3), slice(0, 2), 4), r"takes values of shape \(2,\), not \(3,\)"),
        (lambda block: ("a/b", np.zeros(2), slice(0, 2), 4), "an array's name"),
        (lambda block: ("u", np.zeros(2), slice(0, 4, 2), 4), "a slice without a step"),
        (lambda block: ("u", np.zeros(2), slice(0, 2), 4 + block.index), r"the shapes \(4,\) and \(5,\)"),
    ],
)
def test_mistakes_in_writing_are_named(arguments, cause):
    class Slip(jobs.Shipped):
        blocks = 2

        def result(self, block, state):
            block.write(*arguments(block))

    with pytest.raises(ebbtide.JobError, match=cause):
        run_plainly(Slip())


def test_check_reads_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    np.save("field.npy", np.ones((8, 9)))
    assert check(f"{jobs.__file__}:Smooth", {"path": "field.npy"}).ok
