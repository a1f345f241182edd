"""Lets a replayed block write files as it did the first time, while the real files stay as they are.

Python's file functions are wrapped so that a write goes to a private copy of the file, which later reads then see.
Compiled code is not redirected, but for SQLite and h5py: `sandbox` makes its writes fail.
"""

import builtins
import functools
import io
import os
import shutil
import signal
import socket
import sqlite3
import sys
import threading
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

MOST_COPIED_BYTES = 64 << 20  # the private copy of a larger file has its size, and holds zeros
_WRITE_FLAGS = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_READERS = ("stat", "lstat", "access", "listdir", "scandir")
_WRITERS = ("mkdir", "rmdir", "remove", "unlink", "chmod", "utime", "truncate")


class WriteRedirection:
    """While it is entered, writes outside `private` go to copies under it, and Python cannot use the network."""

    def __init__(self, private: Path) -> None:
        self.used = False
        self._private, self._copies = f"{private}/", f"{private}/redirected"
        self._active = False
        self._inside = threading.local()  # its `busy` is set while this class itself uses the file functions
        self._undo = ExitStack()

    def __enter__(self) -> Self:
        for module in (builtins, io, os):
            self._wrap(module, "open", self._open)
        self._wrap(sqlite3, "connect", functools.partial(self._call, 1, True))
        for names, paths, writes in ((_READERS, 1, False), (_WRITERS, 1, True), (("rename", "replace"), 2, True)):
            for name in names:
                self._wrap(os, name, functools.partial(self._call, paths, writes))
        if h5py := sys.modules.get("h5py"):
            self._wrap(h5py._hl.files, "make_fid", self._open_hdf5)
        self._wrap(signal, "signal", lambda *_: signal.SIG_DFL)  # which only the main thread may call
        self._wrap(socket, "socket", _refuse_socket, keeps_class=True)
        self._active = True
        return self

    def __exit__(self, *_: object) -> None:
        self._active = False
        self._undo.close()

    def _wrap(self, module: object, name: str, redirect: Callable[..., Any], keeps_class: bool = False) -> None:
        owner, name = (getattr(module, name), "__init__") if keeps_class else (module, name)
        original = getattr(owner, name)

        @functools.wraps(original)
        def wrapper(*args: Any, **kwargs: Any) -> Any:
            if not self._active or getattr(self._inside, "busy", False):
                return original(*args, **kwargs)
            self._inside.busy = True
            try:
                if not args and (keyword := next((key for key in ("file", "path", "database") if key in kwargs), None)):
                    args = (kwargs.pop(keyword),)
                return redirect(original, *args, **kwargs)
            finally:
                self._inside.busy = False

        # A partial, like the built-in function, does not become a method when a class keeps it.
        setattr(owner, name, wrapper if keeps_class else functools.update_wrapper(functools.partial(wrapper), original))
        self._undo.callback(setattr, owner, name, original)

    def _open(self, original: Callable[..., Any], path: Any, *args: Any, **kwargs: Any) -> Any:
        how = args[0] if args else kwargs.get("mode", "r") if "flags" not in kwargs else kwargs["flags"]
        writes = bool(how & _WRITE_FLAGS if isinstance(how, int) else set(how) & set("wax+"))
        return original(self._redirect(path, writes, kwargs.get("dir_fd")), *args, **kwargs)

    def _open_hdf5(self, original: Callable[..., Any], path: bytes, mode: str, *args: Any, **kwargs: Any) -> Any:
        return original(os.fsencode(self._redirect(path, mode != "r", None)), mode, *args, **kwargs)

    def _call(self, paths: int, writes: bool, original: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        folders = (kwargs.get("dir_fd", kwargs.get("src_dir_fd")), kwargs.get("dst_dir_fd"))
        used = [self._redirect(path, writes, folder) for path, folder in zip(args[:paths], folders, strict=False)]
        return original(*used, *args[paths:], **kwargs)

    def _redirect(self, path: Any, writes: bool, folder: int | None) -> Any:
        """Returns the path to use in place of `path`, making the private copy if need be."""
        if not isinstance(path, str | bytes | os.PathLike) or path == ":memory:":
            return path
        base = os.getcwd() if folder is None or folder < 0 else os.readlink(f"/proc/self/fd/{folder}")
        real = os.path.normpath(os.path.join(base, os.fsdecode(path)))
        if f"{real}/".startswith(self._private) or real == os.devnull:
            return path
        copy = self._copies + real
        if not writes:
            return copy if os.path.isfile(copy) or (os.path.exists(copy) and not os.path.exists(real)) else path
        self.used |= "/__pycache__" not in real
        if not os.path.exists(copy):
            os.makedirs(copy if os.path.isdir(real) else os.path.dirname(copy), exist_ok=True)
            if os.path.isfile(real) and os.path.getsize(real) <= MOST_COPIED_BYTES:
                shutil.copyfile(real, copy)
            elif os.path.isfile(real):
                Path(copy).touch()
                os.truncate(copy, os.path.getsize(real))
        return copy


def _refuse_socket(*_: Any, **__: Any) -> None:
    raise PermissionError("a block that is warming a worker up may not use the network")
