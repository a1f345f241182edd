"""Notices that a rebuild has emptied or removed a file outside the worker's folder, in a way that cannot be watched.

A script or a threaded library may do that, on any worker. So a block whose build has run one keeps the sizes of the
files that it adds to there. If one shrinks for no cause that the block has seen, and a move follows, that is a loss.
It also keeps those of the files that its scripts name, once they have grown, whatever has written them.
"""

import glob
import itertools
import os
import sys
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import cache
from typing import Any

from ebbtide.job.loading.user_code import callers_frame
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks import removals
from ebbtide.job.ranks.context import process

STARTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"})
_CHANGES = frozenset({"os.remove", "os.rename", "os.truncate"})
_MOST_FILES = 64  # the newest
_SLACK_NS = 2_000_000_000  # by which another worker of the same attempt may have begun earlier

not_the_jobs = ["/dev/", "/proc/"]  # and the checkpoint store's folder, which threads write while hooks run
_sizes: dict[str, int] = {}
_writers: dict[str, set[int]] = {}  # the blocks that have written each of those
_shrunk: list[str] = []
_is_explained = [False]  # a hook has started a program since the sizes were read
_patterns: dict[str, bool] = {}  # as `scripts.endangered` gives them
_first_sizes: dict[str, int] = {}  # of the files that match those
_grown: dict[str, int] = {}  # the sizes of those that have grown since


@cache
def began_ns() -> int:
    """First called before the job's code runs in this process."""
    return time.time_ns() - _SLACK_NS


@cache
def watch() -> None:
    """Begins to watch this process, for good."""
    sys.addaudithook(_on_event)


def _on_event(event: str, args: tuple[Any, ...]) -> None:
    if event == "open":
        if args[2] & (os.O_WRONLY | os.O_RDWR) and tracker.in_hook and not removals.current() and _is_jobs_thread():
            add(removals.name_of(args[0]), empties=bool(args[2] & os.O_TRUNC))
    elif event in STARTS:
        _is_explained[0] |= not removals.current()
    elif event in _CHANGES and (_sizes or _grown) and not removals.current():
        named = tuple(f"{name}/" for name in map(removals.name_of, args[:2]) if name)
        for path in [path for path in (*_sizes, *_grown) if f"{path}/".startswith(named)]:
            _sizes.pop(path, None)
            _grown.pop(path, None)


def _is_jobs_thread() -> bool:
    return threading.current_thread() is threading.main_thread() or bool(callers_frame(sys._getframe()))


def add(path: str, empties: bool = False) -> None:
    """A file that is written anew time and again has no size to keep."""
    if path and not removals.is_workers(path) and not path.startswith(tuple(not_the_jobs)):
        _writers[path] = {process.current.index, *(_writers.get(path, ()) if path in _sizes else ())}
        _sizes[path] = -1 if empties and path in _sizes else _sizes.get(path, 0)
        if len(_sizes) > _MOST_FILES:
            del _sizes[next(iter(_sizes))]


def _size(path: str) -> int:
    with suppress(OSError):
        return os.path.getsize(path)
    return 0


def _matches(pattern: str, removes: bool) -> list[str]:
    paths = (
        one for top in glob.iglob(pattern) for one in itertools.chain([top], removals.under(top) if removes else ())
    )
    names = (removals.name_of(path) for path in itertools.islice(paths, _MOST_FILES) if os.path.isfile(path))
    return [name for name in names if not removals.is_workers(name) and not name.startswith(tuple(not_the_jobs))]


def add_patterns(patterns: Mapping[str, bool]) -> None:
    """A build has ended, whose scripts name these."""
    _patterns.update(patterns)
    for pattern, removes in patterns.items():
        _first_sizes.update((path, _size(path)) for path in _matches(pattern, removes))


def search() -> None:
    """A new file that would only be emptied must first grow, since another block's build may have written it."""
    for pattern, removes in _patterns.items():
        for path in _matches(pattern, removes) if len(_grown) < _MOST_FILES else ():
            if (size := _size(path)) > _first_sizes.setdefault(path, 0 if removes or "*" not in pattern else size):
                _grown.setdefault(path, size)


def look() -> None:
    """Call it between rounds."""
    for path, before in list(_sizes.items()):
        if before >= 0:
            now = _size(path)
            if path not in _sizes:  # a thread has just removed it
                continue
            _sizes[path] = now
            if now < before and not _is_explained[0]:
                _shrunk[:] = [path]
    for path, before in list(_grown.items()):
        _grown[path] = _size(path)
        if _grown[path] < before and _sizes.get(path, 0) >= 0:
            _shrunk[:] = [path]
    _is_explained[0] = False
    for path in [*_writers]:
        if path not in _sizes:
            del _writers[path]


def sizes_for(block: int) -> dict[str, int]:
    """Not of the files that only other blocks write, since those run on and may remove them."""
    look()
    return {path: size for path, size in (_grown | _sizes).items() if block in _writers.get(path, [block])}


def forget(block: int) -> None:
    """It has left, and may remove its files from another worker."""
    for path, blocks in [*_writers.items()]:
        blocks.discard(block)
        if not blocks:
            _sizes.pop(path, None)
            _grown.pop(path, None)


def loss_at_move() -> str | None:
    return _explain(_shrunk[0]) if _shrunk else None


def loss_since(saved: Mapping[str, int]) -> str | None:
    """Of a block that has been built again. A file that somebody cleared away before that is no loss."""
    for path, size in saved.items():
        with suppress(OSError):  # this host lacks its folder
            changed_ns = os.stat(path if os.path.exists(path) else os.path.dirname(path)).st_ctime_ns
            if _size(path) < size and changed_ns > began_ns():
                return _explain(path)
    return None


def _explain(path: str) -> str:
    return f"a program or library that the job's build runs has emptied or removed {path} once more"
