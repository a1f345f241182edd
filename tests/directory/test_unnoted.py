"""A job from a backup or an earlier release does not build on a file that it may have changed with no notice."""

import os
import time

import pytest

from ebbtide.base.folders import remove_tree
from ebbtide.directory.errors import CannotKeepFiles
from ebbtide.store.origin import copy_states
from tests.directory.rig import Job

USES = {
    "append": lambda rank, path: rank.append(path, b"1"),
    "update": lambda rank, path: rank.write(path, b"1", os.O_RDWR),
    "rewrite": lambda rank, path: rank.write(path, rank.read(path) + b"1"),
    "remove": lambda rank, path: (rank.read(path), rank.remove(path)),
    "rename": lambda rank, path: (rank.read(path), rank.rename(path, f"{path}.bak")),
    "replace": lambda rank, path: (rank.write(f"{path}.new", rank.read(path)), rank.rename(f"{path}.new", path)),
}


def changed_at(path, at, contents=b"0"):
    path.write_bytes(contents)
    os.utime(path, (at, at))
    return path


@pytest.mark.parametrize("mode", ["private", "shared"])
@pytest.mark.parametrize("use", USES)
def test_it_stops_by_name_until_the_file_is_touched(use, mode, tmp_path):
    job, total = Job(tmp_path, mode, unnoted=((100, 200),)), changed_at(tmp_path / "total", 150)
    with pytest.raises(CannotKeepFiles, match="total"):
        USES[use](job.ranks[0], total)
    assert total.read_bytes() == b"0"
    total.touch()
    job.restart()
    USES[use](job.ranks[0], total)


def test_it_stops_if_one_worker_has_read_the_file_and_another_replaces_it(tmp_path):
    job, total = Job(tmp_path, unnoted=((100, 200),)), changed_at(tmp_path / "total", 150)
    with pytest.raises(CannotKeepFiles, match="total"):
        job.ranks[1].write(total, job.ranks[0].read(total) + b"1")


def test_it_stops_if_it_has_read_a_file_that_it_may_have_emptied_but_may_fill_another(tmp_path):
    rank = Job(tmp_path, unnoted=((100, 200),)).ranks[0]
    rank.read(lock := changed_at(tmp_path / "lock", 150, b""))
    rank.append(lock, b"pid")
    rank.truncate(lock, 0)
    with pytest.raises(CannotKeepFiles, match="queue"):
        USES["rewrite"](rank, changed_at(tmp_path / "queue", 150, b""))


def test_it_may_read_such_a_file_or_write_it_anew_and_may_use_all_others(tmp_path):
    rank = Job(tmp_path, unnoted=((100, 200),)).ranks[0]
    rank.read(changed_at(tmp_path / "input", 150))
    rank.write(changed_at(tmp_path / "result", 150), b"anew")
    rank.append(tmp_path / "result", b" and more")
    for name, use in USES.items():
        use(rank, changed_at(tmp_path / f"earlier-{name}", 50))
        use(rank, changed_at(tmp_path / f"later-{name}", 250))


def test_a_file_that_the_checkpoint_knows_needs_no_clock(tmp_path):
    job = Job(tmp_path, unnoted=((time.time() - 100, time.time() + 100),))
    job.ranks[0].append(log := tmp_path / "log", b"saved")
    job.save()
    job.restart()
    job.move(1)
    job.ranks[1].append(log, b" moved")
    job.ranks[0].append(log, b" on")


def test_a_stale_file_stays_so_for_a_job_that_starts_from_one_which_stood_still(tmp_path):
    job = Job(tmp_path, "private", has_shared=False)
    job.ranks[0].append(log := tmp_path / "log", b"once")
    remove_tree(tmp_path / "code.elsewhere")
    job.restart()
    job.save()
    origin = job.store.manifest(copy_states(job.store.blobs, job.ref, "new", "upload", False))
    job.store.blobs.delete(job.store.blobs.keys("jobs/job/"))
    job.restart(trees=origin.trees)
    assert job.workers[0].stale_files() == [str(log)]
