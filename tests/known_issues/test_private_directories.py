"""Known issues of ranks that have directories of their own."""

import os

import pytest

from ebbtide.snapshot.file_events import Read
from tests.directory.rig import Job


@pytest.fixture
def job(tmp_path):
    job = Job(tmp_path, "private")
    job.ranks[0].mkdir("out")
    job.step()
    return job


@pytest.mark.xfail(reason="`stat` does not show whether more than the kind of file is wanted", strict=True)
def test_a_folder_has_the_same_time_for_every_rank(job):
    os.utime(job.ranks[0].cwd, (1, 1))  # as if its `mkdir` had come at another time than the others' start
    assert all(calls.exists(".") for calls in job.ranks.values())
    assert len({os.stat(calls.cwd).st_mtime for calls in job.ranks.values()}) == 1 or job.clash()


@pytest.mark.xfail(reason="a program's ranks may take turns with no message", strict=True, raises=AssertionError)
def test_a_programs_ranks_may_use_one_name_for_scratch(tmp_path):
    job = Job(tmp_path, "private", has_steps=False)
    for rank, calls in job.ranks.items():
        calls.write("scratch", b"%d" % rank)
        calls.read("scratch")
    assert job.clash() is None


@pytest.mark.xfail(reason="neither a read nor a Python job's `close` is traced", strict=True, raises=AssertionError)
def test_a_block_needs_a_file_that_it_holds_open_across_a_message_though_it_has_written_it_anew(tmp_path):
    job, received = Job(tmp_path, "private"), []
    job.step(lambda: len(received))
    job.ranks[0].write("turn", b"old")
    job.ranks[0].files.before(Read(path := f"{job.ranks[0].cwd}/turn", True))
    with open(path, "rb") as held:
        received.append(1)
        job.ranks[1].write("turn", b"new")
        received.append(1)
        assert held.read() == b"new" or job.clash()


@pytest.mark.xfail(reason="a write is noted only under the file's present names", strict=True, raises=AssertionError)
def test_a_rank_needs_a_file_that_it_has_linked_and_that_another_has_renamed_and_written(tmp_path):
    job = Job(tmp_path, "private", shipped={"field": b"old"})
    job.ranks[0].link("field", "alias")
    job.step()
    job.ranks[1].rename("field", "renamed")
    job.ranks[1].overwrite("renamed", b"new")
    assert job.ranks[0].read("alias") == b"new" or job.clash()
