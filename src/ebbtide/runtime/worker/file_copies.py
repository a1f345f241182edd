"""Copies a worker's files for a checkpoint, and stores the copies while the job goes on.

At the boundary, the segments that the store lacks are copied to a staging file on the worker's own disk. So a slow or
absent store never holds the blocks up, and their later writes are no part of the checkpoint. If that disk has no room,
a little is kept in memory, and for more the blocks wait until it is stored.
"""

import os
import stat
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from pathlib import Path
from typing import IO

from msgspec import structs

from ebbtide.base.other_writers import may_have_writer
from ebbtide.job.values import checksum
from ebbtide.protocol.files import CarriedFile
from ebbtide.runtime.worker.carried_files import Packer
from ebbtide.runtime.worker.open_files import Patches
from ebbtide.store.blobs import Buffer, Objects
from ebbtide.store.chunks import ChunkReader, ChunkWriter, Span, in_background
from ebbtide.store.files import StoredFile

SEGMENT_BYTES = 4 << 20
SPARE_DISK_BYTES = 64 << 20  # staging leaves the job this much, and as much again as it has taken
MEMORY_BYTES = 16 << 20  # of one copy
# A write in the same tick of the file system's clock as the one before it may leave a file's times unchanged.
CLOCK_TICK_NS = 2_000_000_000
LEAST_LIVE_SHARE = 0.5  # a stream with less still in use is stored again, so that the old one can be deleted

Version = tuple[int, int, int, int]


def version_of(status: os.stat_result) -> Version:
    """Numbers that change when a file is written or replaced."""
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino


def checksum_of(path: str) -> str:
    """As the file's entry would have it."""
    with open(path, "rb") as file:
        return _joined(checksum([data]) for data in iter(partial(file.read, SEGMENT_BYTES), b""))


def older_checksum_of(path: str) -> str:
    """As an index of release 0.4.0 would have it."""
    with open(path, "rb") as file:
        return checksum(iter(partial(file.read, SEGMENT_BYTES), b""))


def _joined(checksums: Iterable[str]) -> str:
    return checksum([one.encode() for one in checksums])


@dataclass(eq=False)
class _Segment:
    checksum: str
    length: int
    span: Span | None = None  # once it is stored
    source: tuple[IO[bytes] | str, int] | bytes = b""  # until then: a staging file or a path, with an offset


@dataclass
class Source:
    """A file to copy. `entry` lacks the task, the checksum and the spans."""

    path: str
    entry: StoredFile
    version: Version
    is_open: bool = False
    patches: Patches = field(default_factory=list)
    target: bytes = b""  # of a symbolic link


@dataclass
class FileCopy:
    """All of a worker's files, as they were at one boundary."""

    files: list[tuple[StoredFile, list[_Segment]]] = field(default_factory=list)
    # The CPU time that any later checkpoint will take too. Copying new bytes is left out: waiting would not lessen it.
    cpu_s: float = 0.0
    copy_s: float = 0.0  # all the time that copying took

    @property
    def needs_originals(self) -> bool:
        """Whether the files must stay as they are until it is stored."""
        sources = (one.source for _, segments in self.files for one in segments)
        return any(isinstance(source, tuple) and isinstance(source[0], str) for source in sources)


class FileCopier:
    """Knows which segments the store has. `copy` runs at a boundary, and `store` and `fetch` in other threads."""

    def __init__(self, scratch: Path) -> None:
        self._scratch = scratch
        self._segments: dict[str, _Segment] = {}  # by checksum
        self._unchanged: dict[str, tuple[Version, list[_Segment]]] = {}  # by path
        self._lock = threading.Lock()

    def copy(self, sources: Iterable[Source]) -> FileCopy:
        copy, staging, settled_ns = FileCopy(), _Staging(self._scratch), time.time_ns()
        began, known = time.monotonic(), self._worth_keeping()
        unchanged, self._unchanged = self._unchanged, {}
        for source in sources:
            version, segments = unchanged.get(source.path, (None, []))
            is_settled = source.version[2] < settled_ns - CLOCK_TICK_NS and not source.is_open
            if source.is_open or version != source.version or not all(one.checksum in known for one in segments):
                # Stores through a memory map need not change a file's times.
                is_settled = is_settled and stat.S_ISREG(source.entry.mode) and not may_have_writer(source.path)
                try:
                    segments = list(self._read(source, known, staging, copy))
                except FileNotFoundError:  # a thread or a child program has just removed it
                    continue
                except PermissionError as error:
                    print(f"ebbtide: the file {source.entry.name} cannot be stored: {error.strerror}", file=sys.stderr)
                    continue
            if is_settled:
                self._unchanged[source.path] = source.version, segments
            copy.files.append((source.entry, segments))
        self._segments = {one.checksum: one for _, segments in copy.files for one in segments}
        copy.copy_s = time.monotonic() - began
        return copy

    def store(self, copy: FileCopy, objects: Objects, key: str, task: int, attempt: int) -> list[StoredFile]:
        """Blocks until the copy is durable, and returns its entries."""
        with self._lock:
            unstored = {one: None for _, segments in copy.files for one in segments if one.span is None}
            with ChunkWriter(objects, key) as writer:
                for segment in unstored:
                    writer.write(_contents(segment))
            offset = 0
            for segment in unstored:
                segment.span, segment.source = writer.span.part(offset, segment.length), b""
                offset += segment.length
        files = []
        for entry, segments in copy.files:
            whole, spans = _joined(one.checksum for one in segments), [one.span for one in segments]
            files.append(structs.replace(entry, seat=task, term=attempt, checksum=whole, spans=spans))
        return files

    def fetch(self, reader: ChunkReader, files: list[CarriedFile]) -> list[CarriedFile]:
        """Gives the files their contents. Raises `DamagedError`."""

        def read(span: Span) -> memoryview:
            segment = _Segment(checksum([part := reader.read(span)]), span.length, span)
            self._segments[segment.checksum] = segment
            return part

        parts = in_background(partial(read, span) for file in files for span in file.entry.spans)
        packer = Packer(self._scratch)
        return [packer.fill(file, islice(parts, len(file.entry.spans))) for file in files]

    def _worth_keeping(self) -> dict[str, _Segment]:
        live: Counter[str] = Counter()
        spans = {name: segment.span for name, segment in self._segments.items()}  # an upload may be setting them
        for span in filter(None, spans.values()):
            live[span.key] += span.length
        return {
            name: self._segments[name]
            for name, span in spans.items()
            if span is None or live[span.key] >= LEAST_LIVE_SHARE * span.stream_bytes
        }

    @staticmethod
    def _read(source: Source, known: dict[str, _Segment], staging: "_Staging", copy: FileCopy) -> Iterator[_Segment]:
        if source.target:
            name = checksum([source.target])
            yield known.setdefault(name, _Segment(name, len(source.target), source=source.target))
        if not stat.S_ISREG(source.entry.mode):
            return
        size = max([source.version[0], *(at + len(data) for at, data in source.patches)])
        with open(source.path, "rb") as file:
            for offset in range(0, size, SEGMENT_BYTES):
                began, length = time.thread_time(), min(SEGMENT_BYTES, size - offset)
                read = file.read(length)
                data = _patched(read, offset, length, source.patches)
                if (name := checksum([data])) in known:
                    copy.cpu_s += time.thread_time() - began if source.is_open else 0.0
                else:
                    where = staging.add(data) or ((source.path, offset) if data is read else bytes(data))
                    known[name] = _Segment(name, len(data), source=where)
                yield known[name]


class _Staging:
    """A file with no name, which is freed once all the segments in it are stored."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._size, self._in_memory = folder, 0, 0
        self._file: IO[bytes] | None = None

    def add(self, data: Buffer) -> tuple[IO[bytes], int] | bytes | None:
        """Returns None if there is no room to spare."""
        with suppress(OSError):
            disk = os.statvfs(self._folder)
            if disk.f_bavail * disk.f_frsize > SPARE_DISK_BYTES + self._size:
                self._file = self._file or tempfile.TemporaryFile(dir=self._folder, buffering=0)  # noqa: SIM115
                if os.pwrite(self._file.fileno(), data, offset := self._size) == len(data):
                    self._size += len(data)
                    return self._file, offset
        if self._in_memory + len(data) > MEMORY_BYTES:
            return None
        self._in_memory += len(data)
        return bytes(data)


def _patched(data: bytes, offset: int, length: int, patches: Patches) -> Buffer:
    """One segment, with the parts of the patches that fall in it."""
    within = [(at - offset, patch) for at, patch in patches if offset - len(patch) < at < offset + length]
    if not within:
        return data
    patched = bytearray(data.ljust(length, b"\0"))
    for at, patch in within:
        part = patch[max(-at, 0) : length - at]
        patched[max(at, 0) : max(at, 0) + len(part)] = part
    return patched


def _contents(segment: _Segment) -> bytes:
    if isinstance(segment.source, bytes):
        return segment.source
    file, offset = segment.source
    if not isinstance(file, str):
        return os.pread(file.fileno(), segment.length, offset)
    with open(file, "rb") as live:
        data = os.pread(live.fileno(), segment.length, offset)
    if checksum([data]) != segment.checksum:
        raise OSError(f"{file} changed before it was stored, and the worker's disk had no room for a copy of it")
    return data
