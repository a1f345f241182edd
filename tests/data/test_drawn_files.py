"""A job that is moved and resumed reads and leaves the files that it does undisturbed, however it keeps them.

`python -m tests.data.test_drawn_files FIRST COUNT` tries other seeds.
"""

import contextlib
import gzip
import sqlite3
import sys
import tarfile
import tempfile
import zipfile
from pathlib import Path

import h5py
import pytest

from tests.conftest import eventually, quick_cluster
from tests.data import drawn_files
from tests.data.test_files_in_checkpoints import kill_a_worker, save_again

KEEPERS = 6  # of each block
SUSPEND, KILL = 0, -1


def submit(client, folder, keepers, params):
    folder.mkdir()
    plan = {"outside": str(folder / "outside"), "keepers": keepers}
    source = Path(drawn_files.__file__).read_text().replace("# PLAN is set here.", f"PLAN = {plan!r}")
    (folder / "drawn.py").write_text(source)
    with contextlib.chdir(folder):
        return client.submit(f"{folder}/drawn.py:Drawn", params, workers=2, policy="fixed").id


def disturb(client, job, events):
    """An event is a number of workers, `SUSPEND`, `KILL` or a call."""
    kills = 0

    def status():
        now = client.job(job)
        assert now.state != "failed" and now.rollbacks <= kills, now.error or [line.text for line in client.logs(job)]
        return now

    def run_on():
        reached = eventually(lambda: (now := status()).state == "running" and now, 100).iteration
        eventually(lambda: status().iteration > reached + 3, 100)

    run_on()
    for size in events:
        if callable(size):
            size()
        elif size == KILL:
            kills += 1
            save_again(client, job)
            kill_a_worker(client, job)
        elif size:
            client.wait_scaled(job, client.scale(job, size).key, 100)
        else:
            client.suspend(job)
            eventually(lambda: status().state == "suspended", 100)
            client.resume(job)
        run_on()


def contents(path):
    """What a reader finds in the file. The bytes may differ."""
    if path.suffix == ".h5":
        with h5py.File(path) as file:
            return sorted(file["steps"]), file["series"][:].tolist()
    if path.suffix == ".db":
        with contextlib.closing(sqlite3.connect(path)) as database:
            return database.execute("select * from steps").fetchall()
    if path.suffix == ".zip":
        with zipfile.ZipFile(path) as archive:
            return archive.namelist(), archive.testzip()
    if path.suffix == ".tar":
        with tarfile.open(path) as archive:
            return archive.getnames()
    return gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()


def outcome(client, job, folder):
    status = client.wait(job, 100)
    assert (status.state, status.rollbacks) == ("completed", 0), status.error
    fetched = [path for path in client.save_files(job, folder / "fetched") if not path.name.endswith(("-wal", "-shm"))]
    files = {str(path.relative_to(folder)): contents(path) for path in fetched}
    return status.iteration, client.result(job) | files


def differences(client, folder, keepers, events=(4, 1, 0, 3, 2)):
    job = submit(client, folder / "disturbed", keepers, {"until": str(folder / "until")})
    try:
        disturb(client, job, events)
    finally:
        (folder / "until").touch()
    steps, found = outcome(client, job, folder / "disturbed")
    _, expected = outcome(client, submit(client, folder / "calm", keepers, {"steps": steps}), folder / "calm")
    return {name: (found.get(name), expected.get(name)) for name, _ in _items(found) ^ _items(expected)}


def _items(values):
    return {(name, repr(value)) for name, value in values.items()}


@pytest.fixture
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


CASES = {
    "log handlers": [
        *((f"{kind}Log", "setup", "keep") for kind in ("Rotating", "Timed", "Watched", "Buffered")),
        ("DelayedLog", "constructor", "keep"),
    ],
    "what a build makes": [
        ("Removed", "import", "keep"),
        ("Text", "cache", "new"),
        ("Exclusive", "constructor", "new"),
    ],
    "files of the blocks that stay": [("Appended", "constructor", "keep"), ("Reopened", "step", "keep")],
    "libraries that know their files": [
        ("Hdf5Appended", "constructor", "keep"),
        ("Hdf5", "constructor", "files"),
        ("Hdf5Exclusive", "constructor", "new"),
        ("LoggedDatabase", "cache", "folder"),
        ("Zip", "constructor", "keep"),
        ("Map", "import", "shell"),
    ],
}


@pytest.mark.parametrize("case", CASES)
def test_ways_that_once_went_wrong(client, tmp_path, case):
    keepers = [(*keeper, True) for keeper in CASES[case]]
    assert differences(client, tmp_path, [keepers] * drawn_files.BLOCKS, events=(4, 0, 1, 3)) == {}


def test_an_hdf5_file_elsewhere_keeps_its_attributes_through_moves(client, tmp_path):
    keepers = [("Hdf5", "constructor", "files", False)]
    assert differences(client, tmp_path, [keepers] * drawn_files.BLOCKS, events=(4, 1)) == {}


@pytest.mark.parametrize("seed", range(2))
def test_drawn_ways_of_keeping_files(client, tmp_path, seed):
    assert differences(client, tmp_path, drawn_files.draw_plan(seed, KEEPERS)) == {}


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as top, quick_cluster(Path(top)) as cluster, cluster.client() as connected:
        for number in range(first, first + count):
            (place := Path(top, str(number))).mkdir()
            try:
                print(number, differences(connected, place, drawn_files.draw_plan(number, KEEPERS)), flush=True)
            except Exception as error:
                print(number, repr(error), flush=True)
