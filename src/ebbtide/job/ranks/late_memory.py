"""The buffers that the job's compiled code allocates in a hook, and keeps in memory from the build.

Such is the work space that an object sizes at its first use. A buffer travels only if nothing about it is in doubt:
the job's own code has allocated it, its pointer is to its start, and it holds no address other than of such buffers.
A C++ vector's two further pointers go with it.
"""

from collections.abc import Callable, Container
from typing import NamedTuple

from ebbtide.job.ranks import heap, own_memory
from ebbtide.job.ranks.heap import Words

NAME = "memory that compiled code allocated after the build"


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
        self._numbers, self._memory = dict(built), heap.Heap()

    def take(self, holder: int, words: Words, places: list[int], its_own: Container[int]) -> bool:
        """Whether the addresses at these places can travel. `its_own` are the allocations that it was built with."""
        queue = [(holder, words, places)]
        for holder, words, places in queue:  # which grows meanwhile
            ends: set[int] = set()
            for place in (one for one in places if one not in ends):
                if not self._is_buffer(start := int(words[place]), its_own):
                    return False
                size = used = own_memory.size_of(start) or 0
                offsets = [one - start for one in words[place : place + 3].tolist()]
                if offsets[2:] == [size] and 0 <= offsets[1] <= size:
                    ends, used = {place + 1, place + 2}, offsets[1]
                else:
                    offsets = [0]
                if start not in self._numbers:
                    self._numbers[start] = ~len(self.contents)
                    self.contents[start] = heap.view(start, size).tobytes()
                    inner = heap.words_of(self.contents[start][: used & -8])
                    queue.append((self._numbers[start], inner, heap.addresses(inner)))
                self.links += [Link(holder, place + at, self._numbers[start], one) for at, one in enumerate(offsets)]
        return True

    def _is_buffer(self, start: int, its_own: Container[int]) -> bool:
        if not own_memory.is_own(start, heap.size_at(start) or 0) or self._memory.is_cached(start):
            return False
        number = self._numbers.get(start, -1)
        return number in its_own if number >= 0 else not own_memory.owner_of(start)


def make(contents: dict[int, bytes], allocate: Callable[[int, int], int]) -> dict[int, int]:
    """New buffers with the saved contents. Returns their sizes by their starts."""
    made = {}
    for former, data in contents.items():
        heap.view(start := allocate(len(data), former), len(data))[:] = data
        own_memory.note(start, len(data))
        made[start] = len(data)
    return made
