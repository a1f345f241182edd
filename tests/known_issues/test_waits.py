"""See journal/bugs/some-waits-begin-again.md."""

import sys
import time

import pytest

from ebbtide.base import linux
from ebbtide.snapshot import head
from tests.conftest import eventually
from tests.known_issues.shown import Shown, expect
from tests.snapshot.rig import Run


@pytest.mark.xfail(strict=True, raises=Shown, reason="the tracer does not know when the read began")
async def test_a_save_does_not_restart_a_timeout_that_was_set_through_another_descriptor():
    code = """
import os, socket, struct
ours, theirs = socket.socketpair()
duplicate = os.dup(ours.fileno())
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("2q", 1000, 0))
print("ready", flush=True)
os.read(duplicate, 1)
"""
    async with Run(sys.executable, "-c", code) as run:
        await run.until_printed()
        eventually(lambda: linux.is_asleep(run.rank.pid))
        waiting_at_ns, (image, *_) = time.monotonic_ns(), await run.save()
        began_ns = head.decode(image.head).main_process.threads[0].unfinished.began_ns
        expect(began_ns < waiting_at_ns, "its time counts from the save")
