"""Lets a repeated hook write files as it did the first time, while the real files stay as they are.

Python's file functions are wrapped so that a write goes to a private copy of the file, which later reads then see.
Compiled code is not diverted: `sandbox` makes its writes fail.
"""

import builtins
import fcntl
import functools
import io
import os
import shutil
import sqlite3
import sys
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Self

from ebbtide.job.callers import is_users_file, serves_job

MOST_COPIED_BYTES = 64 << 20  # the private copy of a larger file begins empty
_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_READERS = ("stat", "lstat", "access", "listdir", "scandir")
_WRITERS = ("mkdir", "rmdir", "remove", "unlink", "chmod", "utime", "truncate")
_PROGRAM_EVENTS = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"})
_NETWORK_EVENTS = frozenset({"socket.connect", "socket.sendto"})
_FILE_EVENTS = frozenset({"os.remove", "os.rename", "os.rmdir", "os.truncate"})
_CLOCK_SLACK_S = 0.02  # a file's times come from a clock that lags by up to a tick


class Diversion:
    """While it is entered, writes outside `private` go to copies under `private`, and Python cannot use the network."""

    def __init__(self, private: Path, copies: Path) -> None:
        self.changed_since = float("inf")  # a Unix time
        self.read_outside = False  # something was read that has changed since then, or that is not an ordinary file
        self._private, self._copies = f"{private}/", str(copies)
        self._opened: dict[int, tuple[str, bool]] = {}  # by descriptor: the real path, and whether it was emptied
        self._active = False
        self._inside = threading.local()  # its `busy` is set while this class itself uses the file functions
        self._undo = ExitStack()

    def __enter__(self) -> Self:
        for module in (builtins, io):
            self._wrap(module, "open", self._open)
        self._wrap(os, "open", self._open)
        self._wrap(sqlite3, "connect", functools.partial(self._call, 1, True))
        for names, paths, writes in ((_READERS, 1, False), (_WRITERS, 1, True), (("rename", "replace"), 2, True)):
            for name in names:
                self._wrap(os, name, functools.partial(self._call, paths, writes))
        sys.addaudithook(self._audit)
        self._active = True
        return self

    def __exit__(self, *_: object) -> None:
        self._active = False
        self._undo.close()

    def _wrap(self, module: object, name: str, divert: Callable[..., Any]) -> None:
        original = getattr(module, name)

        def wrapper(*args: Any, **kwargs: Any) -> Any:
            if not self._active or getattr(self._inside, "busy", False):
                return original(*args, **kwargs)
            self._inside.busy = True
            try:
                if not args and (keyword := next((key for key in ("file", "path", "database") if key in kwargs), None)):
                    args = (kwargs.pop(keyword),)
                return divert(original, *args, **kwargs)
            finally:
                self._inside.busy = False

        # A partial, like the built-in function, does not become a method when a class keeps it.
        setattr(module, name, functools.update_wrapper(functools.partial(wrapper), original))
        self._undo.callback(setattr, module, name, original)

    def _open(self, original: Callable[..., Any], path: Any, *args: Any, **kwargs: Any) -> Any:
        how = args[0] if args else kwargs.get("mode", "r") if "flags" not in kwargs else kwargs["flags"]
        writes = bool(how & _WRITE_FLAGS if isinstance(how, int) else set(how) & set("wax+"))
        empties = bool(how & os.O_TRUNC if isinstance(how, int) else "w" in how)
        reads = not empties and (not how & os.O_WRONLY if isinstance(how, int) else not set(how).isdisjoint("r+"))
        used = self._divert(path, writes, kwargs.get("dir_fd"), keep=not empties, reads=reads)
        opened = original(used, *args, **kwargs)
        if writes and used is not path:
            descriptor = opened if isinstance(opened, int) else opened.fileno()
            self._opened[descriptor] = used.removeprefix(self._copies), empties
        return opened

    def _call(self, paths: int, writes: bool, original: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        folders = (kwargs.get("dir_fd", kwargs.get("src_dir_fd")), kwargs.get("dst_dir_fd"))
        used = [self._divert(path, writes, folder) for path, folder in zip(args[:paths], folders, strict=False)]
        return original(*used, *args[paths:], **kwargs)

    def _outside(self, path: Any, folder: int | None = None) -> str | None:
        """The absolute form of a path, if it lies outside the private folder."""
        if not isinstance(path, str | bytes | os.PathLike) or path == ":memory:":
            return None
        base = os.getcwd() if folder is None or folder < 0 else os.readlink(f"/proc/self/fd/{folder}")
        real = os.path.normpath(os.path.join(base, os.fsdecode(path)))
        return None if f"{real}/".startswith(self._private) or real == os.devnull else real

    def _divert(self, path: Any, writes: bool, folder: int | None, keep: bool = True, reads: bool = True) -> Any:
        """The path to use. `keep` says that the file's contents are to stay, and `reads` that the job may see them."""
        if (real := self._outside(path, folder)) is None:
            return path
        copy = self._copies + real
        if not writes and (os.path.isfile(copy) or (os.path.exists(copy) and not os.path.exists(real))):
            return copy
        if reads:
            self._note_read(real)
        if not writes:
            return path
        if not os.path.exists(copy):
            os.makedirs(copy if os.path.isdir(real) else os.path.dirname(copy), exist_ok=True)
            if os.path.isfile(real):
                small = keep and os.path.getsize(real) <= MOST_COPIED_BYTES
                shutil.copyfile(real, copy) if small else Path(copy).touch()
        return copy

    def _note_read(self, real: str) -> None:
        if not is_users_file(real) or real.endswith((".py", ".pyc")) or not serves_job():
            return
        nearest = next(path for path in (Path(real), *Path(real).parents) if path.exists())
        special = real.startswith(("/proc/", "/sys/")) or nearest.is_char_device() or nearest.is_fifo()
        self.read_outside |= special or nearest.stat().st_ctime >= self.changed_since - _CLOCK_SLACK_S

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Stops what the wrappers cannot divert, such as a function that was imported by name before they existed."""
        if not self._active or getattr(self._inside, "busy", False):
            return
        if event in _PROGRAM_EVENTS:
            self.read_outside |= serves_job()
        elif event in _NETWORK_EVENTS and not str(arguments[1]).startswith(self._private):
            self.read_outside = True
            raise PermissionError("a repeat may not use the network")
        elif (event in _FILE_EVENTS or (event == "open" and arguments[2] & _WRITE_FLAGS)) and self._outside(
            arguments[0]
        ):
            raise PermissionError(f"a repeat may not change {arguments[0]}")

    def make_real(self) -> None:
        """For a process that goes on to real work, and may believe that it has already made or opened a file."""
        for copy in sorted(Path(self._copies).rglob("*")):
            if not (real := Path(str(copy).removeprefix(self._copies))).exists():
                with suppress(OSError):
                    real.mkdir() if copy.is_dir() else shutil.copy(copy, real)
        for descriptor, (path, emptied) in self._opened.items():
            with suppress(OSError):  # it has been closed
                if os.readlink(f"/proc/self/fd/{descriptor}") == self._copies + path:
                    reopened = os.open(path, fcntl.fcntl(descriptor, fcntl.F_GETFL) | os.O_TRUNC * emptied)
                    os.dup2(reopened, descriptor, inheritable=False)
                    os.close(reopened)
        shutil.rmtree(self._copies, ignore_errors=True)
