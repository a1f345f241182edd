"""Holds what a worker's ranks have printed, until a checkpoint takes it. It has no I/O and no clock."""

import heapq

from msgspec import Struct, msgpack

from ebbtide.job.printed import SPOOLED, Printout
from ebbtide.store.manifest import Piece
from ebbtide.store.printed import as_pieces

SPOOL_BYTES = 16 << 20  # once a worker holds this much, it goes to the store without waiting for a checkpoint
_RECORD_BYTES = 128  # about what a `Printout` takes in memory, beside its data


class _Position(Struct, array_like=True):
    """How far one rank has printed."""

    offsets: dict[int, int] = {}  # by stream
    at: float = 0.0


_Packed = tuple[_Position, list[Printout]]


class Transcript:
    """One worker's unsaved output, and each of its ranks' positions in their streams."""

    def __init__(self, attempt: int, task: int) -> None:
        self._attempt, self._task = attempt, task
        self._positions: dict[int, _Position] = {}
        self._uncut: list[Printout] = []  # by time
        self._unspooled: list[Printout] = []  # those of them that are neither in the store nor on their way
        self._unspooled_bytes = 0
        self._last_cut: list[Piece] = []

    def add(self, rank: int, stream: int, data: bytes, unix_time: float) -> Printout:
        """Returns the record, to be shown live."""
        position = self._positions.setdefault(rank, _Position())
        # Readers sort by time, so a rank's must not fall, even on a host whose clock is behind.
        position.at = max(position.at, unix_time)
        printout = Printout(rank, stream, position.offsets.get(stream, 0), data, position.at, self._attempt, self._task)
        position.offsets[stream] = printout.end
        self._uncut.append(printout)
        self._unspooled.append(printout)
        self._unspooled_bytes += weight(printout)
        return printout

    def take_for_spool(self) -> list[Printout]:
        """Empty until there is enough. The records are still held, so a checkpoint or a move never waits for them."""
        if self._unspooled_bytes < SPOOL_BYTES:
            return []
        taken, self._unspooled, self._unspooled_bytes = self._unspooled, [], 0
        return taken

    def on_spooled(self, taken: list[Printout], references: list[Printout]) -> None:
        """A rank's records are either all still here, or have all left with a checkpoint or with the rank."""
        stored = set(map(id, taken))
        ranks = {one.rank for one in self._uncut if id(one) in stored}
        kept = [one for one in self._uncut if id(one) not in stored] + [one for one in references if one.rank in ranks]
        self._hold(sorted(kept, key=lambda one: one.at), self._unspooled)

    def cut(self) -> list[Piece]:
        """Takes all output for the worker's part of a checkpoint. Call it at the boundary, before any `pack`."""
        self._last_cut = as_pieces(list(self._uncut))
        self._hold([], [])
        return list(self._last_cut)

    def pack(self, rank: int) -> bytes:
        """What must go with the rank, in a move or a checkpoint: its position, and its output since the last `cut`."""
        packed: _Packed = self._positions.get(rank, _Position()), [one for one in self._uncut if one.rank == rank]
        return msgpack.encode(packed)

    def unpack(self, rank: int, packed: bytes) -> None:
        """The rank has arrived, or is restored. One that starts afresh needs no call."""
        self._positions[rank], printouts = msgpack.decode(packed, type=_Packed)
        unspooled = self._unspooled + [one for one in printouts if one.stream != SPOOLED]
        self._hold(list(heapq.merge(self._uncut, printouts, key=lambda one: one.at)), unspooled)

    def forget(self, rank: int) -> None:
        """The rank has been packed for a move."""
        self._positions.pop(rank, None)
        self._hold(*([one for one in held if one.rank != rank] for held in (self._uncut, self._unspooled)))

    def unsaved(self) -> list[Piece]:
        """For `store_unsaved`, when the job fails. It has the last cut too, whose checkpoint may never be whole."""
        return self._last_cut + as_pieces(list(self._uncut))

    def _hold(self, uncut: list[Printout], unspooled: list[Printout]) -> None:
        self._uncut, self._unspooled, self._unspooled_bytes = uncut, unspooled, sum(map(weight, unspooled))


def weight(printout: Printout) -> int:
    return len(printout.data) + _RECORD_BYTES
