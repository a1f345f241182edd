"""Notices the records that `logging` drops when the disk refuses them. It raises no error that the job could see."""

import logging
import os
import sys
from contextlib import suppress
from functools import wraps
from typing import Any

from ebbtide.job.ranks import writers

# The streams that kept a refused record in their buffers, each with its path, the record's end and the error's number.
_buffered: dict[Any, tuple[str, int, int]] = {}


def watch(folder: str) -> None:
    """Begins to watch the logs in this folder, for good."""
    report = logging.Handler.handleError

    @wraps(report)
    def handle_error(handler: "logging.StreamHandler[Any]", record: logging.LogRecord) -> None:
        number = getattr(sys.exception(), "errno", None)
        if number in writers.DISK_ERRORS and (path := _path_of(handler)).startswith(f"{folder}/") and _counts():
            _note_refusal(handler.stream, path, number)
        report(handler, record)

    setattr(logging.StreamHandler, "handleError", handle_error)  # noqa: B010


def _counts() -> bool:
    """A job that has told `logging` to ignore its errors is not stopped for them, but another machine may have room."""
    return logging.raiseExceptions or writers.have_others_filled_disk()


def _path_of(handler: Any) -> str:
    with suppress(AttributeError, OSError, ValueError):  # it could not open its file, or has none
        return os.readlink(f"/proc/self/fd/{handler.stream.fileno()}")
    return getattr(handler, "baseFilename", "")


def _note_refusal(stream: Any, path: str, number: int) -> None:
    with suppress(AttributeError, OSError, ValueError):  # it has no plain buffer
        end = stream.buffer.tell()
        if end > stream.buffer.raw.tell() and _buffered.get(stream, ())[:2] != (path, end):
            _buffered[stream] = path, end, number
            return
    writers.note_failure(number)


def settle() -> None:
    """Call it after a flush. A record that is still not in its file counts as dropped."""
    while _buffered:
        stream, (path, end, number) = _buffered.popitem()
        with suppress(OSError, ValueError):  # the job has removed the file, or detached the stream
            if os.path.getsize(path) < end if stream.closed else stream.buffer.tell() > stream.buffer.raw.tell():
                writers.note_failure(number)
