"""Known issues of a job's files, in its directory and elsewhere."""

from contextlib import suppress

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.store.blobs import StoreFullError
from tests.directory.rig import Job


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only the paused host's own journal shows that a call has been admitted")
def test_a_call_that_a_paused_host_has_admitted_does_not_spoil_the_result_with_no_shared_folder(tmp_path):
    job, result = Job(tmp_path, "private", has_shared=False), tmp_path / "result"
    (zombie := job.ranks[0]).write(result, b"early")
    zombie.late = []
    with suppress(InterruptedError):
        zombie.overwrite(result, b"stale")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart(zombies=True)
    with suppress(CannotKeepFiles):
        job.ranks[0].write(result, b"final")
        zombie.late.pop()()
        assert result.read_bytes() == b"final"


@known("blocks that all clear one folder as they start make the same calls")
def test_only_one_rank_wins_a_mkdir_in_setup_though_both_have_looked_first(tmp_path):
    job, winners = Job(tmp_path, "private"), []
    for calls in job.ranks.values():
        calls.files.step(-1, lambda: 0)
    for calls in [calls for calls in job.ranks.values() if not calls.exists("case")]:
        with suppress(FileExistsError):
            winners.append(calls.mkdir("case"))
    assert len(winners) == 1 or job.clash()


@known("only the machine's own journal has a removed file for which neither the store nor its own disk has room")
def test_a_removed_file_survives_a_full_store_a_full_disk_and_the_loss_of_its_machine(tmp_path, monkeypatch):
    def refuse(*_):
        raise StoreFullError("it is full")

    (survey := tmp_path / "survey").write_text("the only copy")
    job = Job(tmp_path, "private", has_shared=False)
    monkeypatch.setattr("ebbtide.directory.notices.keep_removed", refuse)
    monkeypatch.setattr("ebbtide.directory.notices.folder_for_spare", lambda _: None)
    job.ranks[0].remove(survey)
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    assert survey.exists()
