"""Reads how far an etcd member's write-ahead log reaches, without starting etcd.

A segment is a run of frames: eight bytes of length, then a protobuf record of (1) kind, (2) a running CRC-32C and (3)
data. Like etcd, we stop at the first frame that is torn.
"""

import functools
from collections.abc import Iterator
from pathlib import Path

import google_crc32c

from ebbtide.store.servers.etcd.admission import Position

_ENTRY, _CRC_SEED, _SNAPSHOT = 2, 4, 5


def last_position(folder: Path) -> Position | None:
    """None if there is no log."""
    segments = sorted(folder.glob("*.wal"))
    if not segments:
        return None
    entry, snapshot = None, Position(0, 0)
    for segment in reversed(segments):  # the newest may have only just been cut
        status = segment.stat()
        entry, newest_snapshot = _scan(segment, status.st_ino, status.st_ctime_ns)
        snapshot = max(snapshot, newest_snapshot)
        if entry is not None:
            break
    # A snapshot from the leader can lie beyond every entry.
    return max(entry or snapshot, snapshot)


@functools.lru_cache(maxsize=4)
def _scan(segment: Path, _inode: int, _changed_ns: int) -> tuple[Position | None, Position]:
    entry, snapshot = None, Position(0, 0)
    for kind, data in _records(segment.read_bytes()):
        if kind == _ENTRY:  # a later entry overwrites earlier ones from its index on, so the last one written counts
            numbers, _ = _fields(data)
            entry = Position(numbers.get(2, 0), numbers.get(3, 0))
        elif kind == _SNAPSHOT:
            numbers, _ = _fields(data)
            snapshot = max(snapshot, Position(numbers.get(2, 0), numbers.get(1, 0)))
    return entry, snapshot


def _records(segment: bytes) -> Iterator[tuple[int, bytes]]:
    at, crc = 0, 0
    while length := int.from_bytes(segment[at : at + 7], "little"):
        padding, start = int.from_bytes(segment[at + 7 : at + 8]) & 7, at + 8
        try:
            numbers, data = _fields(segment[start : start + length])
        except ValueError:
            return
        kind = numbers.get(1, 0)
        crc = numbers.get(2, 0) if kind == _CRC_SEED else google_crc32c.extend(crc, data)
        if crc != numbers.get(2):
            return
        yield kind, data
        at = start + length + padding


def _fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """A protobuf message's numbers by field, and its last run of bytes."""
    numbers, data, at = {}, b"", 0
    while at < len(message):
        tag, at = _varint(message, at)
        value, at = _varint(message, at)
        if tag & 7 == 0:
            numbers[tag >> 3] = value
        elif tag & 7 == 2:
            data, at = message[at : at + value], at + value
        else:
            raise ValueError("unexpected wire type")
    return numbers, data


def _varint(message: bytes, at: int) -> tuple[int, int]:
    value = 0
    for count, byte in enumerate(message[at : at + 10]):
        value |= (byte & 0x7F) << (7 * count)
        if byte < 0x80:
            return value, at + count + 1
    raise ValueError("unfinished number")
