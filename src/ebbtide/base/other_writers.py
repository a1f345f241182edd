"""Keeps a file that is being rewritten from losing what another program writes to it meanwhile."""

import errno
import fcntl
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

CLOSING_S = 3.0  # is allowed for the save before this one to close the file, which was its draft
_HDF5_SIGNATURE = b"\x89HDF\r\n\x1a\n"


class OtherWriters:
    """Watches the file at `path`, which need not exist, until `close`. Raises OSError if a program is writing to it.

    HDF5's own lock keeps its writers out. A writer that takes no lock is seen by the kernel's leases, where the file
    system has them, or else by the mark that HDF5 leaves in the file, which other hosts see too; and by time stamps.
    """

    def __init__(self, path: Path) -> None:
        self._path, self._version = path, _version(path)
        self._file = os.open(path, os.O_RDONLY) if self._version else None

    def lock(self) -> None:
        if self._file is not None:
            try:
                fcntl.flock(self._file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                raise _busy() from None
        self.check()

    def check(self) -> None:
        with self._leased():
            pass

    def replace_with(self, draft: Path) -> None:
        """Renames the draft. If a writer has opened the old file in that instant, the old file is put back."""
        kept = draft.with_name(f"{draft.name}.old")
        with self._leased() as lease:
            kept.unlink(missing_ok=True)
            with suppress(OSError):  # there is no old file, or the file system has no links
                kept.hardlink_to(self._path)
            try:
                draft.rename(self._path)
                if lease is not None and fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_RDLCK and kept.exists():
                    kept.rename(self._path)
                    raise _busy()
            finally:
                kept.unlink(missing_ok=True)

    def close(self) -> None:
        if self._file is not None:
            os.close(self._file)

    @contextmanager
    def _leased(self) -> Iterator[int | None]:
        """Meanwhile, a program that opens the file for writing waits. Yields None if there can be no lease."""
        lease = None
        try:
            if self._file is not None and os.fstat(self._file).st_size:  # the caller may hold a new temporary file open
                _take_lease(self._file)
                lease = self._file
        except BlockingIOError:
            raise _busy() from None
        except OSError:  # it is another user's file, or the file system has no leases
            if self._file is not None and _is_marked_as_open(self._file):
                advice = "If it has crashed, `h5clear -s` removes its mark"
                raise OSError(errno.EBUSY, f"{_busy().strerror}. {advice}") from None
        try:
            if _version(self._path) != self._version:
                raise OSError(errno.EBUSY, "a program has written to it meanwhile")
            yield lease
        finally:
            if lease is not None:
                fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_UNLCK)


def _is_marked_as_open(file: int) -> bool:
    """Reads the consistency flags of an HDF5 file's superblock, which lies at 0, 512, 1,024, 2,048 and so on."""
    offset = 0
    while len(block := os.pread(file, 24, offset)) == 24:
        if block.startswith(_HDF5_SIGNATURE):
            version = block[len(_HDF5_SIGNATURE)]
            return bool(block[20 if version < 2 else 11] & 1)
        offset = max(512, 2 * offset)
    return False


def _lease_now(file: int) -> None:
    fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored, where SIGIO would kill this process
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)


def _take_lease(file: int) -> None:
    deadline = time.monotonic() + CLOSING_S
    while True:
        try:
            _lease_now(file)
            return
        except BlockingIOError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.01)


def _busy() -> OSError:
    return OSError(errno.EBUSY, "a program has it open for writing")


def _version(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns
