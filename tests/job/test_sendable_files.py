"""`put FOLDER` chooses files by the rules that ship a job."""

from ebbtide.job.loading.whole_folder import plan_folder, sendable_in
from tests.job.test_shipping import write

TOKEN, KEY = "API_TOKEN=d41d8cd98f00b204e9800998ecf8427e\n", "-----BEGIN OPENSSH PRIVATE KEY-----\nb3Blbn\n"


def test_a_folder_sends_what_would_be_shipped_and_names_the_rest(tmp_path):
    case, kept = tmp_path / "case", ["input", "deep/large", ".rc"]
    write(case, {".ebbtideignore": "conf/notes\n", ".env": TOKEN, "table": "1"})
    write(case / "conf", {"input": "1", "deep/large": "x" * 100_000, ".rc": "a=1", "notes": "private"})
    write(case / "conf", {".env": TOKEN, "server.key": KEY, ".ssh/config": "Host a", ".git/config": ""})
    write(tmp_path, {".aws/credentials": "a", "outside": "2"})
    shipped = {path for path in plan_folder(case).files if path.is_file() and path.is_relative_to(case / "conf")}
    assert shipped == {case / "conf" / name for name in kept}
    links = {"table": "../table", "outside": "../../outside", "a": "../.env", "b": "../../.aws/credentials"}
    for name, target in links.items():
        (case / "conf" / name).symlink_to(target)

    found = sendable_in(case / "conf", case)

    assert set(found.files.values()) == {*shipped, case / "table", tmp_path / "outside"}
    assert set(map(str, found.files)) == {*kept, "table", "outside"}
    assert set(map(str, found.left_out)) == {"notes", ".env", "server.key", ".ssh", ".git", "a", "b"}


def test_a_hidden_folder_elsewhere_is_searched_for_settings_too(tmp_path):
    write(tmp_path, {"case/x": "", ".config/tool/hosts.yml": TOKEN, ".config/tool/colours.yml": "a: red"})
    assert list(map(str, sendable_in(tmp_path / ".config/tool", tmp_path / "case").files)) == ["colours.yml"]


def test_a_link_brings_along_nothing_that_stays_behind_by_its_own_name(tmp_path):
    case, hidden = tmp_path / "case", ["private/token", "conf/notes.txt", ".git/config", "venv/table"]
    write(case, {".ebbtideignore": "private/\n*.txt\nconf/\n", "venv/pyvenv.cfg": "", "conf/input": ""})
    write(case, dict.fromkeys(hidden, "1"))
    for number, name in enumerate([*hidden, "conf/input"]):
        (case / f"conf/{number}").symlink_to(f"../{name}")
    assert set(map(str, sendable_in(case / "conf", case).files)) == {"input", "4"}
