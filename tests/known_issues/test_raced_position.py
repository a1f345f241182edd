"""See journal/bugs/writes-at-once-are-lost.md."""

import signal
import sys
from pathlib import Path

import pytest

from ebbtide.snapshot import procfs
from ebbtide.snapshot.file_events import Write
from tests.conftest import eventually
from tests.known_issues.shown import Shown, expect
from tests.snapshot.rig import Run
from tests.snapshot.test_file_events import Recorder

CODE = """
import os, signal, time
f = os.dup2(os.open("f", os.O_WRONLY | os.O_CREAT), 9)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
if os.fork():
    os.write(f, b"x")
else:
    while not signal.sigpending(): time.sleep(0.01)
    os.lseek(f, 5, 0)
"""


@pytest.mark.xfail(strict=True, raises=Shown, reason="the tracer does not stop at a seek")
async def test_a_write_that_races_with_a_seek_of_the_same_descriptor_is_told_with_its_range():
    class Slow(Recorder):
        def before(self, event):
            super().before(event)
            if isinstance(event, Write):
                run.rank.signal(signal.SIGUSR1)
                eventually(lambda: procfs.position_and_flags(run.rank.pid, 9)[0])

    async with Run(sys.executable, "-c", CODE, watcher=(watcher := Slow())) as run:
        await run.finish()
        size = Path(run.setup.job_folder, "f").stat().st_size
    expect(f"Write f {size - 1} {size}" in watcher.lines, f"it wrote at {size - 1}, but told {watcher.lines}")
