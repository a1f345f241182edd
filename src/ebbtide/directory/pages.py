"""Proves, page by page, that the bytes of a file elsewhere have come from the job's own writes.

Before each write a worker logs the checksum of the write's share of each page. It depends on nothing else in the page,
so neither another rank nor a stranger can get bytes into it. A later write may cover part of a share. So with each
share of less than a page go the bytes that it replaces, and the proof takes the later write off again.
"""

import os
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import BinaryIO, NamedTuple

import xxhash

PAGE_BYTES = 4096  # a kill cuts a write short only at a multiple of this in the file
_SUM_BYTES = 8
_HEAD = struct.Struct("<QQH8sH")  # of a share: its time, offset, length and checksum, and the length of what follows


class Logs(NamedTuple):
    """The fields' names are those of the files in a record."""

    made: bytes  # the checksums of whole pages
    shares: bytes


class _Share(NamedTuple):
    written_ns: int
    place: slice  # in its page
    checksum: bytes
    replaced: bytes  # without the zeros at its end

    def is_in(self, page: bytes | bytearray) -> bool:
        return xxhash.xxh3_64_digest(page[self.place]) == self.checksum


def read_page(file: BinaryIO, number: int) -> bytes:
    return os.pread(file.fileno(), PAGE_BYTES, number * PAGE_BYTES)


def logs_of(start: int, data: Iterable[bytes], old_page: Callable[[int], bytes] = lambda _: b"") -> tuple[Logs, int]:
    """What to log of a write of these bytes, and their number. `old_page` gives a page, by its number."""
    made, shares, at = bytearray(), b"", start
    for share in by_page(start, data):
        if len(share) == PAGE_BYTES:
            made += xxhash.xxh3_64_digest(share, at)
        else:
            replaced = old_page(at // PAGE_BYTES)[at % PAGE_BYTES :][: len(share)].rstrip(b"\0")
            shares += _HEAD.pack(time.time_ns(), at, len(share), xxhash.xxh3_64_digest(share), len(replaced)) + replaced
        at += len(share)
    return Logs(bytes(made), shares), at - start


class Writes:
    """All that the job's workers have logged of one file."""

    def __init__(self) -> None:
        self._made: set[bytes] = set()
        self._shares = defaultdict[int, list[list[_Share]]](list)  # by the page's offset, each log's in its order

    def add(self, logs: Logs) -> None:
        self._made.update(logs.made[at : at + _SUM_BYTES] for at in range(0, len(logs.made), _SUM_BYTES))
        found, at = defaultdict[int, list[_Share]](list), 0
        while at + _HEAD.size <= len(logs.shares):
            written_ns, start, length, checksum, kept = _HEAD.unpack_from(logs.shares, at)
            at, skipped = at + _HEAD.size + kept, start % PAGE_BYTES
            share = _Share(written_ns, slice(skipped, skipped + length), checksum, logs.shares[at - kept : at])
            found[start - skipped].append(share)
        for offset, shares in found.items():
            self._shares[offset].append(shares)

    def ends(self, start: int, size: int) -> set[int]:
        """The offsets from `start` on at which a write may have ended."""
        pages = range(start - start % PAGE_BYTES, size, PAGE_BYTES)
        ends = {page + share.place.stop for page in pages for log in self._shares.get(page, ()) for share in log}
        return {end for end in ends.union(pages) if end >= start}

    def explain(self, offset: int, page: bytes, olds: list[bytes]) -> bool:
        """Whether the writes can have made this page out of one of the `olds`, or out of a hole."""
        page, logs = page.ljust(PAGE_BYTES, b"\0"), self._shares.get(offset, [])
        if page in olds or xxhash.xxh3_64_digest(page, offset) in self._made:
            return True
        changes = [int.from_bytes(page, "little") ^ int.from_bytes(old, "little") for old in (*olds, b"")]
        unproved = bytearray(b"\xff" * PAGE_BYTES)

        def is_proved() -> bool:
            return not all(change & int.from_bytes(unproved, "little") for change in changes)

        for share in (share for log in logs for share in log if share.is_in(page)):
            unproved[share.place] = bytes(len(page[share.place]))
        for trusts_clocks in True, False:  # those of two hosts may differ. No order can prove too much.
            if is_proved():
                return True
            earlier, rest = bytearray(page), list(map(list, logs))
            while rest := list(filter(None, rest)):
                share = max(rest, key=lambda log: (trusts_clocks or log[-1].is_in(earlier), log[-1].written_ns)).pop()
                if share.is_in(earlier):
                    length = len(page[share.place])
                    unproved[share.place], earlier[share.place] = bytes(length), share.replaced.ljust(length, b"\0")
                    if xxhash.xxh3_64_digest(earlier, offset) in self._made:
                        return True
        return is_proved()


def by_page(start: int, data: Iterable[bytes]) -> Iterator[bytes]:
    """Splits what is written at `start` where the file's pages end."""
    rest, wanted = b"", PAGE_BYTES - start % PAGE_BYTES
    for part in data:
        rest, at = rest + part, 0
        while len(rest) - at >= wanted:
            yield rest[at : at + wanted]
            at, wanted = at + wanted, PAGE_BYTES
        rest = rest[at:]
    if rest:
        yield rest
