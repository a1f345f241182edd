"""A job that is moved and resumed reads and leaves the files that it does undisturbed, however it keeps them.

`python -m tests.data.test_drawn_files FIRST COUNT` tries other seeds.
"""

import contextlib
from pathlib import Path

import pytest

from tests.data import drawn_files
from tests.data.rig import KILL, SUSPEND, complete, contents, sweep

KEEPERS = 6  # of each block


def submit(client, folder, keepers, params):
    folder.mkdir()
    plan = {"above": "../above", "keepers": keepers}
    source = Path(drawn_files.__file__).read_text().replace("# PLAN is set here.", f"PLAN = {plan!r}")
    (folder / "drawn.py").write_text(source)
    with contextlib.chdir(folder):
        return client.submit(f"{folder}/drawn.py:Drawn", params, workers=2, policy="fixed").id


def outcome(client, job, folder):
    fetched = [path for path in client.save_files(job, folder / "fetched") if not path.name.endswith(("-wal", "-shm"))]
    return client.result(job) | {str(path.relative_to(folder)): contents(path) for path in fetched}


def differences(client, folder, keepers, events=(4, 1, SUSPEND, 3, KILL, 2)):
    job = submit(client, folder / "disturbed", keepers, {"until": str(folder / "until")})
    steps = complete(client, job, folder / "until", events).iteration
    calm = client.wait(submit(client, folder / "calm", keepers, {"steps": steps}), 100)
    assert calm.state == "completed", calm.error
    found, expected = outcome(client, job, folder / "disturbed"), outcome(client, calm.id, folder / "calm")
    return {name: (found.get(name), expected.get(name)) for name, _ in _items(found) ^ _items(expected)}


def _items(values):
    return {(name, repr(value)) for name, value in values.items()}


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


def test_ways_that_once_went_wrong(in_mode, tmp_path):
    keepers = [(*keeper, True) for case in CASES.values() for keeper in case] + [
        ("Hdf5", "constructor", "files", False)
    ]
    assert differences(in_mode, tmp_path, [keepers] * drawn_files.BLOCKS, events=(4, SUSPEND, 1, 3)) == {}


@pytest.mark.parametrize("seed", range(2))
def test_drawn_ways_of_keeping_files(in_mode, tmp_path, seed):
    assert differences(in_mode, tmp_path, drawn_files.draw_plan(seed, KEEPERS)) == {}


if __name__ == "__main__":
    sweep(lambda client, folder, seed: differences(client, folder, drawn_files.draw_plan(seed, KEEPERS)))
