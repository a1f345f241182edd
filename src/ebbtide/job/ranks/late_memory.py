"""The buffers that the job's compiled code allocates in a hook, and keeps in memory from the build.

Such is the work space that an object sizes at its first use. A buffer travels only if nothing about it is in doubt:
the job's own code has allocated it, its pointer is to its start, and it holds no address other than of C++ vectors.
A vector's two further pointers go with it.
"""

import mmap
from collections.abc import Container
from typing import NamedTuple

from ebbtide.job.ranks import heap, own_memory
from ebbtide.job.ranks.heap import Words, libc
from ebbtide.job.ranks.losses import LostError

NAME = "memory that compiled code allocated after the build"
_MOST_BUFFERS = 256  # of a block. More would take longer at every save than starting again does once
_MOST_PLAIN = 16  # in one allocation
_PACKED_BYTES = 64 << 10  # of each buffer are searched for unaligned pointers
_ALIGNMENT, _TRIED_BYTES = 64, 1 << 30  # of which hardly a page is touched


class Link(NamedTuple):
    """A pointer. Its two ends are the numbers of the build's allocations, or `~n` for the nth buffer."""

    holder: int
    word: int
    target: int
    offset: int


class Buffers:
    """Those that one save finds. `built` has the numbers of the build's allocations, by their starts."""

    def __init__(self, built: dict[int, int]) -> None:
        self.links: list[Link] = []
        self.contents: dict[int, bytes] = {}  # by start
        self.plain: set[int] = set()  # the starts of those that are not vectors
        self._numbers, self._memory = dict(built), heap.Heap()

    def take(self, holder: int, words: Words, places: list[int], its_own: Container[int]) -> bool:
        """Whether the addresses at these places can travel. `its_own` are the allocations that it was built with."""
        queue, most_plain = [(holder, words, places)], len(self.plain) + _MOST_PLAIN
        for holder, words, places in queue:  # which grows meanwhile
            ends: set[int] = set()
            for place in (one for one in places if one not in ends):
                if not self._is_buffer(start := int(words[place]), its_own):
                    return False
                size = used = own_memory.size_of(start) or 0
                offsets = [one - start for one in words[place : place + 3].tolist()]
                if offsets[2:] == [size] and 0 <= offsets[1] <= size:
                    ends, used = {place + 1, place + 2}, offsets[1]
                elif holder < 0 or len(self.plain) >= most_plain:  # a table of pointers may be sorted by address
                    return False
                else:
                    offsets = [0]
                    self.plain.add(start)
                if start not in self._numbers:
                    if len(self.contents) >= _MOST_BUFFERS:
                        return False
                    self._numbers[start] = ~len(self.contents)
                    self.contents[start] = heap.view(start, size).tobytes()
                    if _has_packed_address(self.contents[start][: min(used, _PACKED_BYTES)]):
                        return False
                    inner = heap.words_of(self.contents[start][: used & -8])
                    queue.append((self._numbers[start], inner, heap.addresses(inner)))
                self.links += [Link(holder, place + at, self._numbers[start], one) for at, one in enumerate(offsets)]
        return True

    def _is_buffer(self, start: int, its_own: Container[int]) -> bool:
        if not own_memory.is_own(start, heap.size_at(start) or 0) or self._memory.is_cached(start):
            return False
        number = self._numbers.get(start, -1)
        return number in its_own if number >= 0 else not own_memory.owner_of(start)


def _has_packed_address(data: bytes) -> bool:
    shifted = b"".join(data[at:][: len(data[at:]) & -8] for at in range(1, 8))
    words = heap.words_of(shifted)
    return any(words[at] >= heap.LEAST_HIGH for at in heap.addresses(words))


def make(contents: dict[int, bytes], plain: Container[int]) -> dict[int, int]:
    """New buffers with the saved contents. Returns their sizes by their starts."""
    made = {}
    for former, data in contents.items():
        start = _allocate(len(data), former)
        if (start - former) % _ALIGNMENT and former in plain and len(data) > _ALIGNMENT // 2:
            raise LostError(f"{NAME} cannot be aligned as it was")
        heap.view(start, len(data))[:] = data
        own_memory.note(start, len(data))
        made[start] = len(data)
    return made


def _allocate(size: int, former: int) -> int:
    """If it can, at the same distance from a boundary, since code may round the pointer up at each use."""
    boundary, tried = min(former & -former, mmap.PAGESIZE), list[int]()
    size = (size + 23 & -16 | 16) - 8  # so that each of a row of chunks lies at another distance
    libc.free(libc.malloc(size + 2 * mmap.PAGESIZE))  # after which glibc takes this size from the heap, if it ever does
    while (
        (start := libc.memalign(16 if len(tried) > 1 else boundary, size))
        and (start - former) % _ALIGNMENT
        and size * (len(tried) - 4) < _TRIED_BYTES
    ):
        tried.append(start)
    for one in tried:
        libc.free(one)
    if not start:
        raise MemoryError
    return int(start)
