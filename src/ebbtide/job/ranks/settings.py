"""Saves and restores the settings of Python and NumPy that a hook may change, such as streams, loggers and filters."""

import contextvars
import decimal
import io
import logging
import os
import sys
import warnings
from collections.abc import Container, Iterator
from typing import Any

import numpy as np

from ebbtide.job.ranks import log_handlers
from ebbtide.job.ranks.objects import Lost


def _loggers() -> dict[str, logging.Logger]:
    named = logging.Logger.manager.loggerDict.items()
    return {"root": logging.root} | {name: one for name, one in named if isinstance(one, logging.Logger)}


def _digits() -> str:
    return repr(decimal.getcontext())


def copy_of_context(original: contextvars.Context) -> contextvars.Context:
    """Its settings are a block's own. Those of `decimal` change in place, so a plain copy would share them."""
    (copy := original.copy()).run(lambda: decimal.setcontext(decimal.getcontext().copy()))
    return copy


class Settings:
    """A block's settings as they were just after its build. Its context and context variables must be current."""

    def __init__(self) -> None:
        self._streams = {"stdout": sys.stdout, "stderr": sys.stderr}
        self._errors, self._printing, self._digits = np.geterr(), dict(np.get_printoptions()), _digits()
        self._buffer, self._on_error = np.getbufsize(), np.geterrcall()
        self._filters = list(warnings.filters)
        self._loggers = {name: (one.level, one.propagate, one.handlers[:]) for name, one in _loggers().items()}

    def _handlers(self) -> Iterator[tuple[tuple[str, int], Any]]:
        for name, (_, _, handlers) in self._loggers.items():
            for place, handler in enumerate(handlers):
                yield (name, place), getattr(handler, "target", handler)

    def handlers(self) -> dict[str, Any]:
        """The build's, to which no variable need lead."""
        return {f"<handler {place} of {name}>": handler for (name, place), handler in self._handlers()}

    def _files(self) -> Iterator[tuple[tuple[str, int], Any]]:
        """The files behind the build's streams and log handlers, which no variable need lead to."""
        streams = {(name, -1): stream for name, stream in self._streams.items()}
        streams |= {key: getattr(handler, "stream", None) for key, handler in self._handlers()}
        for key, stream in streams.items():
            is_file = (
                type(stream) is io.TextIOWrapper and not stream.closed and type(stream.buffer) is io.BufferedWriter
            )
            if is_file and stream.fileno() > 2 and stream.seekable() and "a" not in stream.buffer.mode:
                yield key, stream

    def save(self, built: Container[int]) -> dict[str, Any]:
        """Those that have changed since the build. `built` has the ids of the objects that the build has made."""
        loggers = {}
        for name, one in _loggers().items():
            first = self._loggers.get(name, (logging.NOTSET, True, []))
            if (one.level, one.propagate, one.handlers) != first:
                added = [new for new in one.handlers if new not in first[2] and type(new) is not logging.NullHandler]
                removed = [place for place, old in enumerate(first[2]) if old not in one.handlers]
                loggers[name] = one.level, one.propagate, added, removed
        return {
            "errors": dict(np.geterr().items() - self._errors.items()),
            "printing": {name: now for name, now in np.get_printoptions().items() if now != self._printing[name]},
            "digits": None if _digits() == self._digits else decimal.getcontext(),
            "variables": [(name, value) for name, value in contextvars.copy_context().items() if id(name) in built],
            "filters": None if warnings.filters == self._filters else warnings.filters,
            "streams": {name: now for name, first in self._streams.items() if (now := vars(sys)[name]) is not first},
            "loggers": loggers,
            "positions": {key: stream.tell() for key, stream in self._files()},
            "begun": [key for key, handler in self._handlers() if log_handlers.has_begun(handler)],
            "buffer": None if np.getbufsize() == self._buffer else np.getbufsize(),
            "on_error": [] if np.geterrcall() is self._on_error else [np.geterrcall()],
            "depth": sys.getrecursionlimit(),
        }

    def restore(self, saved: dict[str, Any]) -> None:
        for key, handler in self._handlers():
            if key in saved.get("begun", ()):
                log_handlers.go_on(handler)
        for key, stream in self._files():
            stream.flush()
            if 0 <= (position := saved.get("positions", {}).get(key, -1)) <= os.fstat(stream.fileno()).st_size:
                stream.seek(position)
        np.setbufsize(saved.get("buffer") or np.getbufsize())
        np.seterr(**saved["errors"])
        for handler in saved.get("on_error", ()):
            np.seterrcall(handler)
        np.set_printoptions(**saved["printing"])
        decimal.setcontext(saved["digits"] or decimal.getcontext())
        for variable, value in saved["variables"]:
            variable.set(value)
        if saved["filters"] is not None:
            warnings.filters = [one for one in saved["filters"] if type(one[2]) is not Lost]
        vars(sys).update({name: one for name, one in saved["streams"].items() if type(one) is not Lost})
        for name, (level, propagate, added, removed) in saved["loggers"].items():
            logger = logging.getLogger(name)
            first = self._loggers[name][2] if name in self._loggers else []
            kept = [handler for place, handler in enumerate(first) if place not in removed]
            logger.handlers[:] = kept + [handler for handler in added if type(handler) is not Lost]
            logger.propagate = propagate
            logger.setLevel(level)
        sys.setrecursionlimit(max(saved["depth"], sys.getrecursionlimit()))
