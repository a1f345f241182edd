"""Files that have lost their names, the locks of mappings, and the process ids of different ranks."""

import os
import sys

import pytest

from ebbtide.snapshot import limits
from ebbtide.snapshot.errors import Unfit, Unsavable
from ebbtide.snapshot.fitness import check_fit
from tests.snapshot.hosts import Host
from tests.snapshot.rig import Run
from tests.snapshot.test_starting import UNTIL_THE_GATE_OPENS

PRELUDE = """
import ctypes, fcntl, mmap, os, time
libc, file = ctypes.CDLL(None), open("f", "w+b", 0)
libc.mmap.restype = ctypes.POINTER(ctypes.c_char)
file.write(b"a")
"""
MAP_AND_CLOSE = "page = libc.mmap(None, 1, 3, mmap.MAP_PRIVATE, file.fileno(), None); page[0] = b'b'; file.close()\n"


async def across_a_move(before, after, meanwhile=lambda folder: None):
    async with Run(sys.executable, "-Ic", PRELUDE + before + UNTIL_THE_GATE_OPENS + after) as run:
        await run.until_printed()
        meanwhile(run.setup.job_folder)
        await run.move()
        return await run.finish()


def relink(folder):
    os.link(f"{folder}/f", f"{folder}/g")
    os.unlink(f"{folder}/f")


async def test_an_open_file_keeps_the_name_that_another_rank_gave_it():
    assert await across_a_move("", "file.write(b'b'), print(open('g').read())", relink) == "ab"


async def test_a_written_file_elsewhere_whose_only_name_is_unknown_is_refused(tmp_path):
    (tmp_path / "first").touch()
    os.link(tmp_path / "first", tmp_path / "second")
    with pytest.raises(Unsavable, match=r"first.*has another name"):
        await across_a_move(f"kept = open('{tmp_path}/first', 'a'); os.unlink(kept.name)", "")


async def test_a_mapped_and_closed_file_keeps_the_name_that_another_rank_gave_it():
    before = "page = libc.mmap(None, 1, 3, mmap.MAP_SHARED, file.fileno(), None); file.close()"
    assert await across_a_move(before, "page[0] = b'b'; print(open('g').read())", relink) == "b"


@pytest.mark.parametrize("use", ["pass", "libc.mmap(None, 1, 1, mmap.MAP_SHARED, kept.fileno(), None); kept.close()"])
async def test_a_file_elsewhere_that_is_read_is_refused_once_the_rank_removes_one_of_its_names(tmp_path, use):
    (tmp_path / "first").write_text("a")
    os.link(tmp_path / "first", tmp_path / "second")
    with pytest.raises(Unsavable, match=r"first.*has another name"):
        await across_a_move(f"kept = open('{tmp_path}/first'); {use}; os.unlink(kept.name)", "")


async def test_a_writable_map_is_not_taken_for_the_read_only_one_that_had_its_address():
    script = f"""{PRELUDE}
page = libc.mmap(None, 1, 1, mmap.MAP_SHARED, os.open("f", os.O_RDONLY), None)
print("reading", flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
libc.mmap(page, 1, 3, mmap.MAP_SHARED | 0x10, file.fileno(), None), file.close()  # MAP_FIXED
{UNTIL_THE_GATE_OPENS}page[0] = b"b"; print(open("f").read())"""
    async with Run(sys.executable, "-Ic", script) as run:
        await run.until_printed(b"reading\n")
        await run.checkpoint()
        os.mkdir(f"{run.setup.job_folder}/go")
        await run.until_printed()
        await run.move()
        assert await run.finish() == "reading\nb"


async def test_a_discarded_page_of_a_deleted_file_is_read_again():
    after = "print(page[0].decode()), libc.madvise(page, 1, mmap.MADV_DONTNEED), print(page[0].decode())"
    assert await across_a_move(MAP_AND_CLOSE + "os.unlink('f')", after) == "b\na"


@pytest.mark.parametrize(("mapped", "answer"), [("file", "-1"), ("(other := open('f', 'r+'))", "0")])
@pytest.mark.parametrize("is_locked_first", [True, False])
async def test_a_mapping_keeps_the_lock_of_its_own_open_file_and_no_other(mapped, answer, is_locked_first):
    lock = "fcntl.flock(file, fcntl.LOCK_EX); "
    before = lock * is_locked_first + f"libc.mmap(None, 1, 3, mmap.MAP_PRIVATE, {mapped}.fileno(), None)"
    after = lock * (not is_locked_first) + "file.close(), print(libc.flock(os.open('f', 0), 6))"
    assert await across_a_move(before, after) == answer


async def ids_of_children(count, pid_max=None):
    """Of two ranks whose ids are as close as any, and which have been moved."""
    found, script = [], 'echo ready; until [ -e "$GATE" ]; do :; done; for i in $(seq $0); do sh -c "echo \\$\\$"; done'
    if pid_max:
        limits.pid_max = lambda: pid_max
    for number in 0, 1:
        async with Run("/bin/sh", "-c", script, count, number=number) as run:
            await run.until_printed()
            await run.move()
            found.append(set((await run.finish()).split()))
    return found


def test_the_children_of_two_ranks_have_different_ids(host):
    count = min(100, limits.pid_max() // 2048 - 6)
    assert len(set.union(*host.run(ids_of_children, count))) == 2 * count


def test_ranks_that_outrun_their_shares_of_ids_still_have_different_ones(host):
    first, second = host.run(ids_of_children, 60, 32768)
    assert len(first) > 8 and len(second) > 8 and not first & second


async def refusal_by_a_host_with_few_ids():
    async with Run(sys.executable, "-Ic", PRELUDE + UNTIL_THE_GATE_OPENS) as run:
        await run.until_printed()
        image, _, _ = await run.checkpoint()
        check_fit(image.head)
        with pytest.MonkeyPatch.context() as patch, pytest.raises(Unfit) as refusal:
            patch.setattr(limits, "pid_max", lambda: 1000)
            check_fit(image.head)
        return str(refusal.value)


def test_a_host_with_too_few_ids_refuses_by_name():
    assert "kernel.pid_max" in Host(True, {}).run(refusal_by_a_host_with_few_ids)
