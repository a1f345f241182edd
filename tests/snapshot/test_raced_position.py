"""A write lands where the watcher has been told, or else the rank stops by name."""

import sys
from pathlib import Path

import pytest

from ebbtide.snapshot import procfs
from ebbtide.snapshot.file_events import Write
from ebbtide.snapshot.setup import Ending
from tests.conftest import eventually
from tests.snapshot.rig import Run
from tests.snapshot.test_file_events import Recorder

CODE = """
import os, time
with open("source", "w") as file: file.write("xx")
source, (out, into) = os.open("source", os.O_RDONLY), os.pipe()
f = os.dup2(os.open("f", os.O_RDWR | os.O_CREAT), 9)
os.pwrite(f, b"." * 10, 0), os.write(into, b"x")
done, says_done = os.pipe()
if os.fork():
    {call}
    os.read(done, 1)
else:
    while not os.access(os.environ["GATE"], os.F_OK): time.sleep(0.01)
    {rival}
    os.write(says_done, b"."), time.sleep(1000)
"""
CALLS = [
    'os.write(f, b"x")',
    'os.pwritev(f, [b"x"], -1, os.RWF_DSYNC)',
    "os.splice(out, f, 1)",
    "os.copy_file_range(source, f, 1)",
]
SEEKS_ALL_THE_TIME = """
import os, signal
os.ftruncate(f := os.open("f", os.O_RDWR | os.O_CREAT), 4000)
if not (seeker := os.fork()):
    while True: os.lseek(f, 3000, 0), os.lseek(f, 1, 0), os.lseek(f, 0, 0)
for step in range(500): os.write(f, bytes([1 + step % 250]))
os.kill(seeker, signal.SIGKILL)
"""


async def race(call, rival, stops_at=None):
    """While the watcher hears of the write, the rival runs until it has moved the position or stopped at a call.

    Returns the rank's ending, and the offsets that were written untold.
    """
    told = set()

    def has_acted():
        (other,) = set(run.rank.pids()) - {run.rank.pid}
        is_stopped = procfs.read(f"/proc/{other}/syscall").startswith(f"{stops_at} 0x9 ")
        return is_stopped if stops_at else procfs.position_and_flags(run.rank.pid, 9)[0]

    class Slow(Recorder):
        def before(self, event):
            if isinstance(event, Write) and event.end - event.start == 1:
                told.add(event.start)
            if isinstance(event, Write) and event.end == 1:
                (run.folder / "gate").touch()
                eventually(has_acted)

    async with Run(sys.executable, "-c", CODE.format(call=call, rival=rival), watcher=Slow()) as run:
        ending, text = await run.rank.ended, Path(run.setup.job_folder, "f").read_text()
        return ending, {offset for offset, letter in enumerate(text) if letter != "."} - told


@pytest.mark.parametrize("call", CALLS)
async def test_a_seek_waits_for_a_write_through_its_descriptor(call):
    assert await race(call, "os.lseek(f, 5, 0), os.lseek(f, 1, 0)", stops_at=8) == (Ending(0), set())


@pytest.mark.parametrize("seek", ["1 << 32, os.SEEK_CUR", "0, os.SEEK_END"])
async def test_no_seek_passes_for_a_question_about_the_position(seek):
    assert await race(CALLS[0], f"os.lseek(f, {seek})", stops_at=8) == (Ending(0), set())


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("count", [5, 10], ids=["to the middle", "to the end"])
async def test_a_write_that_races_with_a_read_of_its_descriptor_stops_the_rank_by_name(call, count):
    ending, _ = await race(call, f"os.read(f, {count})")
    assert "job/f has raced with a read" in str(ending.error)


async def test_a_race_is_noticed_though_the_readers_own_write_is_served_before_the_first_has_returned():
    ending, _ = await race(CALLS[0], 'os.read(f, 5), os.write(f, b"y")', stops_at=1)
    assert "job/f has raced with a read" in str(ending.error)


async def test_each_write_lands_where_it_was_told_while_another_process_seeks_all_the_time():
    told = []

    class Watcher(Recorder):
        def before(self, event):
            if isinstance(event, Write) and event.end - event.start == 1:
                told.append(event.start)

    async with Run(sys.executable, "-c", SEEKS_ALL_THE_TIME, watcher=Watcher()) as run:
        await run.finish()
        expected = bytearray(4000)
        for step, offset in enumerate(told):
            expected[offset] = 1 + step % 250
        assert len(told) == 500 and Path(run.setup.job_folder, "f").read_bytes() == expected
