"""A timeout counts from the start of its call, wherever it was set."""

import sys
import time
from pathlib import Path

import pytest

from ebbtide.snapshot import head
from ebbtide.snapshot.setup import Mode
from tests.conftest import eventually
from tests.snapshot.rig import Run

PROGRAM = """
import os, select, socket, struct, termios, time, tty
ours, theirs = socket.socketpair()
def set_timeout(): ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("2q", 1000, 0))
{}
print("ready", flush=True)
os.read(source, 1)
"""
THROUGH = {
    "a duplicate": "source = os.dup(ours.fileno())\nset_timeout()",
    "a child": "source = ours.fileno()\nif not os.fork(): set_timeout(), ours.send(b'.'), time.sleep(1000)\n"
    "theirs.recv(1)",
}
ON_A_TERMINAL = """
_, source = os.openpty()
tty.setraw(source)
(settings := termios.tcgetattr(source))[6][termios.VMIN], settings[6][termios.VTIME] = 0, 255
termios.tcsetattr(source, termios.TCSANOW, settings)
"""


async def once_it_reads(run):
    await run.until_printed()
    pid = run.rank.pid
    eventually(
        lambda: Path(f"/proc/{pid}/syscall").read_text()[:2] == "0 " and ") S " in Path(f"/proc/{pid}/stat").read_text()
    )
    return time.monotonic_ns()


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
@pytest.mark.parametrize("way", THROUGH)
async def test_a_save_does_not_restart_a_timeout_that_was_set_through_another_descriptor(way, mode):
    async with Run(sys.executable, "-c", PROGRAM.format(THROUGH[way]), mode=mode) as run:
        waiting_at_ns, (image, *_) = await once_it_reads(run), await run.save()
        assert head.decode(image.head).main_process.threads[0].unfinished.began_ns < waiting_at_ns


def interrupted_call(run):
    return run.rank._tree.tasks[run.rank.pid].unfinished


async def test_a_freeze_does_not_restart_a_terminals_timeout():
    async with Run(sys.executable, "-c", PROGRAM.format(ON_A_TERMINAL)) as run:
        waiting_at_ns = await once_it_reads(run)
        await run.rank.freeze()
        assert interrupted_call(run).began_ns < waiting_at_ns


@pytest.mark.parametrize("call", ["select.epoll().poll(0.1)", "select.poll().poll(100)"])
async def test_a_freeze_does_not_restart_a_short_wait(call):
    async with Run(sys.executable, "-c", PROGRAM.format(f"print('ready', flush=True)\nwhile True: {call}")) as run:
        await run.until_printed()
        while True:
            await run.rank.freeze()
            if (wait := interrupted_call(run)) and wait.deadline_ns:
                break
            run.rank.thaw()
        assert wait.began_ns == run.rank._tree.tasks[run.rank.pid].entered[1]
