"""Large messages, which are copied once, straight from the sender's arrays to the receiver's.

The sender lends its memory, and leaves it unchanged until the receiver has read it. `Spans` says which bytes make up a
message at either end. A `Loan` is the message on its way, as the receiver sees it.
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


class Tiled:
    """Equal arrays, one for each of a worker's blocks, that an all-to-all cuts into tiles of `tile_bytes`."""

    def __init__(self, arrays: Sequence[memoryview], tile_bytes: int) -> None:
        self.arrays, self.tile_bytes = arrays, tile_bytes
        self.addresses = np.array([address_of(array) for array in arrays], np.uint64)


class Tiles(Spans):
    """What one worker sends to another in an all-to-all: a tile for each source block and each destination block.

    The sender takes the tiles of one array after another. So the receiver fills one tile in each array, then the next.
    """

    def __init__(self, tiled: Tiled, tiles: Sequence[int], by_array: bool) -> None:
        self._tiled, self._by_array, size = tiled, by_array, tiled.tile_bytes
        self.nbytes = len(tiled.arrays) * len(tiles) * size
        adjacent = (by_array or len(tiled.arrays) == 1) and list(tiles) == list(range(tiles[0], tiles[-1] + 1))
        self._offsets = [tile * size for tile in (tiles[:1] if adjacent else tiles)]
        self._length = size * len(tiles) if adjacent else size

    def views(self) -> list[memoryview]:
        arrays, offsets, length = self._tiled.arrays, self._offsets, self._length
        if self._by_array:
            return [array[offset : offset + length] for array in arrays for offset in offsets]
        return [array[offset : offset + length] for offset in offsets for array in arrays]

    def table(self) -> NDArray[np.uint64]:
        starts = self._tiled.addresses[:, None] + np.array(self._offsets, np.uint64)
        table = np.empty((starts.size, 2), np.uint64)
        table[:, 0], table[:, 1] = starts.ravel("C" if self._by_array else "F"), self._length
        return table


class Filler:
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


class Loan(ABC):
    """A message whose bytes are still with its sender, or on their way."""

    nbytes: int

    @abstractmethod
    def read_into(self, target: Spans, then: OnRead) -> None:
        """Fill the start of `target`, now or later, and then call `then`. A loan is read only once."""


class Lent(Loan):
    """A loan in the process that made it. Whoever has read `spans` calls `give_back`."""

    def __init__(self, spans: Spans, give_back: Callable[[], None]) -> None:
        self.spans, self.nbytes, self.give_back = spans, spans.nbytes, give_back

    def read_into(self, target: Spans, then: OnRead) -> None:
        filler = Filler(target)
        for view in self.spans.views():
            filler.write(view)
        self.give_back()
        then(0.0)
