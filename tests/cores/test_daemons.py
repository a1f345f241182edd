"""A process that has left its parent still belongs to its rank."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

from ebbtide.base import linux
from tests.cores.test_shared_machine import RELAXED, machine  # noqa: F401


def busy_daemon():
    for pid in linux.with_descendants(os.getpid()):
        with suppress(OSError):  # it has just ended
            if Path(f"/proc/{pid}/cmdline").read_bytes().endswith(b"\0busy-daemon\0"):
                return pid
    return None


def is_running(pid):
    return "(running)" in Path(f"/proc/{pid}/status").read_text()


async def test_a_daemon_stands_still_while_its_worker_has_no_core(machine):  # noqa: F811
    job = machine.submit("job", 1, 0.1, {"helper": "daemon", "blocks": 1, "block_s": 0.05}, RELAXED)
    await machine.advance(job, 1)
    await machine.advance(machine.submit("urgent", 2, 1.9, {"helper": "spend", "block_s": 0.1}), 1)
    await machine.until(busy_daemon)
    daemon = busy_daemon()
    assert sum([await asyncio.sleep(0.02, is_running(daemon)) for _ in range(100)]) < 60
    await machine.until(lambda: is_running(daemon))
