"""Living with a full disk: recognising one, testing for room, and keeping space in reserve for essential writes."""

import contextlib
import errno
import os
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TypeVar

PROBE_BYTES = 256 << 10  # a disk that cannot take this much counts as full
SMALLEST_PIECE_BYTES = 16 << 10  # a reserve is taken and given up in pieces of at least this size
SPARE_FILES = 32

T = TypeVar("T")


def is_full(error: BaseException) -> bool:
    """Whether the error says that a disk, or the user's quota on it, has no space left."""
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


def lacks_room(folder: Path, needed_bytes: int = PROBE_BYTES) -> bool:
    """Tries to allocate the space, since the free space that a file system reports ignores quotas and inodes."""
    try:
        with tempfile.TemporaryFile(dir=folder) as file:
            os.posix_fallocate(file.fileno(), 0, needed_bytes)
    except OSError as error:
        return is_full(error)
    return False


def full_disk_warning(owner: str, folders: Mapping[str, Path]) -> str | None:
    """A sentence for the operator if any folder is on a full disk. Each is named by what `owner` keeps there."""
    full = [contents for contents, folder in folders.items() if lacks_room(folder)]
    return f"the disk is full: {owner} has no space left for its {', '.join(full)}" if full else None


class Reserve:
    """A file that only holds disk space, and gives it up piece by piece to writes that find the disk full.

    The pieces are small because other programs may be filling the disk, and would take whatever is left over.
    A disk can also run out of inodes, so it may keep empty files too, in the folder `spare_files`.
    Several threads and processes may share one reserve. If they race, it is only refilled later or spent sooner.
    """

    def __init__(
        self, path: Path, size_bytes: int, means_full: Callable[[BaseException], bool], spare_files: Path | None = None
    ) -> None:
        self._path = path
        self._size_bytes = size_bytes
        self._means_full = means_full
        self._spare_files = spare_files

    def fill(self) -> None:
        """Grows the reserve to its size, as far as the disk has room."""
        with contextlib.suppress(OSError), self._path.open("ab") as file:
            piece = self._size_bytes
            while piece >= SMALLEST_PIECE_BYTES and (held := os.fstat(file.fileno()).st_size) < self._size_bytes:
                try:
                    os.posix_fallocate(file.fileno(), held, min(piece, self._size_bytes - held))
                except OSError:
                    piece //= 2
        if self._spare_files and not os.path.exists(self._spare_files / str(SPARE_FILES - 1)):
            with contextlib.suppress(OSError):
                self._spare_files.mkdir(mode=0o700, exist_ok=True)
                for number in range(SPARE_FILES):
                    (self._spare_files / str(number)).touch(0o600)

    def spend_on(self, write: Callable[[], T]) -> T:
        """Repeats `write` while it finds the disk full, freeing twice as much each time, until nothing is left."""
        piece = SMALLEST_PIECE_BYTES
        while True:
            try:
                return write()
            except Exception as error:
                if not (self._means_full(error) and self._release(piece)):
                    raise
            piece = min(2 * piece, max(piece, self._size_bytes))

    def _release(self, size_bytes: int) -> bool:
        """Returns whether there was anything left to release."""
        with contextlib.suppress(OSError):
            usage, held = os.statvfs(self._path), self._path.stat().st_size
            if held and (usage.f_favail or not usage.f_files):
                os.truncate(self._path, max(0, held - size_bytes))
                return True
        for number in reversed(range(SPARE_FILES)):
            with contextlib.suppress(OSError):
                if self._spare_files:
                    (self._spare_files / str(number)).unlink()
                    return True
        return False
