"""Cuts a message that is too long for its road into `peer.Slice` messages, and joins those again."""

from collections import defaultdict

import msgspec

from ebbtide.protocol.peer import PeerMessage, Slice

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(PeerMessage).decode


def sliced(encoded: bytes, most_bytes: int) -> list[bytes]:
    """The encoded message itself, or encoded slices of it that each hold `most_bytes`."""
    if len(encoded) <= most_bytes:
        return [encoded]
    view = memoryview(encoded)
    return [
        _encode(Slice(view[start : start + most_bytes], start + most_bytes >= len(view)))
        for start in range(0, len(view), most_bytes)
    ]


class Joiner:
    """Holds the slices that have come by one kind of road, by sender."""

    def __init__(self) -> None:
        self._joined: defaultdict[int, bytearray] = defaultdict(bytearray)

    def add(self, seat: int, piece: Slice) -> PeerMessage | None:
        """Returns the message, once it is whole."""
        self._joined[seat] += piece.data
        return _decode(self._joined.pop(seat)) if piece.last else None

    def forget(self, seat: int) -> None:
        self._joined.pop(seat, None)
