"""Replaces a user's file, so that it is always the old one or the whole new one, and keeps its links and its mode."""

import errno
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from ebbtide.base.other_writers import OtherWriters

_TERMINATIONS = (signal.SIGTERM, signal.SIGHUP)
_ACCESS_LIST = "system.posix_acl_access"
_WHOLE_FILE = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)  # C's `struct flock`
# Copies the file whose path is its argument into its standard output, and then removes it.
_COPY = """
import os, shutil, sys
with open(sys.argv[1], "rb") as source, open(1, "wb") as file:
    shutil.copyfileobj(source, file)
    file.truncate()
    os.fsync(1)
os.unlink(sys.argv[1])
"""


@contextmanager
def replacing(path: Path | str, merging: bool = False) -> Iterator[Path]:
    """Yields an empty draft to write in place. It becomes the file at `path` if the block ends without an exception.

    Writers of one path take turns. With `merging` the block may read the old file and build on it, so the draft is
    refused if any other program writes to the file. A draft outlives its writer only after SIGKILL or a power cut, and
    the next writer of that path removes it.
    """
    if os.path.exists(path) and not os.path.isfile(path):  # a pipe or a device, which has no contents to keep
        yield Path(path)
        return
    target = Path(os.path.realpath(path))
    draft = target.with_name(f".{target.name[:58]}.partial")
    whole = draft.with_name(f"{draft.name}.whole")
    if target.exists() and not os.access(target, os.W_OK):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
    with exiting_on_termination(), _locked_draft(draft, target) as descriptor, ExitStack() as watch:
        _check_finished(target, whole)
        if others := watch.enter_context(closing(OtherWriters(target))) if merging else None:
            others.lock()
        if target.exists():
            copy_access(target, draft)
            os.utime(descriptor)
        yield draft
        os.fsync(descriptor)
        if target.exists() and target.stat().st_nlink > 1:
            if others:
                others.check()
            _copy_into(target, draft, whole, descriptor)
        elif others:
            others.replace_with(draft)
        else:
            draft.rename(target)


def copy_access(model: Path, new: Path) -> bool:
    """Gives a new file the owner, group, mode and access list of another. False if the first two were not allowed."""
    old = model.stat()
    with suppress(OSError):  # any member can keep the group, but only root another user's ownership
        os.chown(new, -1, old.st_gid)
        os.chown(new, old.st_uid, -1)
    with suppress(OSError):
        os.removexattr(new, _ACCESS_LIST)  # which its folder may have given it
    shutil.copystat(model, new)
    return (new.stat().st_uid, new.stat().st_gid) == (old.st_uid, old.st_gid)


def write_bytes(path: Path | str, content: bytes) -> None:
    with replacing(path) as draft:
        draft.write_bytes(content)


def on_termination(handler: Callable[[int, Any], None]) -> AbstractContextManager[None]:
    """Meanwhile, a SIGTERM or SIGHUP that would kill the process calls `handler` instead."""
    return _handling([number for number in _TERMINATIONS if signal.getsignal(number) == signal.SIG_DFL], handler)


def exiting_on_termination() -> AbstractContextManager[None]:
    """Makes such a signal raise `SystemExit`, so that clean-up code runs."""
    return on_termination(lambda number, _: sys.exit(128 + number))


@contextmanager
def deferring_signals() -> Iterator[None]:
    """Meanwhile, the signals that ask a command to stop wait."""
    deferred: list[int] = []
    try:
        with _handling([signal.SIGINT, *_TERMINATIONS], lambda number, _: deferred.append(number)):
            yield
    finally:
        for number in deferred:
            signal.raise_signal(number)


@contextmanager
def _locked_draft(draft: Path, target: Path) -> Iterator[int]:
    """Creates the draft once no other writer has one, and removes it at the end unless it has been renamed."""
    while True:
        try:
            mode = 0o600 if target.exists() else 0o666
            descriptor, created = os.open(draft, os.O_RDWR | os.O_CREAT | os.O_EXCL, mode), True
        except FileExistsError:
            descriptor, created = os.open(draft, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), False
        with open(descriptor, "rb"):
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, _WHOLE_FILE)  # `flock` would shut out readers of HDF5
            try:
                if created and _is_named(descriptor, draft):
                    yield descriptor
                    return
            finally:
                if _is_named(descriptor, draft):
                    draft.unlink()


def _is_named(descriptor: int, path: Path) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(descriptor), path.stat())
    return False


def _check_finished(target: Path, whole: Path) -> None:
    """Waits for a copy that has outlived its command, and refuses a file that a crash has left half copied."""
    with suppress(FileNotFoundError), open(whole, "r+b") as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLKW, _WHOLE_FILE)
        if whole.exists():
            advice = f"a crash cut the last save short. Its whole contents are in {whole}: copy that here and delete it"
            raise OSError(errno.EUCLEAN, advice, str(target))


def _copy_into(target: Path, draft: Path, whole: Path, lock: int) -> None:
    """A rename would part the file from its other hard links, so this reserves room and copies.

    The copy is made by a process of its own, which goes on if this one is killed. Until it ends, the new contents are
    kept in `whole`.
    """
    with deferring_signals(), open(target, "r+b") as file:
        old_size = target.stat().st_size
        try:
            os.posix_fallocate(file.fileno(), 0, draft.stat().st_size or 1)
        except OSError:
            file.truncate(old_size)
            raise
        draft.rename(whole)
        command = [sys.executable, "-ISc", _COPY, str(whole)]
        if subprocess.run(command, stdout=file, pass_fds=[lock], start_new_session=True).returncode:
            raise OSError(errno.EIO, f"it is half written, and its whole contents are in {whole}", str(target))


@contextmanager
def _handling(signals: Iterable[int], handler: Callable[[int, Any], None]) -> Iterator[None]:
    with ExitStack() as restore:
        for number in signals if threading.current_thread() is threading.main_thread() else ():
            restore.callback(signal.signal, number, signal.signal(number, handler))
        yield
