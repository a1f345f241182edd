"""NFS keeps a file's old pages while its host has the file open for writing.

The tests' kernel may have no NFS. GlusterFS keeps old pages too, so its mounts are passed off as NFS here.
"""

import pytest

from ebbtide.base import file_systems, linux
from ebbtide.base.lookups import Lookups
from tests.network.test_ranks import MAPS, move, rank


@pytest.fixture(autouse=True)
def taken_for_nfs(monkeypatch):
    true_type, disguise = linux.file_system_type, {file_systems._FUSE: file_systems._NFS}
    monkeypatch.setattr(linux, "file_system_type", lambda path: disguise.get(found := true_type(path), found))


def test_the_journal_reads_what_another_host_has_written(views):
    (path := views[0] / "file").write_bytes(b"old")
    with open(path, "r+b", 0) as held:
        assert held.read() == b"old"
        with open(views[1] / "file", "r+b") as other:
            other.write(b"new")
        (lookups := Lookups(views[0])).refresh(path)
        assert lookups.read_range(str(path), 0, 10) == b"new"


async def test_a_moved_rank_keeps_its_stores_in_a_file_that_its_new_host_maps(views):
    (views[0] / "map").write_text("old")
    async with (
        rank(views[1], MAPS + "held[:]") as staying,
        rank(views[0], MAPS + "held[:] = b'new'", "print(held[:])") as moving,
    ):
        await staying.rank.freeze()
        await staying.rank.release_mapped_pages()
        await move(moving, views[1])
        assert await moving.finish() == "b'new'"
