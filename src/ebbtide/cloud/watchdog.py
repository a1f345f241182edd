"""Powers off a machine whose agent hangs, and so cannot see its own lease run out.

At each heartbeat the agent notes in a file what is left of the lease. Whatever started the agent counts that down.
"""

import asyncio
import struct
import time
from contextlib import suppress
from pathlib import Path

from ebbtide.protocol.agent_settings import LEASE_FILE, LEASE_FORMAT
from ebbtide.protocol.control import ABANDONED_S

POLL_S = 1.0
GRACE_S = 12.0  # in which an agent that is only slow ends the machine itself, or renews the lease


class Watchdog:
    """Counts down the lease from the agent's last note. It has no I/O and no clock."""

    def __init__(self) -> None:
        self._note: tuple[int, float] | None = None
        self._left_s = ABANDONED_S  # for the agent to start

    def has_expired(self, note: tuple[int, float] | None, elapsed_s: float) -> bool:
        """`note` is the number of the agent's heartbeat, and the seconds that were then left."""
        if note and note != self._note:
            self._note, self._left_s = note, note[1]
        else:  # if the watchdog too stood still, the agent must have its turn first
            self._left_s -= min(elapsed_s, 2 * POLL_S)
        return self._left_s < -GRACE_S


async def until_lease_expires(directory: Path) -> None:
    watchdog, looked_at = Watchdog(), time.monotonic()
    while True:
        await asyncio.sleep(POLL_S)
        note, before, looked_at = None, looked_at, time.monotonic()
        with suppress(OSError, struct.error):
            note = struct.unpack(LEASE_FORMAT, (directory / LEASE_FILE).read_bytes())
        if watchdog.has_expired(note, looked_at - before):
            return
