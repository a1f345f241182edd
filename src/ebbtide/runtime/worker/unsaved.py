"""What a worker's ranks have printed and emitted since the last checkpoint.

A rank's share moves with the rank, and leaves with the next checkpoint. So it is published once, and in order.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable

import msgspec
from msgspec import Struct

from ebbtide.job.output import Emitted
from ebbtide.job.printed import STDOUT, Printout
from ebbtide.launcher.interface import Printed
from ebbtide.runtime.transcript import Transcript
from ebbtide.store.manifest import Piece


class _Share(Struct, frozen=True, array_like=True):
    """What goes with one rank. A checkpoint stores it as a piece of the kind "position", with no output left in it."""

    emitted: list[Emitted]
    transcript: bytes
    checksum: int


class UnsavedOutput:
    def __init__(self, attempt: int, task: int) -> None:
        self.transcript = Transcript(attempt, task)
        self.checksums: defaultdict[int, int] = defaultdict(int)  # by rank, of all its standard output so far
        self._emitted: defaultdict[int, list[Emitted]] = defaultdict(list)

    def add_emitted(self, record: Emitted) -> None:
        self._emitted[record.block].append(record)

    def add_printed(self, printed: Printed, unix_time: float) -> Printout:
        if printed.stream == STDOUT:
            self.checksums[printed.rank] = zlib.crc32(printed.data, self.checksums[printed.rank])
        return self.transcript.add(printed.rank, printed.stream, printed.data, unix_time)

    def pack(self, rank: int) -> bytes:
        """Removes the share of a rank that moves away."""
        share = _Share(self._emitted.pop(rank, []), self.transcript.pack(rank), self.checksums.pop(rank, 0))
        self.transcript.forget(rank)
        return msgspec.msgpack.encode(share)

    def unpack(self, rank: int, packed: memoryview) -> None:
        share = msgspec.msgpack.decode(packed, type=_Share)
        self._emitted[rank], self.checksums[rank] = share.emitted, share.checksum
        self.transcript.unpack(rank, share.transcript)

    def take(self, ranks: Iterable[int] = ()) -> list[Piece]:
        """Removes all output, as pieces of a checkpoint. It adds the positions of `ranks`, for a restore."""
        emitted, pieces = [record for records in self._emitted.values() for record in records], self.transcript.cut()
        self._emitted.clear()
        if emitted:
            pieces.append(Piece("output", emitted[0].block, memoryview(msgspec.msgpack.encode(emitted))))
        for rank in ranks:
            share = _Share([], self.transcript.pack(rank), self.checksums[rank])
            pieces.append(Piece("position", rank, memoryview(msgspec.msgpack.encode(share))))
        return pieces
