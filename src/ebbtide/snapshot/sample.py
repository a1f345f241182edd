"""A sample is a part of one rank's memory, which stands for what all ranks of its job have in common.

Ranks that were forked from templates have the same libraries at the same addresses, so most of their pages are equal.
A sample is only a guess, and may be read while its rank runs: one of its pages is used only where the hashes agree.
"""

import os

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from ebbtide.snapshot import runs
from ebbtide.snapshot.head import KnownFile, Mapping, Stored, decode
from ebbtide.snapshot.image import HASH, PAGE_BYTES, Image, Numbers
from ebbtide.snapshot.runs import NOWHERE, Mask

MOST_BYTES = 32 << 20
_MOST_BYTES_OF_A_MAPPING = 16 << 20  # a heap begins with the libraries' data, and goes on with the job's
_NOT_INHERITED = {"gd", "dp", "hg"}  # flags of mappings


class Layout(Struct, frozen=True):
    """The head of a sample's image."""

    mappings: list[Mapping]
    stored: list[KnownFile]  # as in `Head`
    runs: bytes


class Outline(Struct, frozen=True):
    """Tells a rank's old owner which pages the new one has already."""

    name: bytes
    runs: bytes  # whose slots are places in `hashes`
    hashes: bytes

    def covers(self, numbers: Numbers) -> Mask:
        return np.not_equal(self._places(numbers), NOWHERE)

    def agrees(self, numbers: Numbers, hashes: NDArray[np.void]) -> Mask:
        """For pages that it covers."""
        own = np.frombuffer(self.hashes, HASH).take(self._places(numbers))
        halves = np.equal(own.view(np.uint64), hashes.view(np.uint64))
        return np.logical_and(halves[::2], halves[1::2])

    def _places(self, numbers: Numbers) -> Numbers:
        return runs.look_up(numbers, *runs.split(self.runs))


class Sample:
    def __init__(self, image: Image) -> None:
        self.layout, self.pages = msgspec.msgpack.decode(image.head, type=Layout), image.pages
        self.numbers, self.slots = runs.split(self.layout.runs)
        places = runs.join(self.numbers, np.arange(len(self.numbers)))
        self.outline = Outline(os.urandom(16), places.tobytes(), image.hashes(self.slots).tobytes())

    @classmethod
    def of_saved_rank(cls, image: Image) -> "Sample":
        head = decode(image.head)
        mappings = list(filter(is_ordinary, head.main_process.mappings))
        numbers, slots = runs.split(head.main_process.runs)
        chosen = choose(mappings, numbers)
        layout = Layout(mappings, head.stored, runs.join(numbers[chosen], slots[chosen]).tobytes())
        return cls(msgspec.structs.replace(image, head=msgspec.msgpack.encode(layout)))


def is_ordinary(mapping: Mapping) -> bool:
    """Whether it is private memory in small pages, or a library, which a process can as well inherit as make."""
    is_private = mapping.permissions[3] == "p" and _NOT_INHERITED.isdisjoint(mapping.flags.split())
    return is_private and mapping.open_file is None and (mapping.source is None or isinstance(mapping.source, Stored))


def choose(mappings: list[Mapping], numbers: Numbers) -> Mask:
    """Which of a process's pages a sample should have. Those of the smallest mappings come first."""
    bounds = np.searchsorted(numbers, np.array([(each.start, each.end) for each in mappings]) // PAGE_BYTES).tolist()
    chosen, room = np.zeros(len(numbers), bool), MOST_BYTES // PAGE_BYTES
    for first, end in sorted(bounds, key=lambda bound: bound[1] - bound[0]):
        count = min(end - first, room, _MOST_BYTES_OF_A_MAPPING // PAGE_BYTES)
        chosen[first : first + count], room = True, room - count
    return chosen
