"""A tree and its journal take no more room than they must, and a restored file is as the job left it."""

import os
import random

import pytest

from ebbtide.base.holes import write_sparsely
from tests.directory.rig import Job
from tests.small_disk import SmallDisk, may_mount

MIB = 1 << 20


@pytest.mark.parametrize("seed", range(20))
def test_a_sparsely_written_file_has_every_byte(tmp_path, seed):
    draw = random.Random(seed)
    parts = [draw.choice([bytes, draw.randbytes])(draw.choice([0, 1, 65535, 65536, 200_000])) for _ in range(12)]
    with open(tmp_path / "file", "xb", buffering=0) as file:
        for at in range(0, len(parts), 3):
            write_sparsely(file.fileno(), b"".join(parts[at : at + 3]))
    assert (tmp_path / "file").read_bytes() == b"".join(parts)


@may_mount
def test_a_sparse_file_that_is_larger_than_the_disk_is_renamed_moved_and_restored(tmp_path):
    SmallDisk(tmp_path / "disk", 16)
    for mode in "shared", "private":
        (top := tmp_path / "disk" / mode).mkdir()
        (tmp_path / mode).mkdir()
        (top / "store").symlink_to(tmp_path / mode)
        job = Job(top, mode, ranks=1)
        job.ranks[0].write("field", b"data", at=20 * MIB)
        job.ranks[0].truncate("field", 40 * MIB)
        job.save()
        job.ranks[0].rename("field", "done")
        job.save()
        job.move(0)
        job.restart()
        assert job.ranks[0].read("done") == bytes(20 * MIB) + b"data".ljust(20 * MIB, b"\0")


@may_mount
def test_a_job_whose_files_take_over_half_the_disk_is_rolled_back(tmp_path):
    SmallDisk(tmp_path / "shared", 16)
    job, field = Job(tmp_path), random.Random(0).randbytes(10 * MIB)
    job.ranks[0].write("field", field)
    job.save()
    job.restart()
    assert job.ranks[1].read("field") == field


@pytest.mark.parametrize("mode", ["shared", "private"])
def test_a_restore_keeps_a_files_group_a_pipes_mode_and_a_time_of_0(tmp_path, mode):
    group = 4321 if os.geteuid() == 0 else max(os.getgroups(), default=os.getegid())
    calls = (job := Job(tmp_path, mode)).ranks[0]
    calls.write("tool", b""), calls.mkdir("folder"), calls.write("pipe", b"")
    os.unlink(f"{calls.cwd}/pipe"), os.mkfifo(f"{calls.cwd}/pipe"), os.utime(f"{calls.cwd}/folder", (0, 0))
    for name, bits in ("tool", 0o2755), ("folder", 0o2775), ("pipe", 0o666):
        os.chown(f"{calls.cwd}/{name}", -1, group), os.chmod(f"{calls.cwd}/{name}", bits)
    job.save()
    job.restart()
    job.move(0)
    found = [os.stat(f"{job.ranks[0].cwd}/{name}") for name in ("tool", "folder", "pipe")]
    assert [(one.st_gid, one.st_mode & 0o7777) for one in found] == [(group, 0o2755), (group, 0o2775), (group, 0o666)]
    assert int(found[1].st_mtime) == 0
