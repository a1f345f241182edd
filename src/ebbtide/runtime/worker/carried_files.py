"""The contents of files on their way to a working directory. Small ones are in memory, and the rest wait on disk."""

import io
import os
import secrets
import shutil
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO

from msgspec import structs

from ebbtide.job.ranks import reopening, rewriting, writers
from ebbtide.protocol.files import CarriedFile
from ebbtide.store.blobs import Buffer

MEMORY_BYTES = 16 << 20  # for the contents of all the files of one move or restore
PIECE_BYTES = 4 << 20


class Packer:
    """Gives their contents to the files of one move or restore. `folder` is the worker's own."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._room = folder, MEMORY_BYTES
        self._copies: dict[str, Path] = {}

    def _fits_in_memory(self, size: int) -> bool:
        fits = size <= self._room
        self._room -= size * fits
        return fits

    def take(self, file: CarriedFile, path: str, remove: bool) -> CarriedFile:
        mode = os.stat(path).st_mode
        if not mode & stat.S_IRUSR:
            os.chmod(path, stat.S_IMODE(mode) | stat.S_IRUSR)
        if self._fits_in_memory(os.path.getsize(path)):
            data = Path(path).read_bytes()
            if remove:
                os.unlink(path)
            return structs.replace(file, data=data)
        staged = self._new_place()
        if remove:
            os.rename(path, staged)
        elif path in self._copies:
            os.link(self._copies[path], staged)
        else:
            self._copies[path] = shutil.copyfile(path, staged)
        return structs.replace(file, staged=staged.name)

    def fill(self, file: CarriedFile, pieces: Iterable[Buffer]) -> CarriedFile:
        """Of a stored file."""
        if not stat.S_ISREG(file.entry.mode) or self._fits_in_memory(file.entry.size):
            return structs.replace(file, data=b"".join(pieces))
        with open(staged := self._new_place(), "wb") as destination:
            destination.writelines(pieces)
        return structs.replace(file, staged=staged.name)

    def _new_place(self) -> Path:
        return self._folder / f"carried-{secrets.token_hex(8)}"


def drain(folder: Path, names: Iterable[str]) -> Iterator[tuple[str, bytes]]:
    """Each staged file in pieces. It is then removed."""
    for name in names:
        with open(folder / name, "rb") as file:
            yield from ((name, piece) for piece in iter(partial(file.read, PIECE_BYTES), b""))
        os.unlink(folder / name)


def add_piece(folder: Path, name: str, piece: Buffer) -> None:
    with open(folder / Path(name).name, "ab") as file:
        file.write(piece)


def remove(path: str) -> None:
    """A folder stays unless it is empty."""
    with suppress(OSError):
        os.rmdir(path) if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink(path)


class Unpacker:
    """Reads the contents of files that have arrived. `folder` is the worker's own."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def size(self, file: CarriedFile) -> int:
        return os.path.getsize(self._folder / file.staged) if file.staged else len(file.data)

    def agrees_with(self, file: CarriedFile, path: str) -> bool:
        """Whether the shorter of the two is the beginning of the other."""
        with self.open(file) as one, open(path, "rb") as other:
            while (piece := one.read(PIECE_BYTES)) and (others := other.read(PIECE_BYTES)):
                if piece[: len(others)] != others[: len(piece)]:
                    return False
        return True

    def lengthen(self, path: str, file: CarriedFile) -> None:
        """Adds what `file` has beyond the end of the one at `path`."""
        with self.open(file) as source, open(path, "ab") as destination:
            source.seek(destination.tell())
            shutil.copyfileobj(source, destination)

    def write(self, path: str, file: CarriedFile, is_last_use: bool = True) -> None:
        """Writes in place, since the build may have opened or mapped the file."""
        entry = file.entry
        os.makedirs(os.path.dirname(path), exist_ok=True)
        if os.path.lexists(path):
            status = os.lstat(path)
            has_links = stat.S_ISREG(status.st_mode) and status.st_nlink > 1
            is_shared = has_links and (rewriting.is_shared(path) or path not in writers.in_use())
            if stat.S_ISREG(status.st_mode) and stat.S_ISREG(entry.mode) and not is_shared:
                os.chmod(path, stat.S_IMODE(status.st_mode) | stat.S_IWUSR)
            elif not (stat.S_ISDIR(status.st_mode) and stat.S_ISDIR(entry.mode)):
                remove(path)
        if stat.S_ISDIR(entry.mode):
            os.makedirs(path, exist_ok=True)
            os.chmod(path, stat.S_IMODE(entry.mode) | stat.S_IRWXU)
            return
        if stat.S_ISLNK(entry.mode):
            os.symlink(file.data, os.fsencode(path))
            return
        if file.staged and is_last_use and not os.path.exists(path):
            os.rename(self._folder / file.staged, path)
        else:
            reopening.put(path, partial(self._fill, file))
            if is_last_use:
                self.discard(file)
        os.chmod(path, stat.S_IMODE(entry.mode))
        os.utime(path, ns=(entry.modified_ns, entry.modified_ns))

    def discard(self, file: CarriedFile) -> None:
        if file.staged:
            (self._folder / file.staged).unlink(missing_ok=True)

    def _fill(self, file: CarriedFile, path: str) -> None:
        with self.open(file) as source:
            reopening.overwrite(path, source)

    def open(self, file: CarriedFile) -> BinaryIO:
        return open(self._folder / file.staged, "rb") if file.staged else io.BytesIO(file.data)
