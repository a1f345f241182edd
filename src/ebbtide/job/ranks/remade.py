"""Removes again the files outside the worker's folder that a hook has removed, and that a rebuild has brought back.

A build must find what it makes, and cannot know what its block has done since. So it *marks* what it had to make, in
the last digits of the file's time, where any write clears the mark. The block's owner, which may be on another host,
removes a marked file if it has seen that file go. While the rebuild still needs the file, its time of access has the
mark, and the owner only hides it from its hooks.
"""

import fcntl
import os
import posix
import re
import stat
import threading
import time
import weakref
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from typing import Any

from ebbtide.job.ranks import unflushed

_MARK_NS, _STEP_NS = 271_828, 1_000_000
_AHEAD_NS = 86_400 * 10**9  # a time of access that lies in the future outlasts reads and writes
_MARKING_S = 0.25  # for which a block waits for a file that has just been made to get its mark
_POLL_S = 0.002
_TURN_S = 2.0  # for which a worker waits for its turn
_flock = fcntl.flock  # before it is guarded
_in_turn = threading.local()
gone_names: set[str] = set()  # the last parts of the paths that have ever been gone
_running: "weakref.WeakSet[BuiltElsewhere]" = weakref.WeakSet()


def status_of(path: str) -> os.stat_result | None:
    with suppress(OSError, ValueError):
        return posix.lstat(path)
    return None


def is_marked(status: os.stat_result) -> bool:
    return status.st_mtime_ns % _STEP_NS == _MARK_NS


def is_needed(status: os.stat_result) -> bool:
    """By a rebuild that has made it."""
    return status.st_atime_ns % _STEP_NS == _MARK_NS and status.st_atime_ns > status.st_ctime_ns


def is_remade(status: os.stat_result | None) -> bool:
    return status is not None and (is_marked(status) or is_needed(status))


@contextmanager
def turn(path: str, kind: int = fcntl.LOCK_EX) -> Iterator[None]:
    """Keeps the host's other workers from making, marking or removing it meanwhile, unless one of them is stuck."""
    with ExitStack() as stack:
        if not vars(_in_turn):
            _in_turn.path, deadline = path, time.monotonic() + _TURN_S
            stack.callback(vars(_in_turn).clear)
            with suppress(OSError, ValueError):  # the folder is absent, or cannot be read or locked
                stack.callback(posix.close, folder := posix.open(os.path.dirname(path), os.O_DIRECTORY))
                while not _has_locked(folder, kind) and time.monotonic() < deadline:
                    time.sleep(_POLL_S)
        yield


def _has_locked(folder: int, kind: int) -> bool:
    with suppress(BlockingIOError):
        _flock(folder, kind | fcntl.LOCK_NB)
        return True
    return False


def _with_mark(time_ns: int) -> int:
    return time_ns + (_MARK_NS - time_ns) % _STEP_NS


def _set_times(path: str, needed: bool, marked: bool) -> None:
    with suppress(OSError, ValueError):  # it has gone, or is another user's
        status = posix.lstat(path)
        accessed_ns = _with_mark(time.time_ns() + _AHEAD_NS) if needed else status.st_ctime_ns
        modified_ns = _with_mark(status.st_mtime_ns) if marked else status.st_mtime_ns + is_marked(status)
        posix.utime(path, ns=(accessed_ns, modified_ns), follow_symlinks=False)


def mark_needed(path: str) -> None:
    _set_times(path, needed=True, marked=False)


def mark(paths: Iterable[str], if_needed: Container[str] = ()) -> None:
    """A hook has taken over one of `if_needed` that has lost its first mark."""
    for path in paths:
        if status_of(path):
            with turn(path):
                if (status := status_of(path)) and (path not in if_needed or is_needed(status)):
                    _set_times(path, needed=False, marked=True)


def take(path: str, for_good: bool = False) -> bool:
    """Keeps it from being removed. Returns whether a rebuild had made it."""
    if is_remade(status_of(path)):
        with turn(path):
            if is_remade(status_of(path)):
                _set_times(path, needed=not for_good, marked=False)
                return True
    return False


def _size(status: os.stat_result) -> int | None:
    return None if stat.S_ISDIR(status.st_mode) else status.st_size


def _remove(path: str) -> None:
    with turn(path), suppress(OSError):  # another block was first, or the folder has come to hold something
        if is_remade(status := posix.lstat(path)) or stat.S_ISDIR(status.st_mode):  # emptying that clears its mark
            (posix.rmdir if stat.S_ISDIR(status.st_mode) else posix.unlink)(path)


class BuiltElsewhere:
    """What one block's build has left there. A path that anything unseen has made again is left alone from then on."""

    def __init__(self, paths: Iterable[str] = ()) -> None:
        self._sizes = {path: _size(status) for path in sorted(paths) if (status := status_of(path))}
        for path, size in self._sizes.items():
            if size is not None and os.path.isfile(path):
                with suppress(OSError):  # it has just been removed
                    self._sizes[path] = size + len(unflushed.end_of(path))
        self._gone: dict[str, int] = {}  # each with the time that it had, since its removal may have failed
        self._back: set[str] = set()  # gone, and then there with no mark
        self._named: set[str] = set()  # gone, and then named by a command, which may make it again
        self._left_alone: set[str] = set()
        self._made_again: set[str] = set()  # by hooks, after they had gone

    def __contains__(self, path: str) -> bool:
        return path in self._sizes or path in self._left_alone

    @property
    def is_in_use(self) -> bool:
        """Whether hooks remove and make its paths in turn, so that a rebuild could meet them in one file."""
        return bool(self._made_again or self._left_alone or self._back)

    def _is_expected(self, path: str) -> bool:
        """Whether a command has been given its name, and it has come back before. It may write in a rebuild's file."""
        return path in self._named and path in self._made_again

    def save(self) -> tuple[dict[str, int | None], list[str], list[str]]:
        self.sweep()
        return dict(self._sizes), sorted(self._gone), sorted(self._left_alone)

    def follow(self, sizes: Mapping[str, int | None], gone: Iterable[str] = (), left_alone: Iterable[str] = ()) -> None:
        """The block runs here from now on. Takes what it has saved."""
        self._sizes.update(sizes)
        for path in gone:
            self._note_gone(path, 0)
        for path in left_alone:
            self._leave_alone(path)
        if self._sizes:
            _running.add(self)
        self.sweep()
        for path in (self._sizes.keys() | self._left_alone) - self._gone.keys():
            take(path, for_good=True)

    def close(self) -> None:
        _running.discard(self)

    def _note_gone(self, path: str, time_ns: int) -> None:
        self._gone.setdefault(path, time_ns)
        gone_names.add(os.path.basename(path))

    def _leave_alone(self, path: str) -> None:
        self._left_alone.add(path)
        self._gone.pop(path, None)
        self._sizes.pop(path, None)

    def _note_made(self, path: str) -> None:
        if self._gone.pop(path, None) is not None:
            self._made_again.add(path)
        self._named.discard(path)

    def sweep(self) -> None:
        for path, status in [(path, status_of(path)) for path in sorted(self._sizes, reverse=True)]:
            if status is None:
                self._leave_alone(path) if path in self._back else self._note_gone(path, 0)
            elif self._is_expected(path):
                self.hides(path)
            elif self._gone.get(path, status.st_mtime_ns) == status.st_mtime_ns or is_needed(status):
                continue
            elif self._is_left_over(path, status):
                self._back.discard(path)
                _remove(path)
            elif path in self._named:
                self.hides(path)  # which settles who has made it
            else:
                self._back.add(path)

    def _is_left_over(self, path: str, status: os.stat_result) -> bool:
        return is_marked(status) and _size(status) == self._sizes.get(path)

    def _has_grown(self, path: str, status: os.stat_result) -> bool:
        """Whether it holds more than a build puts in it."""
        if (size := _size(status)) is not None:
            return size > (self._sizes.get(path) or 0)
        with suppress(OSError):  # it has just gone
            inside = {f"{path}/{name}" for name in posix.listdir(path)} - self._gone.keys()
            return any(not is_needed(one) for one in map(status_of, inside) if one)
        return False

    def hides(self, path: str) -> bool:
        """Whether it has gone, and only a rebuild has made it since."""
        deadline = time.monotonic() + _MARKING_S
        while (former_ns := self._gone.get(path)) is not None:
            if not (status := status_of(path)):
                return True
            if status.st_mtime_ns == former_ns:
                return False
            if self._is_expected(path):
                take(path, for_good=True)
                self._note_made(path)
                return False
            has_grown = self._has_grown(path, status)
            if not has_grown and (self._is_left_over(path, status) or is_needed(status)):
                self._back.discard(path)
                return True
            is_named = path in self._named
            if has_grown or (is_named and _size(status)) or time.monotonic() > deadline:
                self._note_made(path) if is_named else self._leave_alone(path)
            else:
                time.sleep(_POLL_S)
        return False

    def note_removal(self, top: str, with_contents: bool) -> None:
        inside = [path for path in [*self._sizes] if path.startswith(f"{top}/")] if with_contents else []
        for path in sorted((top, *inside), reverse=True):
            if self.hides(path):
                _remove(path)
            elif path in self._sizes and (status := status_of(path)):
                self._note_gone(path, status.st_mtime_ns)

    def note_creation(self, path: str) -> None:
        if path in self._sizes:
            if status_of(path) and self.hides(path):
                self.note_removal(path, with_contents=self._sizes.get(path) is None)
            self._note_made(path)

    def note_command(self, command: str) -> None:
        """A program that is given the name of a file that has gone must not find, or write into, a rebuild's."""
        for path in [path for path in [*self._gone] if path in command]:
            if re.search(rf"{re.escape(path)}(?![\w.-])", command) and self.hides(path):
                self._named.add(path)
                if status_of(path):
                    self.note_removal(path, with_contents=self._sizes.get(path) is None)


def followed() -> list[BuiltElsewhere]:
    return [*_running] if _running else []


def note_removal(path: str) -> None:
    """A hook is about to remove or rename it."""
    with_contents = bool((status := status_of(path)) and stat.S_ISDIR(status.st_mode))
    for one in followed():
        one.note_removal(path, with_contents)


def note_creation(path: str) -> None:
    for one in followed():
        one.note_creation(path)
    take(path, for_good=True)


@contextmanager
def creating(path: str) -> Iterator[bool]:
    """A hook opens it. Yields whether it must be made at once, since a rebuild might else be first."""
    is_built = any(path in one for one in followed())
    with turn(path, fcntl.LOCK_EX if is_remade(status_of(path)) else fcntl.LOCK_SH) if is_built else nullcontext():
        note_creation(path)
        yield is_built and not status_of(path)


def note_command(words: Iterable[Any]) -> None:
    command = " ".join(map(os.fsdecode, words))
    for one in followed():
        one.note_command(command)
