"""Bounds the memory of the requests that carry stored data, so that no client, however slow, shuts out the others."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Literal
from weakref import WeakKeyDictionary

from aiohttp import web

from ebbtide.control.core.requests.refusals import BusyError
from ebbtide.transport.sockets import moved_bytes

SMALL_BYTES = 256 << 10
SILENCE_S = 15.0  # a client whose line carries nothing for this long is dropped
_LOOKS = 10  # at the line, within that time

# What a request holds: a chunk of an object, a piece of a decoded value, or at most `SMALL_BYTES`.
Kind = Literal["chunk", "piece", "small"]
AT_ONCE: dict[Kind, int] = {"chunk": 8, "piece": 8, "small": 64}  # for all clients together

_slots: WeakKeyDictionary[asyncio.AbstractEventLoop, dict[Kind, asyncio.Semaphore]] = WeakKeyDictionary()


def slot(kind: Kind) -> asyncio.Semaphore:
    """Hold it for as long as the data is in memory."""
    return _slots.setdefault(asyncio.get_running_loop(), {}).setdefault(kind, asyncio.Semaphore(AT_ONCE[kind]))


@asynccontextmanager
async def while_moving(request: web.Request) -> AsyncIterator[None]:
    """Surrounds reading from the client or writing to it. That may take any time, so long as bytes keep moving."""
    loop, transport = asyncio.get_running_loop(), request.transport
    moved = quiet_looks = 0
    timer: asyncio.TimerHandle

    def look() -> None:
        nonlocal timer, moved, quiet_looks
        before = moved
        with suppress(OSError):  # it has been closed
            if transport and (connection := transport.get_extra_info("socket")):
                moved = moved_bytes(connection)
        quiet_looks = quiet_looks + 1 if moved == before else 0
        if quiet_looks < _LOOKS:
            timer = loop.call_later(SILENCE_S / _LOOKS, look)
        else:
            deadline.reschedule(loop.time())

    timer = loop.call_later(SILENCE_S / _LOOKS, look)
    try:
        async with asyncio.timeout(None) as deadline:
            yield
    except TimeoutError:
        if transport:
            transport.abort()
        raise BusyError(f"the connection has carried nothing for {SILENCE_S:g} s") from None
    finally:
        timer.cancel()
