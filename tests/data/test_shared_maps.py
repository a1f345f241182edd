"""A memory map that blocks on several workers fill is fetched as one file."""

import numpy as np
import pytest

from ebbtide.store import stamps
from tests.conftest import eventually
from tests.data.shared_maps import BLOCKS, ROWS, ClearsItsCell, Columns, ReadsItsCells, TwoDrawnMaps
from tests.data.test_drawn_files import SUSPEND, disturb

MOVES = (3, 2, SUSPEND, 4, 1, 3)


def run(cluster, folder, how, workers, events, job_class=Columns):
    with cluster.client() as client:
        job = client.submit(job_class, {"until": str(folder / "until"), "how": how}, workers=workers, policy="fixed").id
        try:
            disturb(client, job, events)
        finally:
            (folder / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 0), status.error
        return client.save_files(job, folder / "fetched"), client.files(job), client.result(job)


@pytest.mark.parametrize(
    ("how", "workers", "events"),
    [
        ("cache", 2, ()),
        ("cache, dropped", 2, ()),
        ("cache, filled", 2, MOVES),
        ("cache, large", 4, ()),
        ("setup", 4, MOVES),
        ("setup, filled", 2, ()),
        ("step", 2, MOVES),
    ],
)
def test_a_map_is_fetched_whole(shared_cluster, tmp_path, how, workers, events):
    files, listed, columns = run(shared_cluster, tmp_path, how, workers, events)
    assert [path.name for path in files] == [*listed] == ["map.npy"]
    assert np.load(files[0])[:ROWS].T.tolist() == columns


@pytest.mark.parametrize("how", ["cache, one column", "cache, first fills", "setup, first fills"])
def test_versions_that_clash_are_all_fetched(shared_cluster, tmp_path, how):
    files, _, _ = run(shared_cluster, tmp_path, how, 2, ())
    assert len({path.read_bytes() for path in files}) == 2


def test_zeros_that_follow_each_workers_filling_are_not_lost(shared_cluster, tmp_path):
    files, _, _ = run(shared_cluster, tmp_path, "filled", 2, (), ClearsItsCell)
    assert np.any([np.load(path)[0] == 0 for path in files], axis=0).all()


def test_a_filled_map_that_the_blocks_clear_wholly_keeps_its_zeros(shared_cluster, tmp_path):
    files, _, _ = run(shared_cluster, tmp_path, "filled, all cleared", 2, (), ClearsItsCell)
    assert np.any([np.load(path) == 0 for path in files], axis=0).all()


def test_a_move_does_not_bring_back_the_filling_of_a_cleared_map(shared_cluster, tmp_path):
    params = {"until": str(tmp_path / "until"), "how": "filled, all cleared"}
    with shared_cluster.client() as client:
        job = client.submit(ReadsItsCells, params, workers=2, policy="fixed").id
        try:
            disturb(client, job, ())
            client.scale(job, 1)
            eventually(lambda: (now := client.job(job)).rollbacks or now.workers == 1, 100)
        finally:
            (tmp_path / "until").touch()
        assert client.wait(job, 100).state == "completed"
        assert client.result(job) == [[0] * ROWS] * BLOCKS


def written_by_hooks(*cells):
    contents = np.concatenate(cells).view(stamps.BYTE)
    return stamps.Piece(contents, (contents != 0).astype(stamps.STAMP) * 2, by_build=False)


@pytest.mark.parametrize("filling", [np.nan, -1, np.float32(1), np.uint8(7), 1 + 2j])
@pytest.mark.parametrize("count", [1, 100])
def test_halves_clash_only_if_they_have_one_value(filling, count):
    half = np.full(count, filling)
    zeros = np.zeros_like(half)
    with pytest.raises(stamps.ClashError):
        stamps.merged([written_by_hooks(half, zeros), written_by_hooks(zeros, half)])
    whole = stamps.merged([written_by_hooks(half, zeros), written_by_hooks(zeros, zeros + 3)])
    assert whole.contents.tobytes() == half.tobytes() + (zeros + 3).tobytes()


def test_a_whole_piece_of_filling_clashes_with_zeros():
    filled = np.full(stamps.PIECE_BYTES // 8, np.nan)
    with pytest.raises(stamps.ClashError):
        stamps.merged([written_by_hooks(filled), written_by_hooks(np.zeros_like(filled))])


def test_two_maps_under_drawn_names_keep_their_contents(shared_cluster, tmp_path):
    files, _, _ = run(shared_cluster, tmp_path, "", 2, (3,), TwoDrawnMaps)
    assert len(files) == 2 * BLOCKS
