"""Removes again the files outside the worker's folder that a hook has removed, and that a rebuild has brought back.

A build must find what it makes, and cannot know what its block has done since. So it *marks* what it had to make, in
the last digits of the file's time, where any write clears the mark. The block's owner, which may be on another host,
removes a marked file if it has seen that file go. While the rebuild still needs the file, its time of access has the
mark, and the owner only hides it from its hooks.
"""

import os
import posix
import stat
import time
import weakref
from collections.abc import Iterable, Mapping
from contextlib import suppress

from ebbtide.job.ranks import unflushed

_MARK_NS, _STEP_NS = 271_828, 1_000_000
_AHEAD_NS = 86_400 * 10**9  # a time of access that lies in the future outlasts reads and writes
_MARKING_S = 0.25  # in all, for which a block waits for a file that has just been made to get its mark
_POLL_S = 0.002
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


def _with_mark(time_ns: int) -> int:
    return time_ns + (_MARK_NS - time_ns) % _STEP_NS


def _set_times(path: str, needed: bool, marked: bool) -> None:
    with suppress(OSError, ValueError):  # it has gone, or is another user's
        status = posix.lstat(path)
        accessed_ns = _with_mark(time.time_ns() + _AHEAD_NS) if needed else status.st_ctime_ns
        modified_ns = _with_mark(status.st_mtime_ns) if marked else status.st_mtime_ns + is_marked(status)
        os.utime(path, ns=(accessed_ns, modified_ns), follow_symlinks=False)


def mark_needed(path: str) -> None:
    _set_times(path, needed=True, marked=False)


def mark(paths: Iterable[str]) -> None:
    for path in paths:
        _set_times(path, needed=False, marked=True)


def take(path: str, for_good: bool = False) -> bool:
    """Keeps it from being removed. Returns whether a rebuild had made it."""
    if is_remade := bool((status := status_of(path)) and (is_marked(status) or is_needed(status))):
        _set_times(path, needed=not for_good, marked=False)
    return is_remade


def _size(status: os.stat_result) -> int | None:
    return None if stat.S_ISDIR(status.st_mode) else status.st_size


def _remove(path: str) -> None:
    with suppress(OSError):  # another block was first, or the folder has come to hold something
        (posix.rmdir if stat.S_ISDIR(posix.lstat(path).st_mode) else posix.unlink)(path)


class BuiltElsewhere:
    """What one block's build has left there."""

    def __init__(self, paths: Iterable[str] = ()) -> None:
        self._sizes = {path: _size(status) for path in sorted(paths) if (status := status_of(path))}
        for path, size in self._sizes.items():
            if size is not None and os.path.isfile(path):
                self._sizes[path] = size + len(unflushed.end_of(path))
        self._gone: dict[str, int] = {}  # each with the time that it had, since its removal may have failed
        self._back: set[str] = set()  # gone, and then there with no mark
        self._recurring: set[str] = set()  # and then gone again, so something other than a build makes it
        self._waited_s = 0.0

    def save(self) -> tuple[dict[str, int | None], list[str]]:
        return dict(self._sizes), self.sweep()

    def follow(self, first_sizes: Mapping[str, int | None], gone: Iterable[str]) -> None:
        """The block runs here from now on. Takes what it has saved."""
        self._sizes.update(first_sizes)
        self._gone = dict.fromkeys(self._sizes.keys() & gone, 0)
        if self._sizes:
            _running.add(self)
            for path in self._sizes.keys() - self.sweep():
                take(path, for_good=True)

    def close(self) -> None:
        _running.discard(self)

    def sweep(self) -> list[str]:
        """Returns the paths that should be absent."""
        for path, status in [(path, status_of(path)) for path in sorted(self._sizes, reverse=True)]:
            if status is None:
                self._recurring |= self._back & {path}
                if path in self._recurring and not self._gone.get(path):
                    self._gone.pop(path, None)
                else:
                    self._gone.setdefault(path, 0)
            elif path in self._gone:
                if self._is_left_over(path, status):
                    self._back.discard(path)
                    _remove(path)
                elif not is_needed(status):
                    self._back.add(path)
        gone_names.update(map(os.path.basename, self._gone))
        return sorted(self._gone)

    def _is_left_over(self, path: str, status: os.stat_result) -> bool:
        return is_marked(status) and _size(status) == self._sizes[path] and status.st_mtime_ns != self._gone.get(path)

    def hides(self, path: str) -> bool:
        """Whether it has gone, and only a rebuild may have made it since."""
        while (former_ns := self._gone.get(path)) is not None:
            if not (status := status_of(path)):
                return True
            if status.st_mtime_ns == former_ns:
                return False
            if is_needed(status) or self._is_left_over(path, status):
                return True
            if self._waited_s > _MARKING_S:
                return False
            self._waited_s += _POLL_S
            time.sleep(_POLL_S)
        return False

    def note_removal(self, top: str, with_contents: bool) -> None:
        inside = [path for path in self._sizes if path.startswith(f"{top}/")] if with_contents else []
        for path in sorted((top, *inside), reverse=True):
            if self.hides(path):
                _remove(path)
            elif path in self._sizes and (status := status_of(path)):
                self._gone[path] = status.st_mtime_ns
                gone_names.add(os.path.basename(path))

    def note_creation(self, path: str) -> None:
        if self.hides(path):
            self.note_removal(path, with_contents=self._sizes[path] is None)
        self._gone.pop(path, None)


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
