"""The start and the end of a `python -m ebbtide.<part> SETTINGS.json` process."""

import asyncio
import contextlib
import logging
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import uvloop

from ebbtide.base.linux import raise_file_limit

_CLOSED_SOCKET = "the handler is closed"  # in the `RuntimeError` that uvloop raises

S = TypeVar("S")


class ServiceError(Exception):
    """The service cannot go on, for a reason that its operator can mend. Shown without a traceback."""


def log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop reports a TLS connection that was closed under it, as after a pause, as if it were a bug of ours."""
    transport = context.get("transport")
    if transport is not None and transport.is_closing() and _CLOSED_SOCKET in str(context.get("exception")):
        logging.info("a connection was closed while it still had data to send")
    else:
        loop.default_exception_handler(context)


def _is_worth_logging(record: logging.LogRecord) -> bool:
    """uvloop closes a half-accepted connection without telling aiohttp, whose reply then fails. The client retries."""
    return not (record.msg == "Unhandled exception" and record.exc_info and _CLOSED_SOCKET in str(record.exc_info[1]))


def run_service(kind: type[S], serve: Callable[[S], Coroutine[None, None, None]]) -> None:
    """Runs `serve` on the settings file that the command line names. SIGTERM or SIGINT cancels it, once."""
    if len(sys.argv) != 2:
        sys.exit("expected one argument: SETTINGS.json")
    try:
        settings = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=kind)
    except (OSError, msgspec.DecodeError) as error:
        sys.exit(f"{sys.argv[1]}: {error}")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("aiohttp.server").addFilter(_is_worth_logging)
    raise_file_limit()

    async def until_signalled() -> None:
        asyncio.get_running_loop().set_exception_handler(log_loop_error)
        task = asyncio.create_task(serve(settings))
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, lambda: task.cancelling() or task.cancel())
        with contextlib.suppress(asyncio.CancelledError):
            await task

    try:
        uvloop.run(until_signalled())
    except (ServiceError, OSError) as error:
        sys.exit(str(error))
