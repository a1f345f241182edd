"""The buffers that the job's compiled code allocates in a hook, and keeps in memory from the build.

Such is the work space that an object sizes at its first use. A buffer travels only if nothing about it is in doubt:
the job's own code has allocated it, its pointer is to its start, and it holds no address other than of C++ vectors.
A vector's two further pointers go with it. So do the links of a `std::map` or `std::set`, if all of them are sound.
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
_NODE_BYTES = 32  # before its value, a tree's node has a colour, its parent and its two children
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
        self._numbers, self._starts, self._memory = dict(built), list(built), heap.Heap()

    def take(self, holder: int, words: Words, places: list[int], its_own: Container[int]) -> bool:
        """Whether the addresses at these places can travel. `its_own` are the allocations that it was built with."""
        queue, most_plain = [(holder, words, places)], len(self.plain) + _MOST_PLAIN
        for holder, words, places in queue:  # which grows meanwhile
            ends: set[int] = set()
            for place in (one for one in places if one not in ends):
                if holder >= 0 and (nodes := self._take_tree(holder, words, place)):
                    ends = {place + 1, place + 2}
                    queue += nodes
                    continue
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

    def _take_tree(self, holder: int, words: Words, place: int) -> list[tuple[int, Words, list[int]]]:
        """If libstdc++ has the root of a tree there, takes its nodes. Returns them as holders of further addresses."""
        if not place or len(words) < place + 4:
            return []
        header, (root, first, last, count) = self._starts[holder] + 8 * (place - 1), words[place : place + 4].tolist()
        nodes, found = dict[int, bytes](), [(root, header)]
        for start, parent in found if count <= _MOST_BUFFERS - len(self.contents) else ():  # which grows meanwhile
            if start in nodes or start in self._numbers or len(found) > count or not self._is_buffer(start, ()):
                return []
            nodes[start] = data = heap.view(start, own_memory.size_of(start) or 0).tobytes()
            if len(data) <= _NODE_BYTES or len(data) % 8 or heap.word_at(start + 8) != parent:
                return []
            found += [(one, start) for one in heap.words_of(data)[2:4].tolist() if one]
        is_packed = any(_has_packed_address(data[_NODE_BYTES:][:_PACKED_BYTES]) for data in nodes.values())
        if len(nodes) != count or first not in nodes or last not in nodes or is_packed:
            return []
        numbers = {start: ~at for at, start in enumerate(nodes, len(self.contents))}
        self._numbers |= numbers
        self.contents |= nodes
        self.links += [Link(holder, at, numbers[one], 0) for at, one in enumerate((root, first, last), place)]
        self.links.append(Link(numbers[root], 1, holder, 8 * (place - 1)))
        holders = []
        for start, data in nodes.items():
            links = enumerate((its := heap.words_of(data))[1:4].tolist(), 1)
            self.links += [Link(numbers[start], at, numbers[one], 0) for at, one in links if one in nodes]
            holders.append((numbers[start], its, [4 + at for at in heap.addresses(its[4:])]))
        return holders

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
