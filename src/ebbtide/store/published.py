"""Reads a checkpoint's result, emitted values and arrays that were written in parts, in bounded memory."""

import threading
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import groupby
from typing import Any

import numpy as np
from msgspec import structs

from ebbtide.job import values
from ebbtide.job.output import Emitted, Placement
from ebbtide.job.tiles import ReadBytes, TiledArray, whole
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint_reader import READ_BYTES, CheckpointReader, OutputBatch
from ebbtide.store.chunks import INLINE_VALUE_BYTES, PAGE_BYTES, in_background, referenced
from ebbtide.store.manifest import FORMAT, Extent, Manifest
from ebbtide.store.redundancy import DamagedError

ALL_ITERATIONS = range(-1, 1 << 62)
SMALL_BYTES = 1024  # an outline holds arrays up to this size themselves
LOST_BYTE = 0xFF  # fills what cannot be read: NaN in a float, and -1 in a signed integer


@dataclass(frozen=True, slots=True)
class StoredValue:
    """An encoded value that is read only when it is needed."""

    size: int
    read: ReadBytes

    def load(self) -> Any:
        return values.loads(self.read(0, self.size))

    def held(self) -> "StoredValue":
        """The same value, read into memory now."""
        data = bytes(self.read(0, self.size))
        return StoredValue(self.size, lambda offset, length: data[offset : offset + length])

    def outline(self, read_arrays: ReadBytes | None = None) -> Any:
        """The value, with a `TiledArray` in place of each large array, which is left where it is."""

        def stand_in(dtype: np.dtype[Any], shape: tuple[int, ...], order: str, offset: int) -> Any:
            array = TiledArray.stored_whole(
                shape[:: -1 if order == "F" else 1], dtype, read_arrays or self.read, offset
            )
            if order == "F":  # files are written in C order, in which this array cannot be read a part at a time
                return array.read(whole(array.shape)).T
            return array if np.prod(shape) * dtype.itemsize > SMALL_BYTES else array.read(whole(shape))

        if self.size > SMALL_BYTES:
            head = self.read(0, min(self.size, values.head_length(self.read(0, SMALL_BYTES))))
            with suppress(TypeError, ValueError, AttributeError):  # a sparse matrix or a generator needs real arrays
                return values.outline(head, stand_in)
        return self.load()


@dataclass(frozen=True, slots=True)
class Record:
    """One value that a block emitted, or one part of an array that it wrote."""

    iteration: int
    block: int
    part: Placement | None
    value: StoredValue

    def __str__(self) -> str:
        what = f"part of {self.part.name}" if self.part else "output"
        return f"block {self.block}'s {what} in iteration {self.iteration}"


class Published:
    """The result and output of one checkpoint. Output damaged beyond repair is left out, and described in `losses`.

    `kept` is the job's `kept_output`: the output of checkpoints that were given up as damaged. The job has recomputed
    those iterations, but readers may have seen the first output, so that is what is returned.
    """

    def __init__(self, reader: CheckpointReader, manifest: Manifest | None, kept: Mapping[int, bytes] = {}) -> None:
        self._reader, self.manifest = reader, manifest or Manifest(FORMAT, 0, 0, [], None, b"")
        # A job that is not reproducible may end sooner the second time. What its `result` wrote must still be found.
        has_result = any(extent.kind == "result" for extent in self.manifest.extents)
        ends = [min(end, self.manifest.iteration) if has_result else end for end in kept]
        links = [*kept.values(), self.manifest.output_links]
        self._chains = list(zip([-1, *ends], [*ends, ALL_ITERATIONS.stop], links, strict=True))
        self.losses: dict[str, None] = {}
        self._lock = threading.Lock()
        # Values are read in order, so threads need at most the current batch and the one before it.
        self._cached_batch = lru_cache(2)(self._load_batch)

    def result(self) -> StoredValue:
        return self._piece(self.manifest.find("result"))

    def state(self, block: int) -> StoredValue:
        return self._piece(self.manifest.find("state", block))

    def emitted(self, iterations: range = ALL_ITERATIONS) -> Iterator[Record]:
        """The values from `Block.emit`: by iteration, then by block, then in the order emitted."""
        return (record for record in self._records(iterations) if record.part is None)

    def emitted_in_groups(self, iterations: range) -> Iterator[list[Record]]:
        """As `emitted`, with small values grouped so that each group is worth handing to a thread.

        Tiny values are read into memory here. They are spread over many batches, which threads would keep evicting from
        the cache.
        """
        group, size = [], 0
        for record in self.emitted(iterations):
            group.append(
                replace(record, value=record.value.held()) if record.value.size < INLINE_VALUE_BYTES else record
            )
            size += record.value.size
            if size >= PAGE_BYTES:
                yield group
                group, size = [], 0
        yield group

    def arrays(self, iterations: range = ALL_ITERATIONS, name: str | None = None) -> dict[str, dict[int, TiledArray]]:
        """The arrays from `Block.write`, or those of one name: by name, and then by iteration."""
        found: defaultdict[str, dict[int, TiledArray]] = defaultdict(dict)
        for iteration, records in groupby(self._records(iterations), key=lambda record: record.iteration):
            parts = defaultdict(list)
            for record in records:
                if record.part and name in (None, record.part.name):
                    parts[record.part.name].append((record.part, self.tolerant_reader(record), record.value.size))
            for each, its_parts in parts.items():
                found[each][iteration] = TiledArray.from_parts(iteration, its_parts)
        return dict(found)

    def newest_array(self, name: str) -> dict[int, TiledArray]:
        """As `arrays`, for only the last iteration that wrote this one. It reads no further back than it must."""
        for batch in self.batches():
            if found := [one.iteration for one in self._listed(batch) if one.part and one.part.name == name]:
                return self.arrays(range(max(found), max(found) + 1), name)[name]
        return {}

    def tolerant_reader(self, record: Record) -> ReadBytes:
        """Returns a reader of the record's value that fills damaged bytes with `LOST_BYTE`, and notes the loss."""

        def read(offset: int, length: int) -> Buffer:
            try:
                return record.value.read(offset, length)
            except DamagedError as error:
                self.losses[f"{length} bytes of {record}, which read as NaN or -1: {error}"] = None
                return bytes([LOST_BYTE]) * length

        return read

    def batches(self, since: int = -1) -> Iterator[OutputBatch]:
        """The batches of output, newest first, each narrowed to the iterations that no kept output overrides."""
        for start, stop, links in reversed(self._chains):
            for batch in self._reader.batches(links, max(since, start)):
                if (first := max(batch.first, start)) <= (last := min(batch.last, stop - 1)):
                    yield structs.replace(batch, first=first, last=last)

    def _records(self, iterations: range) -> Iterator[Record]:
        for batch in reversed(list(self.batches(iterations.start))):
            if batch.first < iterations.stop:
                wanted = (record for record in self._listed(batch) if record.iteration in iterations)
                yield from sorted(wanted, key=lambda record: (record.iteration, record.block))

    def _listed(self, batch: OutputBatch) -> Iterator[Record]:
        """The records hold no values, so that a list of them takes little memory."""
        between = f"from the checkpoints between iterations {max(batch.first, 0)} and {batch.last}"
        if batch.lost:
            self.losses[f"the output {between}: {batch.lost}"] = None
        extents = tuple(batch.extents)
        for number, (extent, listed) in enumerate(zip(extents, self._batch(extents), strict=True)):
            if isinstance(listed, DamagedError):
                self.losses[f"one worker's output, block {extent.block}'s included, {between}: {listed}"] = None
                continue
            for place, one in enumerate(listed):
                if batch.first <= one.iteration <= batch.last:
                    inline = StoredValue(len(one.value), partial(self._read_inline, extents, number, place))
                    yield Record(one.iteration, one.block, one.part, self._value(one.value, inline))

    def _piece(self, extent: Extent) -> StoredValue:
        inline = StoredValue(extent.length, self._reader.ranges_of(extent))
        return self._value(inline.read(0, extent.length), inline) if extent.length <= READ_BYTES else inline

    def _value(self, data: Buffer, inline: StoredValue) -> StoredValue:
        """`data` is either a reference to the value, or the value, which `inline` reads."""
        span = referenced(data)
        return StoredValue(span.length, partial(self._reader.chunks.read, span)) if span else inline

    def _read_inline(self, extents: tuple[Extent, ...], number: int, place: int, offset: int, length: int) -> Buffer:
        listed = self._batch(extents)[number]
        if isinstance(listed, DamagedError):
            raise listed
        return memoryview(listed[place].value)[offset : offset + length]

    def _batch(self, extents: tuple[Extent, ...]) -> list[list[Emitted] | DamagedError]:
        with self._lock:
            return self._cached_batch(extents)

    def _load_batch(self, extents: tuple[Extent, ...]) -> list[list[Emitted] | DamagedError]:
        def load(extent: Extent) -> list[Emitted] | DamagedError:
            try:
                return self._reader.records(extent)
            except DamagedError as error:
                return error

        return list(in_background(partial(load, extent) for extent in extents))
