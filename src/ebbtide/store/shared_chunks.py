"""Lets a machine's workers fetch their job's base image once. It is most of what each of them restores."""

import fcntl
import shutil
from contextlib import suppress
from pathlib import Path

import xxhash

from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, Span, page_checksums
from ebbtide.store.redundancy import DamagedError

MOST_BYTES = 64 << 20  # a longer stream is mostly one rank's own data
LEAST_FREE_BYTES = 1 << 30  # these copies only save time, so they must not take room that the job's own files need


def read_shared(reader: ChunkReader, folder: Path, stream: Span, part: Span) -> memoryview:
    """Reads a part of one chunk of the stream. The first worker leaves the whole chunk in `folder` for the others."""
    start = part.offset - part.offset % CHUNK_BYTES
    chunk = stream.part(start, min(CHUNK_BYTES, stream.length - start))
    if _is_tight(folder.parent):
        shutil.rmtree(folder, ignore_errors=True)
        return reader.read(part)
    with suppress(OSError, DamagedError):  # the disk may be full, or the damage may lie outside the part
        folder.mkdir(exist_ok=True)
        with open(folder / xxhash.xxh3_128_hexdigest(chunk.checksums), "a+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(0)
            if page_checksums(data := memoryview(file.read())) != chunk.checksums:
                data = reader.read(chunk)
                file.truncate(0)
                file.write(data)
            return data[part.offset - start :][: part.length]
    return reader.read(part)


def _is_tight(folder: Path) -> bool:
    with suppress(OSError):
        return shutil.disk_usage(folder).free < LEAST_FREE_BYTES
    return True
