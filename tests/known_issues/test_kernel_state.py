"""What a rank can tell of a snapshot, though it should not."""

import os
import sys

import pytest

from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from tests.directory.rig import Job
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

PRELUDE = """
import ctypes, fcntl, mmap, os, time
libc, file = ctypes.CDLL(None), open("f", "w+b", 0)
libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
file.write(b"a"), fcntl.flock(file, fcntl.LOCK_EX)
"""
MAP_AND_CLOSE = "page = libc.mmap(None, 1, 3, mmap.MAP_PRIVATE, file.fileno(), None); page[0] = b'b'; file.close()\n"


def known(reason, condition=True):
    return pytest.mark.xfail(condition, reason=reason, raises=AssertionError, strict=True)


async def across_a_move(before, after, meanwhile=lambda folder: None):
    async with Run(sys.executable, "-Ic", PRELUDE + before + UNTIL_THE_GATE_OPENS + after) as run:
        await run.until_printed()
        meanwhile(run.setup.job_folder)
        await run.move()
        return await run.finish()


@known("the mapping has become plain memory")
async def test_a_discarded_page_of_a_deleted_file_is_read_again():
    after = "libc.madvise(page, 1, mmap.MADV_DONTNEED), print(page[0].decode())"
    assert await across_a_move(MAP_AND_CLOSE + "os.unlink('f')", after) == "a"


@known("locks are read from descriptors")
async def test_a_lock_that_only_a_mapping_holds_is_kept():
    assert await across_a_move(MAP_AND_CLOSE, "print(libc.flock(os.open('f', 0), 6))") == "-1"


@known("a rank knows only of its own links")
async def test_an_open_file_keeps_the_name_that_another_rank_gave_it():
    def relink(folder):
        os.link(f"{folder}/f", f"{folder}/g")
        os.unlink(f"{folder}/f")

    assert await across_a_move("", "file.write(b'b'), print(open('g').read())", relink) == "ab"


@known("a private directory borrows it from the machine's copy")
def test_a_large_shipped_file_has_one_link(tmp_path):
    rank = Job(tmp_path, "private", shipped={"input.gz": bytes(5 << 20)}).ranks[0]
    assert os.stat(f"{rank.cwd}/input.gz").st_nlink == 1


@known("each rank counts its own ids", this_host().mode is Mode.NAMESPACES)
async def test_the_children_of_two_ranks_have_different_ids():
    ids = []
    for number in 0, 1024:
        async with Run("/bin/sh", "-c", "for i in $(seq 30); do sh -c 'echo $$'; done", number=number) as run:
            ids += (await run.finish()).split()
    assert len(set(ids)) == 60
