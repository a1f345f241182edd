"""A write whose place the tracer cannot know must not pass unnoted."""

import signal
import sys

from ebbtide.snapshot import procfs
from ebbtide.snapshot.file_events import Write
from tests.conftest import eventually
from tests.snapshot.rig import Run
from tests.snapshot.test_file_events import Recorder

CODE = """
import os, signal, time
f = os.dup2(os.open("f", os.O_WRONLY | os.O_CREAT), 9)
os.pwrite(f, bytes(10), 0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if os.fork():
    os.write(f, b"x")
else:
    while not signal.sigpending(): time.sleep(0.01)
    os.lseek(f, 5, 0)
"""


async def ending_of_a_race():
    class Slow(Recorder):
        def before(self, event):
            super().before(event)
            if isinstance(event, Write) and event.end == 1:
                run.rank.signal(signal.SIGUSR1)
                eventually(lambda: procfs.position_and_flags(run.rank.pid, 9)[0])

    async with Run(sys.executable, "-c", CODE, watcher=Slow()) as run:
        return await run.rank.ended


async def test_a_write_that_races_with_a_seek_of_its_descriptor_stops_the_rank_by_name():
    assert "job/f has raced with a seek" in str((await ending_of_a_race()).error)
