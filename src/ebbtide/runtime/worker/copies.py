"""Gives a worker's ranks to keepers, and gets them back. Calls block.

A keeper holds a rank as its *body*, which is its pages or else its state, followed by a label with all the rest.
"""

import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from ebbtide.copies.client import Keepers
from ebbtide.copies.keeper import Get, KeeperError, Put, Stamp
from ebbtide.job.values import checksum
from ebbtide.launcher.interface import RankCopy
from ebbtide.protocol.peer import HOLDERS, KeepOrder
from ebbtide.snapshot.image import PAGE_BYTES, Image, MappedFile
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint import KeptRank
from ebbtide.store.images import SavedRank, runs_of
from ebbtide.store.redundancy import DamagedError

_SAMPLE_EVERY = 61  # pages; a prime, so that the rows of an array do not hide its changes
_LEAST_UNCHANGED = 0.25  # of the sample. With less, hashing every page would cost more than it saves


class _Label(Struct, frozen=True, array_like=True):
    head: bytes = b""
    files: list[MappedFile] = []
    record: bytes = b""
    variables: bytes | None = None


@dataclass(frozen=True)
class _Hashes:
    """Of one rank's pages, in one copy."""

    stamp: Stamp
    sample: NDArray[np.void]
    pages: NDArray[np.void] | None  # only while much of the rank stays the same


@dataclass
class Written:
    """What has become of a worker's ranks in one copy."""

    ranks: list[KeptRank]
    refusals: dict[str, str]  # by machine. A keeper that fails for one rank is not asked for the next
    cpu_s: float = 0.0  # of the worker and of the keepers


class CopyWriter:
    """Sends one worker's ranks to their keepers, copy after copy."""

    def __init__(self, keepers: Keepers, task: int) -> None:
        self._keepers, self._task = keepers, task
        self._hashes: dict[int, _Hashes] = {}  # by rank, of the last copy

    def write(self, stamp: Stamp, copies: Sequence[RankCopy], order: KeepOrder) -> Written:
        written, before, self._hashes = Written([], {}), self._hashes, {}
        began_s = time.thread_time()
        for copy in copies:
            body, label = _encode(copy)
            last = before.get(copy.rank)
            self._hashes[copy.rank] = hashes = _hash(stamp, body, last)
            put = Put(stamp, copy.rank, len(body) + len(label), checksum([body, label]), order.recorded)
            if last and last.pages is not None and hashes.pages is not None:
                put = structs.replace(put, base=last.stamp, changed=_changed(hashes.pages, last.pages, put.size))
            holders: list[str] = []
            for machine, address in order.keepers.items():
                if len(holders) < HOLDERS and machine not in written.refusals:
                    try:
                        written.cpu_s += self._put(machine, address, put, body, label)
                        holders.append(machine)
                    except KeeperError as error:
                        written.refusals[machine] = str(error)
            facts = len(body), put.checksum, copy.saved is not None
            written.ranks.append(KeptRank(copy.rank, stamp, self._task, holders, *facts))
        if written.refusals:  # perhaps over a damaged base
            self._hashes = {}
        written.cpu_s += time.thread_time() - began_s
        return written

    def _put(self, machine: str, address: str, put: Put, body: memoryview, label: bytes) -> float:
        def contents(has_base: bool) -> list[Buffer]:
            return [*(body[start:end] for start, end in put.changed), label] if has_base else [body, label]

        return self._keepers.put(machine, address, put, contents)


def read_kept(keepers: Keepers, addresses: Mapping[str, str], kept: KeptRank) -> RankCopy:
    """Asks the rank's holders in the order of `addresses`. Raises `DamagedError` if none has it intact."""
    causes = dict.fromkeys(kept.holders, "it is gone")
    for machine in filter(causes.__contains__, addresses):
        try:
            data = keepers.get(machine, addresses[machine], Get(kept.stamp, kept.rank))
        except KeeperError as error:
            causes[machine] = str(error)
            continue
        if checksum([data]) == kept.checksum:
            return _decode(kept, data)
        causes[machine] = "its copy fails its checksum"
    raise DamagedError(f"no machine has rank {kept.rank} ({'; '.join(map(': '.join, causes.items()))})")


def with_own_memory(copy: RankCopy) -> RankCopy:
    """The next capture overwrites a rank's pages, and may come while these are still on their way to the store."""
    if copy.saved is None:
        return copy
    image = copy.saved.image
    pages = np.frombuffer(image.pages, np.uint8).copy().data
    return replace(copy, saved=structs.replace(copy.saved, image=Image(image.head, pages, image.files)))


def _encode(copy: RankCopy) -> tuple[memoryview, bytes]:
    if saved := copy.saved:
        body, label = saved.image.pages, _Label(saved.image.head, saved.image.files, saved.record)
    else:
        assert copy.state is not None
        body, label = copy.state, _Label(variables=None if copy.variables is None else bytes(copy.variables))
    return body, msgspec.msgpack.encode(label)


def _decode(kept: KeptRank, data: memoryview) -> RankCopy:
    body, label = data[: kept.body_bytes], msgspec.msgpack.decode(data[kept.body_bytes :], type=_Label)
    if kept.is_image:
        return RankCopy(kept.rank, SavedRank(Image(label.head, body, label.files), record=label.record))
    return RankCopy(kept.rank, None, body, None if label.variables is None else memoryview(label.variables))


def _hash(stamp: Stamp, body: memoryview, last: _Hashes | None) -> _Hashes:
    """Most solvers change all their memory between two copies. A sample shows that for a sixtieth of the cost."""
    sample = _page_hashes(body, _SAMPLE_EVERY)
    is_steady = last is None or _unchanged(sample, last.sample).sum() >= _LEAST_UNCHANGED * len(sample)
    return _Hashes(stamp, sample, _page_hashes(body, 1) if is_steady else None)


def _page_hashes(body: memoryview, every: int) -> NDArray[np.void]:
    starts = range(0, len(body) - PAGE_BYTES + 1, every * PAGE_BYTES)
    return np.frombuffer(b"".join([xxh3_128_digest(body[at : at + PAGE_BYTES]) for at in starts]), "V16")


def _unchanged(hashes: NDArray[np.void], earlier: NDArray[np.void]) -> NDArray[np.bool_]:
    same: NDArray[np.bool_] = hashes[: len(earlier)] == earlier[: len(hashes)]
    return same


def _changed(hashes: NDArray[np.void], earlier: NDArray[np.void], size: int) -> list[tuple[int, int]]:
    """The last range has all that follows the pages which both copies have."""
    same = _unchanged(hashes, earlier)
    ranges = [(first * PAGE_BYTES, end * PAGE_BYTES) for first, end in runs_of(np.flatnonzero(~same))]
    return [*ranges, (len(same) * PAGE_BYTES, size)]
