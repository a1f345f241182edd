"""Removes again the files outside the worker's folder that a hook has removed, and that a rebuild has brought back.

A build must find what it makes, and cannot know what its block has done since. So it *marks* what it had to make, in
the last digits of the file's time, where any write clears the mark. The block's owner, which may be on another host,
removes a marked file if it has seen that file go.
"""

import os
import posix
import stat
import weakref
from collections.abc import Iterable, Mapping
from contextlib import suppress

_MARK_NS, _STEP_NS = 271_828, 1_000_000
_TAKEN_NS = _MARK_NS + 1  # marked, but a rebuild is using it
_running: "weakref.WeakSet[BuiltElsewhere]" = weakref.WeakSet()


def status_of(path: str) -> os.stat_result | None:
    with suppress(OSError, ValueError):
        return os.lstat(path)
    return None


def is_marked(status: os.stat_result, even_if_taken: bool = False) -> bool:
    digits = status.st_mtime_ns % _STEP_NS
    return digits == _MARK_NS or (even_if_taken and digits == _TAKEN_NS)


def mark(paths: Iterable[str]) -> None:
    for path in paths:
        with suppress(OSError):  # it has gone, or is another user's
            status = os.lstat(path)
            marked_ns = status.st_mtime_ns + (_MARK_NS - status.st_mtime_ns) % _STEP_NS
            os.utime(path, ns=(status.st_atime_ns, marked_ns), follow_symlinks=False)


def take(path: str, for_good: bool = False) -> bool:
    """Keeps it from being removed. Returns whether it was marked."""
    with suppress(OSError, ValueError):
        if is_marked(status := os.lstat(path), even_if_taken=True):
            taken_ns = status.st_mtime_ns // _STEP_NS * _STEP_NS + _TAKEN_NS + for_good
            os.utime(path, ns=(status.st_atime_ns, taken_ns), follow_symlinks=False)
            return True
    return False


def _size(status: os.stat_result) -> int | None:
    return None if stat.S_ISDIR(status.st_mode) else status.st_size


class BuiltElsewhere:
    """What one block's build has left there."""

    def __init__(self, paths: Iterable[str] = ()) -> None:
        self._sizes = {path: _size(status) for path in sorted(paths) if (status := status_of(path))}
        self._gone: dict[str, int] = {}  # each with the time that it had, since its removal may have failed
        self._back: set[str] = set()  # gone, and then there with no mark
        self._recurring: set[str] = set()  # and then gone again, so something other than a build makes it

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
                if is_marked(status) and _size(status) == self._sizes[path] and status.st_mtime_ns != self._gone[path]:
                    self._back.discard(path)
                    with suppress(OSError):  # another block was first, or the folder has come to hold something
                        (posix.rmdir if stat.S_ISDIR(status.st_mode) else posix.unlink)(path)
                else:
                    self._back.add(path)
        return sorted(self._gone)

    def note_removal(self, top: str, with_contents: bool) -> None:
        inside = [path for path in self._sizes if path.startswith(f"{top}/")] if with_contents else []
        for path in (top, *inside):
            if path in self._sizes and (status := status_of(path)):
                self._gone[path] = status.st_mtime_ns

    def note_creation(self, path: str) -> None:
        self._gone.pop(path, None)


def followed() -> list[BuiltElsewhere]:
    return [*_running] if _running else []


def note_removal(path: str, with_contents: bool) -> None:
    """A hook is about to remove or rename it."""
    for one in followed():
        one.note_removal(path, with_contents)


def note_creation(path: str) -> None:
    for one in followed():
        one.note_creation(path)
