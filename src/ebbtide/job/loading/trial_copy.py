"""The copy of the user's files in which a job is first built, so that its code changes none of the originals."""

import functools
import glob
import os
import shutil
import stat
import sys
import threading
import traceback
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from types import GeneratorType
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.loading.shipping import version_of

_COPIED_AT_A_LOOK_BYTES = 256 << 20  # compiled code may open a file unseen, after Python has asked whether it exists
_RESOLVERS = os.path.realpath.__code__, Path.resolve.__code__  # which work alike if the file is missing
_MATCHES = "TrialCopy._matching.<locals>.matches"
_EVENTS_THAT_READ = {"ctypes.dlopen", "os.link", "os.rename", "os.truncate", "os.utime", "sqlite3.connect"}
_EVENTS_THAT_NAME = {"os.chdir", "os.chmod", "os.remove", "os.rmdir"}


def is_search(one: object) -> bool:
    """Whether this is an unfinished search for files, as `Path.glob`, `os.walk` and `os.scandir` return."""
    if type(one) is not GeneratorType or not one.gi_frame:
        return type(one).__name__ == "ScandirIterator"
    package = str(one.gi_frame.f_globals.get("__name__")).partition(".")[0]
    return package in ("glob", "os", "pathlib") or one.gi_code.co_qualname == _MATCHES


class TrialCopy:
    """Has each file at its absolute path below `top`. Like a bundle it has no links, so no path leads out of it.

    It begins with the shipped files. Any other appears when the job's Python looks for it, so a job can still search
    its folder for modules and inputs. A file that is only listed is hollow: it has its size, but not yet its contents.
    """

    def __init__(self, top: Path, copies: Mapping[Path, Path] = {}) -> None:
        self.top, self._copies = top, copies  # as in `Plan`
        self.looked_at: set[Path] = set()  # originals that the job has found without their being shipped
        self.read: set[Path] = set()  # those of them that it has opened
        self._listings: list[set[Path]] = []  # the names that each listing or pattern has given it
        self._folders_read: set[Path] = set()
        self._sought: set[Path] = set()
        self._versions: dict[Path, tuple[int, int, int] | None] = {}  # of each original's copy, as it was made
        self._hollow: set[Path] = set()
        self._removed: set[Path] = set()
        self._lock, self._is_busy = threading.RLock(), False

    def place_of(self, original: Path) -> Path:
        return self.top / original.relative_to("/")

    def holds(self, path: str) -> bool:
        return f"{path}/".startswith(f"{self.top}/")

    def original_of(self, path: str) -> str:
        """Any path that does not begin with `top` is returned as it is."""
        return path.removeprefix(str(self.top)) or "/" if self.holds(path) else path

    def bring(self, originals: Iterable[Path]) -> None:
        with self.unwatched():
            for original in originals:
                try:
                    for path in (*reversed(original.parents), original):
                        self._show(path)
                    self._fill(original)
                except OSError as error:
                    raise JobError(f"cannot copy {original} to TMPDIR, to build the job there: {error}") from None

    def was_written(self, path: str) -> bool:
        """Whether the job has made or changed the file at this absolute path."""
        with self.unwatched():
            is_file = self.holds(path := os.path.normpath(path)) and os.path.isfile(path)
            return is_file and version_of(path) != self._versions.get(Path(self.original_of(path)))

    def found_by_name(self) -> set[Path]:
        """The files that the job has sought and left as they were. Compiled code may have read them unseen."""
        unshipped = self._sought & self.looked_at
        sought = {str(self.place_of(one)): one for one in unshipped if one.parent not in self._folders_read}
        return {one for place, one in sought.items() if os.path.isfile(place) and not self.was_written(place)}

    def listings(self) -> list[set[Path]]:
        """The files and folders that each has shown the job, and that it has neither removed nor written."""
        with self.unwatched():
            left = {one for one in set[Path]().union(*self._listings) if one.exists() and self.place_of(one).exists()}
            left -= {one for one in left if self.was_written(str(self.place_of(one)))}
            return [listing & left for listing in self._listings if listing & left]

    @contextmanager
    def unwatched(self) -> Iterator[bool]:
        """Meanwhile this thread's looks make no file appear. Yields whether that was so already."""
        with self._lock:
            was_busy, self._is_busy = self._is_busy, True
            try:
                yield was_busy
            finally:
                self._is_busy = was_busy

    def watch(self) -> None:
        """From now on, files appear as this process looks for them."""
        sys.addaudithook(self._on_event)
        os.register_at_fork(after_in_child=self._forget_threads)
        for name in "stat", "lstat", "access":  # which raise no audit event
            setattr(os, name, self._watched(getattr(os, name)))
        for owner, name in (glob, "iglob"), (Path, "glob"), (Path, "rglob"):
            setattr(owner, name, self._matching(getattr(owner, name)))

    def _matching(self, search: Callable[..., Iterator[Any]]) -> Callable[..., Iterator[Any]]:
        """A pattern shows the job only its matches, and not all of the folders that it reads."""

        @functools.wraps(search)
        def matches(*arguments: Any, **options: Any) -> Iterator[Any]:
            self._listings.append(listing := set[Path]())
            for one in search(*arguments, **options):
                original = self._look_for(Path(os.fsdecode(options.get("root_dir") or ""), os.fsdecode(one)), 0)
                listing.update([original] if original else [])
                yield one

        return matches

    def _forget_threads(self) -> None:
        self._lock, self._is_busy = threading.RLock(), False

    def _watched(self, call: Callable[..., Any]) -> Callable[..., Any]:
        def look(path: Any, *arguments: Any, **options: Any) -> Any:
            if options.get("dir_fd") is None:
                original = self._look_for(path, _COPIED_AT_A_LOOK_BYTES)
                callers = {frame.f_code for frame, _ in traceback.walk_stack(sys._getframe())}
                self._sought.update([original] if original and callers.isdisjoint(_RESOLVERS) else [])
            return call(path, *arguments, **options)

        watched = functools.wraps(call)(functools.partial(look))  # like a built-in, it does not become a method
        for able in os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids:
            able.update([watched] if call in able else [])
        return watched

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "os.mkdir" or (event == "open" and arguments[2] & os.O_EXCL and not isinstance(arguments[0], int)):
            self._look_for(Path(os.fsdecode(arguments[0])).parent, 0)  # a block could make this name, so it stays free
        elif event in _EVENTS_THAT_READ or (event == "open" and not arguments[2] & (os.O_TRUNC | os.O_WRONLY)):
            if (original := self._look_for(arguments[0], sys.maxsize)) and original in self.looked_at:
                self.read.update([] if self.was_written(str(self.place_of(original))) else [original])
        elif event == "open" or event in _EVENTS_THAT_NAME:
            self._look_for(arguments[0], _COPIED_AT_A_LOOK_BYTES)
        elif event in ("os.listdir", "os.scandir") and "importlib" not in sys._getframe(1).f_code.co_filename:
            self._list("." if arguments[0] is None else arguments[0])

    def _list(self, path: Any) -> None:
        if folder := self._look_for(path, 0):
            self._folders_read.add(folder)
            is_by_pattern = any(one.f_code.co_qualname == _MATCHES for one, _ in traceback.walk_stack(sys._getframe()))
            with self.unwatched(), suppress(OSError):
                self._listings.append(set() if is_by_pattern else set(folder.iterdir()))
                for original in folder.iterdir():
                    with suppress(OSError):
                        self._show(original, is_shipped=False)

    def _look_for(self, path: Any, most_bytes: int) -> Path | None:
        """Shows all that the path leads through. Returns the original of its end, if that is in the copy."""
        with self.unwatched() as is_own_look, suppress(OSError, TypeError, ValueError):
            if is_own_look:
                return None
            if self.holds(whole := str(Path(os.fsdecode(path)).absolute())):
                original = Path("/")
                for part in Path(self.original_of(whole)).parts[1:]:
                    self._show(original := original.parent if part == ".." else original / part, is_shipped=False)
                if original.stat().st_size <= most_bytes:
                    self._fill(original)
                return original
        return None

    def _show(self, original: Path, is_shipped: bool = True) -> None:
        """Each name appears only once, and none below one that the job has removed."""
        is_known = original in self._versions
        if original.parent in self._removed or (is_known and not os.path.lexists(self.place_of(original))):
            self._removed.add(original)
        if is_known or original in self._removed:
            return
        place, status = self.place_of(original), original.stat()
        self._versions[original] = None
        if stat.S_ISDIR(status.st_mode):
            place.mkdir(exist_ok=True)
        elif stat.S_ISREG(status.st_mode) and not os.path.lexists(place):
            with open(place, "xb") as file:
                file.truncate(status.st_size)
            self._finish(original)
            self._hollow.add(original)
            self.looked_at.update([] if is_shipped else [original])

    def _fill(self, original: Path) -> None:
        place = self.place_of(original)
        if original in self._hollow and place.exists() and version_of(place) == self._versions[original]:
            self._hollow.remove(original)
            place.unlink()
            try:
                shutil.copyfile(self._copies.get(original, original), place)
            except OSError:
                place.unlink(missing_ok=True)
                raise
            self._finish(original)

    def _finish(self, original: Path) -> None:
        place, status = self.place_of(original), original.stat()
        place.chmod(status.st_mode & 0o777 | stat.S_IRUSR)
        os.utime(place, ns=(status.st_atime_ns, status.st_mtime_ns))
        self._versions[original] = version_of(place)
