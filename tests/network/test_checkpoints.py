"""What workers on several hosts keep and save of one tree never comes from a host's cache."""

import itertools
import mmap
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from ebbtide.directory.errors import DirectoryError
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.directory.shipped import SHIPPED_AT
from ebbtide.snapshot.file_events import Create
from ebbtide.store import directory
from ebbtide.store.blobs import MissingBlobError
from tests.directory.rig import ANEW, Job
from tests.network.volume import Volume


class JobOnHosts(Job):
    """Each new worker is on the next host. Rank 0, whose worker stores the tree, begins on the first."""

    def __init__(self, top, views, **settings):
        self._views = itertools.cycle(views)
        super().__init__(top, ranks=2, **settings)

    def _new_worker(self):
        self.shared = SharedFolder(str(next(self._views)))
        return super()._new_worker()


def look_at(calls, *names):
    for name in names:
        with suppress(FileNotFoundError):
            calls.read(name)
            os.stat(f"{calls.cwd}/{name}")  # a read makes the kernel doubt the file's times


@pytest.fixture
def job(tmp_path, views):
    job = JobOnHosts(tmp_path, views[:2], shipped={"shipped": b"old"})
    yield job
    job.close()


def replace(calls, name, data):
    calls.write("draft", data)
    calls.rename("draft", name)


@pytest.mark.parametrize(
    ("name", "change", "left"),
    [
        ("shipped", lambda calls: replace(calls, "shipped", b"new"), b"new"),
        ("shipped", lambda calls: calls.append("shipped", b"er"), b"older"),
        ("shipped", lambda calls: calls.overwrite("shipped", b"new"), b"new"),
        ("made", lambda calls: calls.write("made", b"new"), b"new"),
    ],
    ids=["replaced", "lengthened", "overwritten", "made"],
)
def test_a_checkpoint_has_what_a_rank_on_another_host_has_left(job, name, change, left):
    look_at(job.ranks[0], name)
    change(job.ranks[1])
    job.save()
    assert job.fetch() == {name: left}


def test_a_checkpoint_has_no_older_pages_that_its_own_host_maps(job):
    with (
        open(Path(job.ranks[0].cwd, "shipped"), "rb") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as held,
    ):
        assert held[:] == b"old"
        job.ranks[1].overwrite("shipped", b"new")
        job.save()
    assert job.fetch() == {"shipped": b"new"}


def test_each_checkpoint_has_the_file_that_was_last_put_in_place(job):
    for step in range(3):
        for version in b"passing", b"step %d" % step:  # so that no link keeps the file that the last save has seen
            replace(job.ranks[1], "restart", version)
        job.save()
        assert job.fetch() == {"restart": b"step %d" % step}


def test_a_checkpoint_has_nothing_from_after_its_boundary(job):
    job.ranks[1].overwrite("shipped", b"one")
    finish = job.mark()
    past = job.ranks[0].files.journal.past(job.ranks[0].files.journal.interval)
    with past.version(os.fsencode(SHIPPED_AT / "shipped")) as version:  # so this host has found no record yet
        version.read(0)
    job.ranks[1].overwrite("shipped", b"two")
    finish()
    assert job.fetch() == {"shipped": b"one"}


def test_the_journal_keeps_the_size_that_a_file_has_on_the_server(job):
    look_at(job.ranks[0], "shipped")
    job.ranks[1].append("shipped", b"er")
    finish = job.mark()
    job.ranks[0].overwrite("shipped", b"new")
    finish()
    assert job.fetch() == {"shipped": b"older"}


def test_a_name_that_a_rank_on_another_host_has_removed_is_not_blamed_on_a_cleaner(job):
    for step in range(3):
        job.ranks[1].write("part", b"%d" % step)
        job.ranks[0].files.journal.lookups.refresh_ways(f"{job.ranks[0].cwd}/part")  # as the tracer does
        job.ranks[0].remove("part")
        job.ranks[1].files.journal.lookups.refresh_ways(f"{job.ranks[1].cwd}/part")
    job.ranks[1].write("part", b"last")
    job.save()
    assert job.fetch() == {"part": b"last"}


def test_a_name_that_a_cleaner_on_another_host_has_removed_is_noticed(job):
    job.ranks[1].write("part", b"work")
    os.unlink(f"{job.ranks[0].cwd}/part")
    with pytest.raises(DirectoryError, match="cleaner"):
        job.ranks[1].remove("part")


def test_a_rank_may_write_to_a_file_that_it_has_made_and_removed(job):
    os.close(job.ranks[1].open("scratch", ANEW))
    job.ranks[1].write_after_removing("scratch", b"new")
    job.save()
    assert job.fetch() == {}


def test_the_name_that_nfs_gives_a_removed_open_file_is_not_saved(job):
    """The test makes and removes that name, as the kernel would."""
    (hidden := Path(job.ranks[1].cwd, f".nfs{1:024x}")).write_bytes(b"old")
    job.ranks[1].overwrite(hidden.name, b"new")
    job.save()
    assert job.fetch() == {}
    hidden.unlink()
    job.ranks[1].write(made := f".nfs{2:024x}", b"its own")
    job.save()
    assert job.fetch() == {made: b"its own"}


def test_no_two_hosts_append_to_one_log_of_the_journal(job):
    for calls in job.ranks.values():
        calls.files.before(Create(f"{calls.cwd}/common", folder=True))(-1)
    logs = job.ranks[0].files.journal.folder.glob("0/calls.*")
    assert [log.read_bytes() for log in logs] == [b"()", b"()"]


def test_workers_on_several_hosts_may_all_begin_and_mark_at_once(tmp_path, views):
    job = JobOnHosts(tmp_path, views, is_python_job=True, mode="unsaid")

    def begin(rank, worker):
        worker.begin()
        worker.add_rank(rank).make_temporary()

    with ThreadPoolExecutor(len(views)) as hosts:
        for job.attempt in range(2, 12):
            job.close()
            job.workers = []
            workers = [job._new_worker() for _ in views]
            list(hosts.map(begin, itertools.count(), workers))
            for iteration in 1, 2:
                list(hosts.map(lambda worker, iteration=iteration: worker.mark(iteration), workers))
    job.close()


def test_each_record_of_the_journal_is_made_on_one_server(tmp_path):
    """A name whose file is on another server is made in two steps, and a lookup between them can undo the first."""
    with Volume(tmp_path, bricks=3) as volume:
        job = JobOnHosts(tmp_path, [volume.mount()])
        for number in range(20):
            job.ranks[0].write(f"file-{number}", b"data")
        job.close()
        records = Counter(path.name for brick in volume.bricks for path in brick.glob("job/1/journal/0/*"))
    assert len(records) > 40 and set(records.values()) == {1}


def test_a_store_in_a_folder_shows_an_object_that_this_host_has_missed_before(views):
    directory.create(views[0])
    writer, reader = (directory.DirectoryBlobs(directory.DirectorySpec(str(view))) for view in views[:2])
    for contents in b"first", b"second":
        with pytest.raises(MissingBlobError):
            reader.get("jobs/a/base")
        writer.put("jobs/a/base", [contents])
        assert (bytes(reader.get("jobs/a/base")), reader.keys("jobs/")) == (contents, ["jobs/a/base"])
        writer.delete(["jobs/a/base"])
