"""Cursors, pipes and queues from the build. The next build's start again, and cannot be wound forward."""

import gc
import io
import itertools
import multiprocessing.connection
import multiprocessing.queues
import select
import socket
import sqlite3
import subprocess
import weakref
from collections import OrderedDict
from collections.abc import Iterable, Iterator
from typing import Any

from ebbtide.job.ranks import objects
from ebbtide.job.ranks.context import memory_at
from ebbtide.job.ranks.losses import Lost

_REVIVING = frozenset({"execute", "executemany", "executescript", "close", "connection"})


def has_rows(cursor: sqlite3.Cursor) -> bool:
    """A cursor gives up its statement with the last row."""
    return any(type(one).__name__ == "Statement" for one in gc.get_referents(cursor))


def _is_pipe(obj: Any) -> bool:
    return issubclass(type(obj), io.IOBase) and not obj.closed and not obj.seekable()


def _has_input(source: Any) -> bool:
    poller = select.poll()
    poller.register(source, select.POLLIN)
    return bool(poller.poll(0))


def would_start_again(handle: Any, others: Iterable[Any]) -> bool:
    """Whether the next build's may deliver other data. A pipe that only answers requests, and is idle, will not."""
    cls = type(handle)
    if issubclass(cls, subprocess.Popen) and type(handle.stdout) is Lost:
        return True
    if issubclass(cls, subprocess.Popen):
        return any(would_start_again(one, [handle.stdin]) for one in (handle.stdout,) if one is not None)
    if _is_pipe(handle):
        asks = (_is_pipe(one) and one.writable() for one in others)
        return bool(handle.readable()) and (not any(asks) or _has_input(handle))
    if issubclass(cls, multiprocessing.queues.Queue | multiprocessing.queues.SimpleQueue):
        return would_start_again(handle._reader, ())
    if issubclass(cls, multiprocessing.connection.Connection):
        return not handle.closed and handle.readable and _has_input(handle)
    if issubclass(cls, socket.socket):
        return bool(handle.fileno() >= 0 and _has_input(handle))
    is_followed = issubclass(cls, (io.IOBase, sqlite3.Cursor, Lost, *weakref.ProxyTypes)) or objects.wraps_others(
        handle
    )
    return hasattr(cls, "__next__") and not is_followed


class InterruptedCursor:
    """Stands for a cursor whose pending rows are lost. It works again once it executes a new statement."""

    def __init__(self, cursor: sqlite3.Cursor, lost: Lost) -> None:
        vars(self).update(cursor=cursor, current=lost)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("execute"):
            return self._reviving(name)
        return getattr(self.cursor if name in _REVIVING else self.current, name)

    def _reviving(self, method: str) -> Any:
        def execute(*args: Any) -> Any:
            vars(self)["current"] = self.cursor
            getattr(self.cursor, method)(*args)
            return self

        return execute

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self.cursor, name, value)

    def __iter__(self) -> "InterruptedCursor":
        return self

    def __next__(self) -> Any:
        return next(self.current)


class DictWalk:
    """Stands for an iterator over a dict, which `pickle` would turn into one over a list of what is left."""

    _VIEWS = {f"dict_{kind}iterator": f"{kind}s" for kind in ("key", "value", "item")}  # noqa: RUF012

    def __init__(self, walked: dict[Any, Any], view: str, done: int, is_reversed: bool = False) -> None:
        self._walked, self._view, self._done, self._is_reversed = walked, view, done, is_reversed
        self._rest: Iterator[Any] | None = None  # made at first use, since the dict may be restored after this

    @classmethod
    def of(cls, obj: Any) -> "DictWalk | None":
        name = type(obj).__name__
        view, is_reversed = cls._VIEWS.get(name.replace("reverse", "")), "reverse" in name
        if name == "odict_iterator":  # its first field has the flags of CPython's `odictobject.c`
            flags = memory_at(id(obj) + object.__basicsize__, 4).cast("i")[0]
            view, is_reversed = {2: "keys", 4: "values", 6: "items"}[flags & 6], bool(flags & 1)
        for walked in (one for one in gc.get_referents(obj) if isinstance(one, dict)) if view else ():
            return cls(walked, str(view), dict.__len__(walked) - len(obj.__reduce__()[1][0]), is_reversed)
        return None

    def __iter__(self) -> "DictWalk":
        return self

    def __next__(self) -> Any:
        if not self._rest:
            view = getattr(OrderedDict if isinstance(self._walked, OrderedDict) else dict, self._view)(self._walked)
            self._rest = itertools.islice(reversed(view) if self._is_reversed else view, self._done, None)
        self._done += 1
        return next(self._rest)

    def __reduce__(self) -> tuple[Any, ...]:
        return DictWalk, (self._walked, self._view, self._done, self._is_reversed)
