"""A write whose place the tracer cannot know must not pass unnoted."""

import signal
import sys

import pytest

from ebbtide.snapshot import procfs
from ebbtide.snapshot.file_events import Write
from tests.conftest import eventually
from tests.snapshot.rig import Run
from tests.snapshot.test_file_events import Recorder

CODE = """
import os, signal, time
f = os.dup2(os.open("f", os.O_WRONLY | os.O_CREAT), 9)
os.pwrite(f, bytes(10), 0)
source, (out, into) = os.open("f", os.O_RDONLY), os.pipe()
os.write(into, b"x")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if os.fork():
    CALL
else:
    while not signal.sigpending(): time.sleep(0.01)
    os.lseek(f, 5, 0), signal.pause()
"""


CALLS = [
    'os.write(f, b"x")',
    'os.pwritev(f, [b"x"], -1, os.RWF_DSYNC)',
    "os.splice(out, f, 1)",
    "os.copy_file_range(source, f, 1)",
]


async def ending_of_a_race(call=CALLS[0]):
    class Slow(Recorder):
        def before(self, event):
            super().before(event)
            if isinstance(event, Write) and event.end == 1:
                run.rank.signal(signal.SIGUSR1)
                eventually(lambda: procfs.position_and_flags(run.rank.pid, 9)[0])

    async with Run(sys.executable, "-c", CODE.replace("CALL", call), watcher=Slow()) as run:
        return await run.rank.ended


@pytest.mark.parametrize("call", CALLS)
async def test_a_write_that_races_with_a_seek_of_its_descriptor_stops_the_rank_by_name(call):
    assert "job/f has raced with a seek" in str((await ending_of_a_race(call)).error)


async def test_a_race_is_noticed_though_the_seekers_own_write_is_served_before_the_first_has_returned():
    code = CODE.replace("os.lseek(f, 5, 0), signal.pause()", 'os.lseek(f, 5, 0), os.write(f, b"y"), signal.pause()')

    class Slow(Recorder):
        def before(self, event):
            super().before(event)
            if isinstance(event, Write) and event.end == 1:
                run.rank.signal(signal.SIGUSR1)
                (seeker,) = set(run.rank.pids()) - {run.rank.pid}
                eventually(lambda: procfs.read(f"/proc/{seeker}/syscall").startswith("1 0x9 "))

    async with Run(sys.executable, "-c", code.replace("CALL", CALLS[0]), watcher=Slow()) as run:
        assert "job/f has raced with a seek" in str((await run.rank.ended).error)
