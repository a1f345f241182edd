"""Whether ranks have one directory, one each, or read-only copies, and the stops that ask the job's owner."""

import os
from pathlib import Path

import pytest

from ebbtide.directory.errors import CannotKeepFiles
from tests.directory.rig import ANEW, APPEND, Job

BOTH_COMMANDS = r"(?s)(?=.*`ebbtide resume job --folders each`)(?=.*`ebbtide resume job --folders one`)"


def python_job(tmp_path, mode="unsaid", **site):
    return Job(tmp_path, mode, shipped={"table": b"old"}, is_python_job=True, **site)


SECOND_WRITES = {
    "writing it anew": lambda rank: rank.write("table", b"new"),
    "overwriting a part": lambda rank: rank.overwrite("table", b"x"),
    "cutting it": lambda rank: rank.truncate("table", 1),
    "renaming another over it": lambda rank: (rank.write("draft", b"new"), rank.rename("draft", "table")),
}


@pytest.mark.parametrize("first", ["write", "append"])
@pytest.mark.parametrize("second", SECOND_WRITES)
def test_a_python_job_stops_before_a_block_spoils_what_another_has_written(tmp_path, first, second):
    job = python_job(tmp_path)
    getattr(job.ranks[0], first)("table", b"rank 0")
    written = job.ranks[0].read("table")
    with pytest.raises(CannotKeepFiles, match=BOTH_COMMANDS + "blocks 0 and 1 both write 'table'"):
        SECOND_WRITES[second](job.ranks[1])
    assert job.ranks[0].read("table") == written


@pytest.mark.parametrize("then", [lambda rank: rank.remove("log"), lambda rank: rank.write("log", b"")])
def test_blocks_may_append_to_one_log_but_not_use_it_as_a_scratch_file(tmp_path, then):
    job = python_job(tmp_path)
    for rank in 0, 1, 2, 0:
        job.ranks[rank].append("log", b"%d" % rank)
    assert job.ranks[0].read("log") == b"0120"
    with pytest.raises(CannotKeepFiles, match="both write 'log'"):
        then(job.ranks[0])


def test_blocks_that_each_begin_a_log_anew_stop_though_it_is_still_empty(tmp_path):
    job = python_job(tmp_path)
    os.close(job.ranks[0].open("log", ANEW))
    with pytest.raises(CannotKeepFiles, match="blocks 0 and 1 both write 'log'"):
        job.ranks[1].open("log", ANEW)


@pytest.mark.parametrize("name", ["missing", "table"])
@pytest.mark.parametrize("flags", [ANEW, APPEND], ids=["anew", "to append"])
def test_a_block_whose_open_is_slow_does_not_silently_empty_what_another_has_written(tmp_path, name, flags):
    slow, quick = (job := python_job(tmp_path)).ranks[0], job.ranks[1]

    def after_the_other(event, run):
        end_call = slow.files.before(event)
        os.close(quick.open(name, flags))
        quick.append(name, b"1")
        os.close(run())
        end_call(0)

    slow._call = after_the_other
    with pytest.raises(CannotKeepFiles, match=f"blocks 0 and 1 both write '{name}'"):
        slow.open(name, ANEW)


def test_one_block_may_begin_a_log_for_all_and_an_open_that_fails_writes_nothing(tmp_path):
    job = python_job(tmp_path)
    with pytest.raises(FileNotFoundError):
        job.ranks[1].open("out/log", ANEW)
    job.ranks[0].mkdir("out")
    os.close(job.ranks[0].open("out/log", ANEW))
    for rank in 2, 1, 0:
        job.ranks[rank].append("out/log", b"%d" % rank)
    assert job.ranks[0].read("out/log") == b"210"


def test_a_block_may_open_read_and_remove_what_only_another_has_written(tmp_path):
    job = python_job(tmp_path)
    job.ranks[1].write("part", b"1")
    job.move(1)
    job.ranks[1].write("part", b"2")
    os.close(job.ranks[0].open("part", os.O_RDWR))
    assert job.ranks[0].read("part") == b"2"
    job.ranks[0].remove("part")


def test_a_name_that_is_gone_is_free_again_and_leaves_no_note(tmp_path):
    job = python_job(tmp_path)
    for rank, calls in job.ranks.items():
        calls.write("scratch", b"mine")
        calls.rename("scratch", f"part-{rank}")
        job.ranks[0].remove(f"part-{rank}")
    assert not list(tmp_path.glob("shared/job/1/writers/*"))
    job.ranks[1].write("part-1", b"again")
    with pytest.raises(CannotKeepFiles, match="both write 'part-1'"):
        job.ranks[2].write("part-1", b"")


@pytest.mark.parametrize("second", SECOND_WRITES)
def test_who_has_written_a_name_outlasts_saves_and_rollbacks(tmp_path, second):
    job = python_job(tmp_path)
    job.ranks[0].write("table", b"rank 0")
    for rank in 1, 2:
        job.ranks[rank].append("log", b"%d" % rank)
    for _ in range(2):
        job.save()
        job.restart()
        job.ranks[0].append("table", b" again")
    with pytest.raises(CannotKeepFiles, match="blocks 0 and 1 both write 'table'"):
        SECOND_WRITES[second](job.ranks[1])
    with pytest.raises(CannotKeepFiles, match="blocks 1 and 2 both write 'log'"):
        job.ranks[1].remove("log")


def test_a_checkpoint_has_the_writers_of_its_boundary_though_the_blocks_run_on(tmp_path):
    job = python_job(tmp_path)
    for name in "scratch", "log":
        job.ranks[0].write(name, b"rank 0")
    store = job.mark()
    job.ranks[0].remove("scratch")
    job.ranks[1].write("scratch", b"rank 1")
    job.ranks[1].append("log", b"rank 1")
    store()
    job.restart()
    for name in "scratch", "log":
        job.ranks[0].write(name, b"still its own")
        with pytest.raises(CannotKeepFiles, match=f"blocks 0 and 2 both write '{name}'"):
            job.ranks[2].write(name, b"")


@pytest.mark.parametrize("site", [{"mode": "shared"}, {"mode": "private"}, {"is_python_job": False}], ids=str)
def test_a_program_and_a_job_that_has_chosen_do_not_stop(tmp_path, site):
    job = Job(tmp_path, **{"mode": "unsaid", "is_python_job": True} | site)
    for rank in 0, 1:
        job.ranks[rank].write("table", b"%d" % rank)
    assert job.ranks[0].read("table") == (b"0" if site.get("mode") == "private" else b"1")


def resumed(job, **site):
    job.site |= site
    job.restart()
    return job


def test_a_job_with_one_directory_may_go_on_with_a_copy_for_each_rank(tmp_path):
    job = python_job(tmp_path)
    job.ranks[0].write("mesh", b"common")
    job.save()
    resumed(job, folders="each").ranks[1].append("mesh", b" and mine")
    job.save()
    assert job.fetch() == {"mesh": b"common and mine"}


def test_each_ranks_part_of_a_log_comes_back_though_equal_files_come_once(tmp_path):
    job = Job(tmp_path, "private", ranks=2)
    for calls in job.ranks.values():
        calls.write("settings", b"alike")
        calls.append("draft", b"1")
    job.move(0)
    job.save()
    job.restart()
    for calls in job.ranks.values():
        calls.rename("draft", "tally")
    job.save()
    assert job.fetch() == {"settings": b"alike", "tally": b"1", "tally.rank-1": b"1"}


def test_ranks_directories_become_one_with_no_flag_only_if_no_name_has_two_versions(tmp_path):
    job = python_job(tmp_path, "private")
    for rank, calls in job.ranks.items():
        calls.write(f"part-{rank}", b"%d" % rank)
        calls.write("alike", b"same")
    job.save()
    assert resumed(job, folders=None).ranks[0].list() == ["alike", "part-0", "part-1", "part-2", "table"]

    for rank, calls in resumed(job, folders="each").ranks.items():
        calls.write("log.txt", b"%d" % rank)
    job.ranks[0].write("log.rank-1.txt", b"the job's own")
    job.save()
    fetched = job.fetch()
    with pytest.raises(CannotKeepFiles, match=BOTH_COMMANDS + "ranks 0 and 1 have each written 'log.txt'"):
        resumed(job, folders=None)
    resumed(job, folders="one").save()
    assert job.fetch() == fetched


@pytest.mark.parametrize(("folders", "links"), [(None, 4), ("each", 1)])
def test_only_read_only_directories_share_a_machines_copy_of_a_large_file(tmp_path, folders, links):
    job = Job(tmp_path, shipped={"mesh": bytes(5 << 20)}, has_shared=False, folders=folders)
    assert job.workers[0].site.is_read_only == (folders is None)
    assert Path(job.ranks[0].cwd, "mesh").stat().st_nlink == links


def test_a_lone_rank_needs_neither_a_shared_folder_nor_a_flag(tmp_path):
    job = Job(tmp_path, "unsaid", ranks=1, has_shared=False)
    assert not job.workers[0].site.is_read_only


def test_each_later_attempt_leaves_its_number_in_the_store(tmp_path):
    (job := Job(tmp_path, "private")).restart()
    assert job.store.blobs.keys("jobs/job/begun/") == ["jobs/job/begun/2"]
