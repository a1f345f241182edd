"""A job that does ordinary things with files sees and leaves what a plain process does, however it is disturbed."""

import contextlib
from pathlib import Path

import pytest

from tests.data import ordinary_files
from tests.data.rig import KILL, SUSPEND, complete, preamble
from tests.data.test_drawn_operations import play_plainly

ELSEWHERE = ["Elsewhere", *ordinary_files.kinds(ordinary_files.Elsewhere)]


def write_job(folder, mode, chosen):
    (folder / "code" / "inbox").mkdir(parents=True)
    (outside := folder / "outside").mkdir()
    for rank in range(ordinary_files.BLOCKS):
        (folder / "code" / "inbox" / str(rank)).write_text("task")
    settings = f"CHOSEN, OUTSIDE = {chosen}, '{outside}'\nBUNDLE = ['inbox']"
    source = Path(ordinary_files.__file__).read_text().replace("# They are set here.", settings)
    (folder / "code" / "drawn.py").write_text(preamble(mode) + source)
    return folder / "code"


def differences(client, mode, folder, chosen, events):
    (write_job(folder / "job", mode, chosen) / "not-shipped").mkdir()  # a file that the build seeks is shipped
    with contextlib.chdir(folder / "job" / "code"):
        job = client.submit("drawn.py:Ordinary", {"until": str(folder / "until")}, workers=2, policy="fixed").id
        status = complete(client, job, folder / "until", events, mode)
        seen, fetched = client.result(job), client.files(job)
    expected = play_plainly(plain := write_job(folder / "plain", mode, chosen), status.iteration)
    pairs = ((name, pair) for name in expected for pair in zip(seen[name], expected[name], strict=True))
    found = {name: pair for name, pair in reversed(list(pairs)) if pair[0] != pair[1]}
    extra = (name for name in fetched if "-drawn-" not in name and not (plain / name.replace("_parent", "..")).exists())
    return found | dict.fromkeys(extra, "was fetched")


def test_habits_in_the_working_directory_and_the_temporary_folder(in_mode, mode, tmp_path):
    chosen = [name for name in ordinary_files.kinds() if name not in ELSEWHERE]
    assert differences(in_mode, mode, tmp_path, chosen, [4, 1, SUSPEND, 3, KILL]) == {}


def test_habits_elsewhere(in_mode, mode, tmp_path):
    chosen = [name for name in ELSEWHERE if name != "DrawnMapElsewhere"]
    assert differences(in_mode, mode, tmp_path, chosen, [4, 1, SUSPEND, 3, KILL]) == {}


def test_a_map_elsewhere_follows_moves_and_a_suspension_but_a_rollback_stops_the_job(in_mode, mode, tmp_path):
    assert differences(in_mode, mode, tmp_path, ["DrawnMapElsewhere"], [4, 1, SUSPEND, 3]) == {}
    with pytest.raises(AssertionError, match=r"the job needs '.*/sums'.* put '.*/sums\.j\w+' in its place"):
        differences(in_mode, mode, tmp_path / "killed", ["DrawnMapElsewhere"], [KILL])
