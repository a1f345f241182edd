"""What a worker's ranks have printed and emitted since the last checkpoint.

A rank's share moves with the rank, and leaves with the next checkpoint. So it is published once, and in order.
"""

from collections import defaultdict

import msgspec
from msgspec import Struct

from ebbtide.job.output import Emitted
from ebbtide.launcher.interface import Printed
from ebbtide.store.checkpoint import Piece


class _Share(Struct, array_like=True):
    emitted: list[Emitted] = []
    printed: list[Printed] = []


class UnsavedOutput:
    def __init__(self) -> None:
        self._by_rank: defaultdict[int, _Share] = defaultdict(_Share)

    def add_emitted(self, record: Emitted) -> None:
        self._by_rank[record.block].emitted.append(record)

    def add_printed(self, printed: Printed) -> None:
        self._by_rank[printed.rank].printed.append(printed)

    def pack(self, rank: int) -> bytes:
        """Removes the share of a rank that moves away."""
        return msgspec.msgpack.encode(self._by_rank.pop(rank, _Share()))

    def unpack(self, rank: int, packed: memoryview) -> None:
        self._by_rank[rank] = msgspec.msgpack.decode(packed, type=_Share)

    def take(self) -> list[Piece]:
        """Removes everything, as pieces of a checkpoint."""
        shares, self._by_rank = self._by_rank.values(), defaultdict(_Share)
        emitted = [record for share in shares for record in share.emitted]
        return [Piece("output", emitted[0].block, memoryview(msgspec.msgpack.encode(emitted)))] if emitted else []
