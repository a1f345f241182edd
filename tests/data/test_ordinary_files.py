"""A job that does ordinary things with files sees and leaves what a plain process does, however it is disturbed."""

import contextlib
from pathlib import Path

from tests.data import ordinary_files
from tests.data.rig import KILL, SUSPEND, complete
from tests.data.test_drawn_operations import play_plainly

BY_FULL_PATH = ["ByFullPath", *ordinary_files.kinds(ordinary_files.ByFullPath)]


def write_job(folder, chosen):
    (folder / "code" / "inbox").mkdir(parents=True)
    (far := folder / "code" / "far").mkdir()
    for rank in range(ordinary_files.BLOCKS):
        (folder / "code" / "inbox" / str(rank)).write_text("task")
    settings = f"CHOSEN, FAR = {chosen}, '{far}'\nBUNDLE = ['inbox']"
    source = Path(ordinary_files.__file__).read_text().replace("# They are set here.", settings)
    (folder / "code" / "drawn.py").write_text(source)
    return folder / "code"


def differences(client, folder, chosen, events):
    write_job(folder / "job", chosen)
    with contextlib.chdir(folder / "job" / "code"):
        job = client.submit("drawn.py:Ordinary", {"until": str(folder / "until")}, workers=2, policy="fixed").id
        status = complete(client, job, folder / "until", events)
        seen, fetched = client.result(job), client.files(job)
    expected = play_plainly(plain := write_job(folder / "plain", chosen), status.iteration)
    pairs = ((name, pair) for name in expected for pair in zip(seen[name], expected[name], strict=True))
    found = {name: pair for name, pair in reversed(list(pairs)) if pair[0] != pair[1]}
    named = (name for name in fetched if "-drawn-" not in name and not name.startswith(("far/Drawn", "far/tmp")))
    extra = (name for name in named if not (plain / name.replace("_parent", "..")).exists())
    return found | dict.fromkeys(extra, "was fetched")


def test_habits_in_the_working_directory_and_the_temporary_folder(in_mode, tmp_path):
    chosen = [name for name in ordinary_files.kinds() if name not in BY_FULL_PATH]
    assert differences(in_mode, tmp_path, chosen, [4, 1, SUSPEND, 3, KILL]) == {}


def test_habits_that_name_the_directory_by_the_users_own_path(in_mode, tmp_path):
    assert differences(in_mode, tmp_path, BY_FULL_PATH, [4, 1, SUSPEND, 3, KILL]) == {}
