"""What hooks have set on the build's files, connections and log handlers, which the next build's would lack."""

import gc
import io
import logging
import sqlite3
import sys
import tempfile
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from ebbtide.job.ranks import objects, sqlite_settings, writers
from ebbtide.job.ranks.temporary import is_temporary

_NEWLINES = ("", "\n", "\r", "\r\n")
_ATTRIBUTES: dict[type, tuple[str, ...]] = {
    sqlite3.Cursor: ("row_factory", "arraysize"),
    logging.Handler: ("level", "formatter", "terminator", "maxBytes", "backupCount", "namer", "rotator", "capacity"),
}
_OF_NETCDF = {
    "mask": "set_auto_mask",
    "scale": "set_auto_scale",
    "always_mask": "set_always_mask",
    "chartostring": "set_auto_chartostring",
}
_NAMES = ("name", "baseFilename")  # always saved, since a build may draw them


def of_text(stream: io.TextIOWrapper) -> dict[str, Any]:
    """The arguments of `reconfigure`."""
    names = ("encoding", "errors", "line_buffering", "write_through")
    return {name: getattr(stream, name) for name in names} | {"newline": _newline(stream)}


def _newline(stream: io.TextIOWrapper) -> str | None:
    """No attribute gives it, but it is among the stream's parts, unless it is None."""
    parts = gc.get_referents(stream)
    for decoder in (part for part in parts if type(part) is io.IncrementalNewlineDecoder):
        state = decoder.getstate()
        try:
            decoder.reset()
            return "" if "\r" in decoder.decode("\r\n".encode(stream.encoding)) else None
        finally:
            decoder.setstate(state)
    if "\n" in parts or "" in parts:
        stream.flush()
    return next((part for part in gc.get_referents(stream) if type(part) is str and part in _NEWLINES), None)


def _read(handle: Any) -> dict[str, Any]:
    cls = type(handle)
    names = [name for kind, its in _ATTRIBUTES.items() if issubclass(cls, kind) for name in its]
    found = {name: getattr(handle, name) for name in names if hasattr(handle, name)}
    if cls is io.TextIOWrapper:
        return of_text(handle) if not handle.closed and handle.seekable() and handle.fileno() > 2 else {}
    if issubclass(cls, sqlite3.Connection):
        with writers.own_work():
            return sqlite_settings.read(handle)
    if issubclass(cls, logging.Handler):
        found["filters"] = handle.filters[:]
        return found | {name: getattr(handle, name) for name in _NAMES[1:] if hasattr(handle, name)}
    if cls in (tempfile._TemporaryFileWrapper, tempfile.TemporaryDirectory):
        return {} if is_temporary(str(handle.name)) else {"name": handle.name}
    if "h5py" in sys.modules and issubclass(cls, sys.modules["h5py"].File):
        return {"swmr_mode": handle.swmr_mode} if handle else {}
    if "netCDF4" in sys.modules and issubclass(cls, sys.modules["netCDF4"].Variable):
        return {name: getattr(handle, name) for name in _OF_NETCDF}
    return found


def _write(handle: Any, settings: dict[str, Any]) -> None:
    if isinstance(handle, io.TextIOWrapper):
        handle.reconfigure(**{"errors": handle.errors} | settings if "encoding" in settings else settings)
    elif isinstance(handle, sqlite3.Connection):
        with writers.own_work():
            sqlite_settings.write(handle, settings)
    else:
        for name, value in settings.items():
            getattr(handle, _OF_NETCDF[name])(value) if name in _OF_NETCDF else setattr(handle, name, value)
        if isinstance(handle, tempfile._TemporaryFileWrapper):
            vars(handle)["_closer"].name = handle.name


def _read_all(handles: Mapping[str, Any]) -> dict[str, dict[str, Any]]:
    found = {}
    for path, handle in handles.items():
        with suppress(ValueError, sqlite3.ProgrammingError):  # it is closed, is in memory, or is another thread's
            if type(handle) is not objects.Lost and (settings := _read(handle)):
                found[path] = settings
    return found


class HandleSettings:
    """Those of one block's handles just after its build. Each method takes the handles by variable."""

    def __init__(self, handles: Mapping[str, Any]) -> None:
        self._first = _read_all(handles)

    def save(self, handles: Mapping[str, Any]) -> dict[str, dict[str, Any]]:
        """Those that have changed."""
        saved = {}
        for path, settings in _read_all(handles).items():
            first = {name: value for name, value in self._first.get(path, {}).items() if name not in _NAMES}
            if changed := {name: now for name, now in settings.items() if [now] != [first.get(name, ...)]}:
                saved[path] = changed
        return saved

    @staticmethod
    def restore(saved: Mapping[str, dict[str, Any]], handles: Mapping[str, Any], inherits: bool) -> None:
        """A job that `inherits` another's variables keeps the files that its own build has named."""
        for path in sorted(saved.keys() & handles.keys()):
            _write(handles[path], {name: one for name, one in saved[path].items() if not (inherits and name in _NAMES)})
