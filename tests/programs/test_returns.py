"""Syncing a job's files, or fetching them, destroys nothing of the user's, and says where it is unsure."""

import os

import pytest
from msgspec import structs

from ebbtide.client import ClientError
from ebbtide.client.saved import SavedData
from ebbtide.store.legacy.files import StoredFiles
from tests.job.test_shipping import write

SCRIPT = "echo job > state; rm mesh; echo done >> log; rm -rf out; mkdir out; echo 1 > out/step1; echo 2 > ../above"


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


def run(client, case, script):
    return client.wait(client.run(["sh", "-c", script], 1, directory=case).id, 120).id


def texts(folder):
    files = (path for path in folder.rglob("*") if path.is_file() and ".ebbtide-notes" not in path.parts)
    return {str(path.relative_to(folder)): path.read_text() for path in files}


@pytest.fixture(scope="module")
def ended(client, tmp_path_factory):
    """One job that has completed, and its directory as it was shipped."""
    write(case := tmp_path_factory.mktemp("top") / "case", {"mesh": "", "log": ""})
    return run(client, case, SCRIPT), case


def test_a_fetch_into_another_folder_removes_nothing_and_stays_inside(client, ended, tmp_path, caplog):
    write(tmp_path, {"state": "mine", "mesh": "mine"})
    made = {"state": "job\n", "log": "done\n", "out/step1": "1\n", "_parent/above": "2\n"}
    for _ in range(2):
        assert set(client.save_files(job := ended[0], tmp_path)) == {tmp_path / name for name in made}
        assert texts(tmp_path) == made | {"mesh": "mine", f".ebbtide-kept/{job}/state": "mine"}
    assert caplog.messages == [f"kept the earlier state in .ebbtide-kept/{job}"]


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_a_fetch_replaces_a_link_and_not_the_file_behind_it(client, ended, tmp_path, link):
    write(tmp_path, {"reference": "mine"})
    link(tmp_path / "reference", state := tmp_path / "state")
    client.save_files(ended[0], tmp_path)
    assert (state.read_text(), (tmp_path / "reference").read_text()) == ("job\n", "mine")


def test_a_fetch_changes_nothing_behind_a_link_to_a_folder(client, ended, tmp_path):
    write(tmp_path, {"base/step1": "mine"})
    (tmp_path / "out").symlink_to("base")
    client.save_files(job := ended[0], tmp_path)
    assert [(tmp_path / name / "step1").read_text() for name in ("base", "out")] == ["mine", "1\n"]
    assert os.readlink(tmp_path / ".ebbtide-kept" / job / "out") == "base"


def test_what_may_differ_from_a_run_in_place_is_named(client, ended):
    job, case = ended
    (case / "log").write_text("done\n")
    assert client.sync(job, case).remarks == ["log has grown here too, so the job's part is added to its end"]
    assert (case / "log").read_text() == "done\ndone\n"
    case.rename(case.with_name("renamed"))
    with pytest.raises(ClientError, match="has been moved or removed"):
        client.sync(job, case)


@pytest.mark.parametrize("status", [0, 3])
def test_an_input_that_the_job_has_used_up_in_tmpdir_is_kept(client, tmp_path, status):
    write(tmp_path, inputs := {"in.gz": "1", "parts/a": "22", "restart": "333"})
    script = "mv in.gz parts restart $TMPDIR; echo new > restart; cd $TMPDIR; cat in.gz in.gz > in; rm in.gz"
    outcome = client.sync(job := run(client, tmp_path, f"{script}; exit {status}"), tmp_path)
    assert texts(tmp_path) == {"restart": "new\n"} | {f".ebbtide-kept/{job}/{name}": inputs[name] for name in inputs}
    assert outcome.on_kept == [f"kept the earlier in.gz, parts/a, restart in .ebbtide-kept/{job}"]


def test_a_fetch_brings_the_outside_files_that_an_older_release_had_removed(client, tmp_path, monkeypatch):
    (case := tmp_path / "case").mkdir()
    job = run(client, case, "echo only > copy; exit 3")
    (file,) = client._saved(job)._stored_files().files
    stored = StoredFiles([file, structs.replace(file, name="_removed/data/a")], [])
    monkeypatch.setattr(SavedData, "_stored_files", lambda _: stored)
    client.save_files(job, tmp_path / "got")
    assert texts(tmp_path / "got") == {"copy": "only\n", "_removed/data/a": "only\n"}


def test_runs_append_to_a_table_that_has_a_name_outside_the_folder(client, tmp_path):
    write(case := tmp_path / "case", {"table": "head\n"})
    os.link(case / "table", other := tmp_path / "other")
    for job in [run(client, case, f"echo {row} >> table") for row in "ab"]:
        assert not client.sync(job, case).failures
    assert other.samefile(case / "table") and other.read_text() == "head\na\nb\n"
