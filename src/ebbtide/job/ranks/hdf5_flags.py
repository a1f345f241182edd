"""Makes a copy of an HDF5 file that is still open read as one that was closed.

A superblock of version 3 has flags that say that a writer has the file open, and HDF5 refuses a file that has them.
See "Disk Format: Level 0A" in the HDF5 file format specification.
"""

import struct

HEAD_BYTES = 64 << 10  # within which the superblock is looked for
_SIGNATURE = b"\x89HDF\r\n\x1a\n"
_VERSION, _OFFSET_BYTES, _FLAGS, _ADDRESSES = 8, 9, 11, 12
_WORD = 0xFFFFFFFF


def as_closed(start: bytes) -> bytes:
    """The first bytes of any file, less those flags if it has them."""
    at = 0  # or 512, or a higher power of two, after a block of the user's
    while at < len(start) and start[at : at + len(_SIGNATURE)] != _SIGNATURE:
        at = max(512, 2 * at)
    if len(start) <= at + _ADDRESSES or start[at + _VERSION] != 3 or not start[at + _FLAGS]:
        return start
    end = at + _ADDRESSES + 4 * start[at + _OFFSET_BYTES]
    if start[end : end + 4] != _lookup3(start[at:end]):
        return start
    superblock = start[at : at + _FLAGS] + b"\0" + start[at + _ADDRESSES : end]
    return start[:at] + superblock + _lookup3(superblock) + start[end + 4 :]


def _rotated(word: int, bits: int) -> int:
    return (word << bits | word >> 32 - bits) & _WORD


def _lookup3(data: bytes) -> bytes:
    """Bob Jenkins's hash, with which HDF5 checks its metadata."""
    state = [0xDEADBEEF + len(data) & _WORD] * 3
    for start in range(0, len(data), 12):
        words = struct.unpack("<3I", data[start : start + 12].ljust(12, b"\0"))
        state = [one + word & _WORD for one, word in zip(state, words, strict=True)]
        for turn, bits in enumerate((4, 6, 8, 16, 19, 4) if start + 12 < len(data) else ()):
            this, following, last = turn % 3, (turn + 1) % 3, (turn + 2) % 3
            state[this] = (state[this] - state[last] & _WORD) ^ _rotated(state[last], bits)
            state[last] = state[last] + state[following] & _WORD
    for turn, bits in enumerate((14, 11, 25, 16, 4, 14, 24)):
        this, last = (turn + 2) % 3, (turn + 1) % 3
        state[this] = (state[this] ^ state[last]) - _rotated(state[last], bits) & _WORD
    return struct.pack("<I", state[2])
