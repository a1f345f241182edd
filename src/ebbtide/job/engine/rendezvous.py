"""Large messages, which are copied once, straight from the sender's arrays to the receiver's.

This is MPI's rendezvous protocol: the sender leaves its memory unchanged until the receiver has read it. `Spans` says
which bytes make up a message at either end. A `RendezvousMessage` is the message on its way, as the receiver sees it.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.values import Buffer

OnRead = Callable[[float], None]  # takes the seconds that were spent on a copy that MPI would have made as well


def address_of(view: Buffer) -> int:
    address: int = np.frombuffer(view, np.uint8).__array_interface__["data"][0]
    return address


class Spans:
    """Stretches of memory that, laid end to end, hold one message."""

    def __init__(self, buffers: Sequence[Buffer]) -> None:
        self._buffers = buffers
        self.nbytes = sum(map(len, buffers))

    def views(self) -> list[memoryview]:
        return [memoryview(buffer) for buffer in self._buffers]

    def table(self) -> NDArray[np.uint64]:
        """The address and the length of each stretch, as the kernel takes them."""
        return np.array([(address_of(buffer), len(buffer)) for buffer in self._buffers], np.uint64)


class SegmentedArrays:
    """Equal arrays, one for each of a worker's blocks, that an all-to-all cuts into segments of `segment_bytes`."""

    def __init__(self, arrays: Sequence[memoryview], segment_bytes: int) -> None:
        self.arrays, self.segment_bytes = arrays, segment_bytes
        self.addresses = np.array([address_of(array) for array in arrays], np.uint64)


class Segments(Spans):
    """What one worker sends to another in an all-to-all: a segment for each source block and each destination block.

    The sender takes all the segments of one array, then of the next. So the receiver fills one segment in each array
    before it fills a second in any.
    """

    def __init__(self, segmented: SegmentedArrays, segments: Sequence[int], by_array: bool) -> None:
        self._segmented, self._by_array, size = segmented, by_array, segmented.segment_bytes
        self.nbytes = len(segmented.arrays) * len(segments) * size
        adjacent = (by_array or len(segmented.arrays) == 1) and list(segments) == list(
            range(segments[0], segments[-1] + 1)
        )
        self._offsets = [segment * size for segment in (segments[:1] if adjacent else segments)]
        self._length = size * len(segments) if adjacent else size

    def views(self) -> list[memoryview]:
        arrays, offsets, length = self._segmented.arrays, self._offsets, self._length
        if self._by_array:
            return [array[offset : offset + length] for array in arrays for offset in offsets]
        return [array[offset : offset + length] for offset in offsets for array in arrays]

    def table(self) -> NDArray[np.uint64]:
        starts = self._segmented.addresses[:, None] + np.array(self._offsets, np.uint64)
        table = np.empty((starts.size, 2), np.uint64)
        table[:, 0], table[:, 1] = starts.ravel("C" if self._by_array else "F"), self._length
        return table


class SpanWriter:
    """Writes a stream of bytes into some spans, from their start."""

    def __init__(self, spans: Spans) -> None:
        self._views = iter(spans.views())
        self._rest = memoryview(b"")  # of the view that is being filled

    def write(self, data: Buffer) -> None:
        data, rest = memoryview(data), self._rest
        while len(data) > len(rest):
            if len(rest):
                rest[:] = data[: len(rest)]
            data, rest = data[len(rest) :], next(self._views)
        if len(data):
            rest[: len(data)] = data
        self._rest = rest[len(data) :]


class RendezvousMessage(ABC):
    """A message whose bytes are still with its sender, or on their way."""

    nbytes: int

    @abstractmethod
    def read_into(self, target: Spans, then: OnRead) -> None:
        """Fill the start of `target`, now or later, and then call `then`. A message is read only once."""


class ZeroCopySend(RendezvousMessage):
    """A rendezvous message in the process that sent it. Whoever has read `spans` calls `release`."""

    def __init__(self, spans: Spans, release: Callable[[], None]) -> None:
        self.spans, self.nbytes, self.release = spans, spans.nbytes, release

    def read_into(self, target: Spans, then: OnRead) -> None:
        filler = SpanWriter(target)
        for view in self.spans.views():
            filler.write(view)
        self.release()
        then(0.0)
