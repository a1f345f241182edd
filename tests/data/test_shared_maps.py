"""A memory map that blocks on several workers fill is fetched as one file."""

import numpy as np
import pytest

from tests.data.shared_maps import ROWS, ClearsItsCell, Columns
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
