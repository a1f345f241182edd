"""Hard links that others have made, and the process ids of different ranks."""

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


async def ids_of_children(count):
    """Of two ranks whose ids are as close as any."""
    ids = []
    for number in 0, 1024:
        async with Run("/bin/sh", "-c", f"for i in $(seq {count}); do sh -c 'echo $$'; done", number=number) as run:
            ids += (await run.finish()).split()
    return set(ids)


def test_the_children_of_two_ranks_have_different_ids():
    count = min(100, limits.pid_max() // 2048 - 3)
    assert len(Host(True, {}).run(ids_of_children, count)) == 2 * count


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
