"""Keeps from a hook's sight the files elsewhere that it has removed, while a rebuild on any worker has them back."""

import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from functools import cache, partial
from typing import Any

from ebbtide.job.ranks import remade, removals

on_found: Callable[[Any], None] | None = None  # is told of each path that is looked for and is there


class _Entries(AbstractContextManager["_Entries"], Iterator[Any]):
    """As `os.scandir` returns them."""

    def __init__(self, entries: list[Any]) -> None:
        self._entries = iter(entries)

    def __next__(self) -> Any:
        return next(self._entries)

    def __exit__(self, *_: object) -> None:
        pass

    def close(self) -> None:
        pass


def _status(real: Callable[..., Any], path: Any, **options: Any) -> Any:
    status = real(path, **options)
    if remade.gone_names:
        removals.refuse_hidden(path, options.get("dir_fd"))
    if on_found:
        on_found(path)
    return status


def _access(real: Callable[..., Any], path: Any, mode: int, **options: Any) -> Any:
    is_found = real(path, mode, **options) and not removals.is_hidden(path, options.get("dir_fd"))
    if is_found and on_found:
        on_found(path)
    return is_found


def _shown(folder: Any, entries: Any) -> list[Any]:
    start = f"/proc/self/fd/{folder}" if isinstance(folder, int) else os.fsdecode(folder or ".")
    return [one for one in entries if not removals.is_hidden(f"{start}/{os.fsdecode(getattr(one, 'name', one))}")]


def _list(real: Callable[..., Any], path: Any = None) -> Any:
    return _shown(path, real(path)) if remade.gone_names else real(path)


def _scan(real: Callable[..., Any], path: Any = None) -> Any:
    return _Entries(_shown(path, real(path))) if remade.gone_names else real(path)


@cache
def watch() -> None:
    """Called before the job's code in a process whose blocks may move."""
    calls: dict[str, Any] = {"stat": _status, "lstat": _status, "access": _access, "listdir": _list, "scandir": _scan}
    for name, call in calls.items():
        removals.replace(os, name, partial(call, getattr(os, name)))
