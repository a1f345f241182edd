"""Reads what a build has left in the buffers of its streams.

To flush them would change the job's files, since the next block's build may empty a file that this one has begun.
"""

import io
import os
from contextlib import suppress
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from ebbtide.job.ranks.background import is_building
from ebbtide.job.ranks.context import Context, process

_streams: WeakKeyDictionary[Context, WeakSet[Any]] = WeakKeyDictionary()


def noted(stream: Any) -> Any:
    """Every stream that the job opens passes here."""
    if is_building() and type(getattr(stream, "buffer", stream)) in (io.BufferedWriter, io.BufferedRandom):
        _streams.setdefault(process.current, WeakSet()).add(stream)
    return stream


def end_of(path: str) -> bytes:
    """What the current block has written beyond the end of the file."""
    status = os.stat(path)
    for stream in _streams.get(process.current, ()):
        with suppress(ValueError):  # it is closed or detached
            if os.path.samestat(os.fstat(stream.fileno()), status):
                offset, data = _buffered_in(stream)
                if data and (offset == status.st_size or "a" in stream.mode):
                    return data
    return b""


def _buffered_in(stream: Any) -> tuple[int, bytes]:
    """Flushes the stream into memory, and gives its buffer those bytes again. Returns them with their offset."""
    buffer, offsets, data = getattr(stream, "buffer", stream), list[int](), io.BytesIO()

    def write(piece: memoryview) -> int:
        offsets.append(buffer.raw.tell())
        buffer.raw.seek(len(piece), os.SEEK_CUR)
        return data.write(piece)

    buffer.raw.write = write
    try:
        stream.flush()
    finally:
        del buffer.raw.write
    if not offsets:
        return 0, b""
    position = buffer.tell()
    buffer.seek(offsets[0])
    buffer.write(data.getvalue())
    if buffer.tell() != position:
        buffer.seek(position)
    return offsets[0], data.getvalue()
