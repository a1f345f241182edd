"""Bringing a job's files back, or fetching them, destroys nothing of the user's, and says where it is unsure."""

import os

import pytest

from ebbtide.client.bring_back import ShippedFolder
from tests.job.test_shipping import write

SCRIPT = "echo job > state; rm mesh; echo done >> log; rm -rf out; mkdir out; echo 1 > out/step1"


@pytest.fixture(scope="module")
def client(shared_cluster):
    with shared_cluster.client() as connected:
        yield connected


@pytest.fixture(scope="module")
def ended(client, tmp_path_factory):
    """One job that has completed, and its directory as it was shipped."""
    write(case := tmp_path_factory.mktemp("case"), {"mesh": "", "log": "", ".ebbtideignore": "out/", "out/step2": ""})
    folder = ShippedFolder(case)
    return client.wait(client.run(["sh", "-c", SCRIPT], 1, directory=case).id, 120).id, folder


def test_no_file_of_another_folder_counts_as_shipped(client, ended, tmp_path):
    write(tmp_path, {"state": "mine", "mesh": "mine"})
    assert "kept state, which was not shipped" in client.bring_back(ended[0], ShippedFolder(tmp_path)).failures[0]
    assert (tmp_path / "state").read_text() == (tmp_path / "mesh").read_text() == "mine"


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_a_fetch_replaces_a_link_and_not_the_file_behind_it(client, ended, tmp_path, link):
    write(tmp_path, {"reference": "mine"})
    (tmp_path / "reference").chmod(0o400)
    link(tmp_path / "reference", state := tmp_path / "state")
    client.save_files(ended[0], tmp_path)
    assert (state.read_text(), state.stat().st_mode & 0o777) == ("job\n", 0o400)
    assert (tmp_path / "reference").read_text() == "mine"


def test_what_may_differ_from_a_run_in_place_is_named(client, ended):
    job, folder = ended
    (folder.root / "log").write_text("done\n")
    remarks = "\n".join(client.bring_back(job, folder).remarks)
    assert "kept log, which has changed" in remarks and "out, which was not shipped, still has older" in remarks
    folder.root.rename(folder.root.with_name("renamed"))
    assert "has been moved or removed" in client.bring_back(job, folder).failures[0]


@pytest.mark.parametrize("status", [0, 3])
def test_a_file_that_a_failed_job_has_left_in_tmpdir_is_kept(client, tmp_path, status):
    write(tmp_path, {"mesh": "1", "parts/a": "22", "restart": "333", "old": "4444", "item": "55555"})
    script = "cp old $TMPDIR; rm old; cp -p item $TMPDIR; mv item done; "
    script += f"mv mesh $TMPDIR/in; mv parts restart $TMPDIR; echo >> $TMPDIR/restart; exit {status}"
    folder = ShippedFolder(tmp_path)
    client.bring_back(client.wait(client.run(["sh", "-c", script], 1, directory=tmp_path).id, 120).id, folder)
    assert sorted(path.name for path in tmp_path.rglob("*")) == (
        ["a", "done", "mesh", "parts", "restart"] if status else ["done"]
    )
