"""The start and the end of a `python -m ebbtide.<part> SETTINGS.json` process."""

import asyncio
import contextlib
import logging
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import TypeVar

import msgspec
import uvloop

from ebbtide.net.sockets import raise_file_limit

S = TypeVar("S")


class ServiceError(Exception):
    """The service cannot go on, for a reason that its operator can mend. Shown without a traceback."""


def run_service(kind: type[S], serve: Callable[[S], Coroutine[None, None, None]]) -> None:
    """Runs `serve` on the settings file that the command line names. SIGTERM or SIGINT cancels it, once."""
    if len(sys.argv) != 2:
        sys.exit("expected one argument: SETTINGS.json")
    try:
        settings = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=kind)
    except (OSError, msgspec.DecodeError) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    raise_file_limit()

    async def until_signalled() -> None:
        task = asyncio.create_task(serve(settings))
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, lambda: task.cancelling() or task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        uvloop.run(until_signalled())
    except (ServiceError, OSError) as error:
        sys.exit(str(error))
