"""What a rank can tell of a snapshot, though it should not."""

import os

import pytest

from ebbtide.snapshot.host import this_host
from ebbtide.snapshot.setup import Mode
from tests.directory.rig import Job
from tests.snapshot.test_names_and_ids import MAP_AND_CLOSE, across_a_move, ids_of_children, relink


def known(reason, condition=True):
    return pytest.mark.xfail(condition, reason=reason, raises=AssertionError, strict=True)


@known("the mapping has become plain memory")
async def test_a_discarded_page_of_a_deleted_file_is_read_again():
    after = "libc.madvise(page, 1, mmap.MADV_DONTNEED), print(page[0].decode())"
    assert await across_a_move(MAP_AND_CLOSE + "os.unlink('f')", after) == "a"


@known("a private directory borrows it from the machine's copy")
def test_a_large_shipped_file_has_one_link(tmp_path):
    rank = Job(tmp_path, "private", shipped={"input.gz": bytes(5 << 20)}).ranks[0]
    assert os.stat(f"{rank.cwd}/input.gz").st_nlink == 1


@known("a restored mapping has an open file of its own")
async def test_a_mapping_keeps_the_lock_of_a_descriptor_that_is_closed_after_a_move():
    before = "fcntl.flock(file, fcntl.LOCK_EX), libc.mmap(None, 1, 3, mmap.MAP_PRIVATE, file.fileno(), None)"
    assert await across_a_move(before, "file.close(), print(libc.flock(os.open('f', 0), 6))") == "-1"


@known("a mapping shows no link count")
async def test_a_mapped_and_closed_file_keeps_the_name_that_another_rank_gave_it():
    before = "page = libc.mmap(None, 1, 3, mmap.MAP_SHARED, file.fileno(), None); file.close()"
    assert await across_a_move(before, "page[0] = b'b'; print(open('g').read())", relink) == "b"


@known("each rank counts its own ids", this_host().mode is Mode.NAMESPACES)
async def test_ranks_that_outrun_their_shares_of_ids_still_have_different_ones(monkeypatch):
    monkeypatch.setattr("ebbtide.snapshot.limits.pid_max", lambda: 32768)
    assert len(await ids_of_children(30)) == 60
