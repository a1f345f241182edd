"""Takes what a rebuild writes to files outside the worker's folder, which the block's hooks may have changed since."""

import fcntl
import os
import posix
import shutil
import tempfile
from collections.abc import Container
from dataclasses import dataclass
from typing import BinaryIO, Literal

from ebbtide.job.ranks import reopening, temporary, writers

COMPRESSED = (".gz", ".bz2", ".xz")  # such a stream cannot be written over, but another may follow it
_PIECE_BYTES = 1 << 20

# How the real file gets a stand-in's contents, if it must.
Way = Literal["never", "over", "replace"]


@dataclass
class _StandIn:
    path: str
    way: Way


def _open(path: str, flags: int = os.O_RDONLY) -> BinaryIO:
    """Past all guards."""
    return open(posix.open(path, flags, 0o666), "wb" if flags else "rb")


def begins_with(path: str, beginning: str) -> bool:
    with _open(path) as whole, _open(beginning) as part:
        return all(whole.read(len(piece)) == piece for piece in iter(lambda: part.read(_PIECE_BYTES), b""))


class StandIns:
    """Those of one build, by the real files' paths."""

    def __init__(self) -> None:
        self._files: dict[str, _StandIn] = {}
        self._folder: tempfile.TemporaryDirectory[str] | None = None

    def __contains__(self, real: object) -> bool:
        return real in self._files

    def path(self, real: str, way: Way = "never") -> str:
        """Makes an empty one if there is none."""
        if real not in self._files:
            self._folder = self._folder or tempfile.TemporaryDirectory(dir=temporary.workers_folder())
            descriptor, path = tempfile.mkstemp(dir=self._folder.name)
            os.close(descriptor)
            self._files[real] = _StandIn(os.path.realpath(path), "never" if real.endswith(COMPRESSED) else way)
        return self._files[real].path

    def take(self, source: str, real: str) -> None:
        """In place of renaming one file to the other."""
        writers.flush(descriptors := writers.descriptors_of(source))
        shutil.copy(source, path := self.path(real, "replace"))
        posix.unlink(source)
        for descriptor in descriptors:
            reopening.point_at(descriptor, path)

    def leave(self) -> None:
        """The streams that are still open go on in the real files."""
        for real, one in self._files.items():
            writers.flush(descriptors := writers.descriptors_of(one.path))
            for descriptor in descriptors if os.path.exists(real) else ():
                if real.endswith(COMPRESSED):
                    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
                reopening.point_at(descriptor, real)

    def write_through(self, changed: Container[str] = ()) -> None:
        """A real file that lacks what the build wrote may be another job's. It gets that, unless it has `changed`."""
        for real, one in self._files.items():
            writers.flush(writers.descriptors_of(one.path))
            if one.way == "never" or real in changed or not os.path.isfile(real) or begins_with(real, one.path):
                continue
            target = real if one.way == "over" else f"{real}.{os.path.basename(one.path)}"
            with _open(one.path) as source, _open(target, os.O_WRONLY | os.O_CREAT) as file:
                shutil.copyfileobj(source, file)
            if target != real:
                shutil.copymode(one.path, target)
                posix.rename(target, real)

    def discard(self) -> None:
        self._files.clear()
        if self._folder:
            self._folder.cleanup()
            self._folder = None
