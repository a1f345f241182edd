"""Checks the records as they are loaded, and mends a damaged copy of them from another. Both backends build on this.

Each stored value begins with a checksum of its key and contents. One more record, which every atomic step rewrites,
holds the XOR of all the others' checksums, so a record that is missing or out of date shows too. Releases before 0.5.0
stored neither, and the first load adds them.
"""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from functools import reduce
from operator import xor

import xxhash

from ebbtide.store.records import DamagedRecordsError, RecordsError, Step, split

DIGEST = ".digest"
_CHECKED = b"\xc1"  # neither MessagePack, JSON nor zlib begins with this byte
_HEADER_BYTES = 9

Copy = Mapping[str, bytes]


class CheckedTerm(ABC):
    """The `load` and `commit` of a leader term. The first `least` of the backend's `copies` are read at every load."""

    def __init__(self, copies: int, least: int) -> None:
        self._copies, self._least = copies, least
        self._checksums: dict[str, int] | None = None  # None while it is not known what the store holds
        self._digest = 0
        self._turn = asyncio.Lock()

    @abstractmethod
    async def read_copy(self, number: int) -> Copy:
        """All that one copy holds. Raises `RecordsError` if it cannot be read at present."""

    @abstractmethod
    async def write_steps(self, steps: Sequence[Step]) -> None:
        """Writes to every copy, with the guarantees of `Leadership.commit`."""

    async def load(self, prefix: str) -> dict[str, bytes]:
        async with self._turn:
            return {key: value for key, value in (await self._load()).items() if key.startswith(prefix)}

    async def commit(self, *parts: Mapping[str, bytes | None]) -> None:
        steps = [step for writes in parts for step in split(writes)]
        async with self._turn:
            if self._checksums is None:
                await self.write_steps([[]])  # after this, an abandoned commit can no longer land
                await self._load()
            checksums, self._checksums = self._checksums, None
            assert checksums is not None
            for step in steps:
                for place, (key, value) in enumerate(step):
                    self._digest ^= checksums.pop(key, 0)
                    if value is not None:
                        checksums[key] = _checksum(key, value)
                        self._digest ^= checksums[key]
                        step[place] = key, _stored(value, checksums[key])
                step.append((DIGEST, _stored_digest(self._digest)))
            await self.write_steps(steps)
            self._checksums = checksums

    async def _load(self) -> dict[str, bytes]:
        copies, failure = await self._read_enough()
        whole = next(filter(_is_whole, copies), None)
        stored = whole or _merged(copies)
        records = {key: value[_HEADER_BYTES:] for key, value in stored.items() if key != DIGEST}
        checksums = {key: _stated_checksum(stored[key]) for key in records}
        self._digest = reduce(xor, checksums.values(), 0)
        digest = _stored_digest(self._digest)
        damaged = [] if whole else sorted({key for copy in copies for key in copy} - {*stored, DIGEST})
        if damaged or stored.get(DIGEST, digest) != digest:
            if failure:
                raise RecordsError(f"a copy of the records is damaged, and another cannot be read: {failure}")
            self._checksums = checksums
            raise DamagedRecordsError(records, damaged)
        wanted = {**stored, DIGEST: digest}
        if wrong := {key for copy in copies if copy != wanted for key, _ in copy.items() ^ wanted.items()}:
            steps = split({key: records.get(key) for key in wrong - {DIGEST}})
            mends = [[(key, stored.get(key)) for key, _ in step] for step in steps]
            await self.write_steps([*mends, [(DIGEST, digest)]])
        self._checksums = checksums
        return records

    async def _read_enough(self) -> tuple[list[Copy], RecordsError | None]:
        """Reads copies until one is whole. Also returns why a further copy could not be read, if one could not."""
        copies, failure = [await self.read_copy(number) for number in range(self._least)], None
        for number in range(self._least, self._copies):
            if any(map(_is_whole, copies)) or not any(value.startswith(_CHECKED) for value in copies[0].values()):
                break
            try:
                copies.append(await self.read_copy(number))
            except RecordsError as error:
                failure = error
        return copies, failure


def _checksum(key: str, value: bytes) -> int:
    return xxhash.xxh3_64_intdigest(value, seed=xxhash.xxh3_64_intdigest(key.encode()))


def _stored(value: bytes, checksum: int) -> bytes:
    return _CHECKED + checksum.to_bytes(_HEADER_BYTES - 1) + value


def _stored_digest(digest: int) -> bytes:
    value = digest.to_bytes(_HEADER_BYTES - 1)
    return _stored(value, _checksum(DIGEST, value))


def _stated_checksum(stored: bytes) -> int:
    return int.from_bytes(stored[1:_HEADER_BYTES])


def _is_sound(key: str, stored: bytes) -> bool:
    return stored.startswith(_CHECKED) and _stated_checksum(stored) == _checksum(key, stored[_HEADER_BYTES:])


def _is_whole(copy: Copy) -> bool:
    digest = reduce(xor, (_stated_checksum(stored) for key, stored in copy.items() if key != DIGEST), 0)
    return copy.get(DIGEST) == _stored_digest(digest) and all(map(_is_sound, copy, copy.values()))


def _merged(copies: Sequence[Copy]) -> Copy:
    """Each record's first sound copy. With no digest they are an earlier release's, and get their checksums here."""
    is_old = not any(DIGEST in copy for copy in copies)
    merged = {}
    for copy in reversed(copies):
        for key, stored in copy.items():
            if _is_sound(key, stored):
                merged[key] = stored
            elif is_old and not stored.startswith(_CHECKED):
                merged[key] = _stored(stored, _checksum(key, stored))
    return merged
