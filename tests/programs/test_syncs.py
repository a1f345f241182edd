"""What a sync costs, and what it does when it cannot finish. No cluster takes part."""

import os
import shutil

import pytest
from msgspec import structs

from ebbtide.client.sync import contents, kept
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.trees import PIECE_BYTES, Entry
from tests.job.test_shipping import write
from tests.programs.sync_rig import Rig


@pytest.fixture
def case(tmp_path):
    write(tmp_path / "case", {"mesh": "mine"})
    return tmp_path.resolve() / "case"


def test_only_the_changed_pieces_of_a_large_file_are_fetched_and_none_is_read(case, monkeypatch):
    ((rig := Rig(case)).copy / "log").write_bytes(os.urandom(20 * PIECE_BYTES + 5))
    rig.save(), rig.sync()
    monkeypatch.setattr(contents, "checksum_of", None)
    with open(rig.copy / "log", "r+b", buffering=0) as log, open(case / "log", "rb") as followed:
        for at, fetched in (20 * PIECE_BYTES + 5, 9), (0, PIECE_BYTES):
            log.seek(at), log.write(b"more")
            rig.fetched = 0
            rig.save(), rig.sync(), rig.sync()
            assert rig.fetched == fetched
        assert followed.read() == (rig.copy / "log").read_bytes()


def test_a_file_that_cannot_be_fetched_leaves_the_old_one_and_holds_back_removals(case):
    write((rig := Rig(case)).copy, {"restart": "first", "old": "only copy"})
    rig.save(), rig.sync()
    (rig.copy / "old").rename(rig.copy / "new"), (rig.copy / "mesh").unlink(), write(rig.copy, {"restart": "second"})
    rig.save()
    objects = dict(rig.blobs.objects)
    rig.blobs.objects.clear()
    assert list(rig.sync("fetch").errors) == [b"new", b"restart"]
    assert (list((outcome := rig.sync("stop")).errors), outcome.held_back) == ([b"new"], [b"restart"])
    assert {one.name: one.read_text() for one in case.iterdir()} == {
        "restart": "first",
        "old": "only copy",
        "mesh": "mine",
    }
    rig.blobs.objects.update(objects)
    assert rig.sync("stop").kept == {b"mesh": b".ebbtide-kept/j/mesh"}
    assert {one.name: one.read_text() for one in case.glob("[!.]*")} == {"restart": "second", "new": "only copy"}


def test_an_edit_that_is_made_during_a_download_is_kept(case, monkeypatch):
    write((rig := Rig(case)).copy, {"log": "1"})
    rig.save(), rig.sync(), write(rig.copy, {"log": "12"}), rig.save()
    make_draft, edits = contents.make_draft, [{"log": "edited"}, {}]
    monkeypatch.setattr(contents, "make_draft", lambda *given: (write(case, edits.pop(0)), make_draft(*given)))
    assert rig.sync("stop").kept == {b"log": b".ebbtide-kept/j/log"}
    assert [(case / name).read_text() for name in ("log", ".ebbtide-kept/j/log")] == ["12", "edited"]
    assert (case / "log").stat().st_mode == (rig.copy / "log").stat().st_mode


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_a_kept_file_that_has_been_deleted_comes_back_or_is_named_at_a_rollback(case, monkeypatch, has_hard_links):
    if not has_hard_links:
        monkeypatch.setattr(kept, "link", lambda *_: False)
    write((rig := Rig(case)).copy, {"mesh": "spoilt"})
    rig.save(), rig.sync(), shutil.rmtree(case / ".ebbtide-kept"), rig.start_again(), rig.save()
    if has_hard_links:
        assert not rig.sync("stop").failures and (case / "mesh").read_text() == "mine"
    else:
        assert "it is your earlier mesh, which is no longer here" in rig.sync("stop").failures[0]


def test_a_listing_cannot_lead_a_fetch_out_of_its_folder(case, tmp_path):
    write((rig := Rig(case)).copy, {"file": "job"})
    rig.save()
    (file,), start = rig.tree.entries(ChunkReader(rig.blobs)), b"_" + bytes(case)
    paths = start + b"/../a", start + b"//b", start + b"/link/c", start + b"/.ebbtide-kept/d"
    odd = [structs.replace(file, path=path, mode=0o104755, inode=at) for at, path in enumerate(paths)]
    link = Entry(start + b"/link", 0o120777, target=bytes(tmp_path))
    rig.tree = rig.tree.with_entries([*odd, link], rig.blobs, "jobs/j/odd")
    (folder := tmp_path / "fetched").mkdir()
    outcome = rig.sync("fetch", folder)
    assert (outcome.files, len(outcome.errors)) == ([folder / "_parent/a", folder / "b"], 2)
    assert (folder / "b").stat().st_mode == 0o100755 and not list(tmp_path.glob("?"))


def test_a_file_of_the_users_is_not_taken_for_syncs_own_copy_of_the_same_contents(case):
    write((rig := Rig(case)).copy, {"copy": "mine"})
    rig.save(), rig.sync(), (case / "mesh").rename(case / "copy"), (rig.copy / "copy").unlink(), rig.save()
    assert not rig.sync("stop").failures and (case / "copy").read_text() == "mine"


def test_a_removal_follows_no_link(case, tmp_path):
    write(case, {"old/a": "mine"})
    shutil.rmtree((rig := Rig(case)).copy / "old")
    (case / "old").rename(tmp_path / "far"), (case / "old").symlink_to("../far"), rig.save()
    assert (list(rig.sync("stop").kept), (tmp_path / "far/a").read_text()) == ([b"old"], "mine")


def test_a_file_whose_owner_a_new_one_cannot_get_is_written_in_place(case, monkeypatch):
    """As a colleague's is, in a team's folder."""
    monkeypatch.setattr(contents, "copy_access", lambda *_: False)
    write((rig := Rig(case)).copy, {"mesh": "refined"})
    inode = (case / "mesh").stat().st_ino
    rig.save(), rig.sync()
    assert [(case / name).read_text() for name in ("mesh", ".ebbtide-kept/j/mesh")] == ["refined", "mine"]
    assert (case / "mesh").stat().st_ino == inode
