"""Known issues of a job's files, in its directory and elsewhere."""

import os
from contextlib import suppress
from pathlib import Path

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


@known("a rank that was told that there is no such folder may not expect its mkdir to fail")
def test_only_one_rank_wins_a_mkdir_though_both_have_looked_first(tmp_path):
    job, winners = Job(tmp_path, "private"), []
    job.step()
    for calls in [calls for calls in job.ranks.values() if not calls.exists("case")]:
        with suppress(FileExistsError):
            winners.append(calls.mkdir("case"))
    assert len(winners) == 1 or job.clash()


@known("nothing but iterations orders two ranks' writes")
def test_the_rank_that_writes_last_within_an_iteration_keeps_the_name(tmp_path):
    job, received = Job(tmp_path, "private"), []
    job.step(lambda: len(received))
    for rank, calls in job.ranks.items():
        calls.write("best", b"%d" % rank)
        received.append(rank)
    job.save()
    assert job.fetch()["best"] == b"2"


@known("the coordinator orders a program's looks for single names, but not its listings")
def test_a_program_may_list_a_folder_before_another_rank_makes_a_name_there(tmp_path):
    job = Job(tmp_path, "private", has_steps=False)
    job.ranks[1].list()
    job.ranks[0].mkdir("postProcessing")
    assert job.clash() is None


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


@known("a lease shows that somebody on the machine has the borrowed file open, but not who")
def test_a_rank_may_open_a_large_input_for_updating_while_another_reads_it(tmp_path):
    job = Job(tmp_path, "private", shipped={"mesh": bytes(5 << 20)})
    with Path(job.ranks[0].cwd, "mesh").open():
        os.close(job.ranks[1].open("mesh", os.O_RDWR))
    assert job.clash() is None
