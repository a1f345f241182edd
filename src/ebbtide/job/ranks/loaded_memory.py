"""The memory that a library has allocated as it loaded, and that cannot be copied, since no plain pointer leads to it.

It stays where it is, and the blocks take turns with it as they do with static variables.
"""

from collections.abc import Mapping
from typing import NamedTuple

from ebbtide.job.ranks import allocations, allocator_calls, fortran, heap, own_memory
from ebbtide.job.ranks.allocations import Allocations, Root
from ebbtide.job.ranks.allocator_calls import AllocatorCalls
from ebbtide.job.ranks.heap import Heap, Span

_MOST_FROM_NEW, _MOST_BYTES_FROM_NEW = 1000, 64 << 10  # each is copied at every switch


class Pinned(NamedTuple):
    name: str  # the same in every process
    start: int
    size: int
    is_listed: bool

    def is_freed(self, memory: Heap) -> bool:
        """Only code other than the job's can have freed it."""
        start, size = self.start, self.size
        is_there = allocator_calls.is_marked(start, size) if self.is_listed else heap.size_at(start) == size
        return not is_there or memory.is_cached(start)


def pin(
    roots: Mapping[Root, int], users: set[int], others: list[Span], calls: AllocatorCalls, paths: list[str]
) -> list[Pinned]:
    """Finds such memory of these libraries. From now on, no pointer is followed into it.

    `users` has the allocations that the user's own variables lead to.
    """
    is_others, listed = heap.overlap_test(others), calls.allocations(paths).items()
    sizes = {at: size for at, size in listed if not (is_others(at, at + size) or calls.is_another_threads(at))}
    from_new = {at: sizes.pop(at) for at in list(filter(calls.is_from_new, sizes))}
    if not sizes or sizes.keys() <= set(Allocations(roots, others, may_point_within=lambda at, _: at in sizes).starts):
        return []
    hidden = {("", "", start): start for start in sizes}
    # A pointer that lies outside its own allocation may even equal the start of another.
    found = Allocations({**roots, **hidden}, others, may_point_within=lambda at, _: at in sizes)
    others = others + _foreign(found, calls, paths)
    found = Allocations({**roots, **hidden}, others, may_point_within=lambda at, _: at in sizes)
    small = {at: size for at, size in from_new.items() if at in users and size <= _MOST_BYTES_FROM_NEW}
    sizes |= small if len(small) <= _MOST_FROM_NEW else {}
    # Or it may lie within another, and must not be moved to a copy of that.
    pinned = sizes.keys() | _pointed_into(found)
    allocations.pinned.update(pinned)
    words = [(byte // 8, value) for (_, _, byte), value in roots.items()]
    words += [word for first in found.first for word in heap.candidates_in(first)]
    copied = [one for one in found.pointers if found.starts[one.target] not in pinned]
    followed = {found.starts[one.target] + one.offset for one in copied}
    allocations.strays.update(word for word in words if word[1] not in followed)
    named = [Pinned(f"<allocation {at} of its load>", *one, True) for at, one in enumerate(sizes.items(), 1)]
    for path, (start, end) in found.spans():
        if start not in sizes:
            named.append(Pinned(f"<behind {path[1:]}>", start, end - start, False))
    named = [one for one in named if one.start in pinned]
    allocator_calls.keep_for_good({one.start: one.size for one in named})
    return named


def _foreign(found: Allocations, calls: AllocatorCalls, paths: list[str]) -> list[Span]:
    """Those of the allocations that were there before the load, or that the loader has made for itself."""
    spans = [span for _, span in found.spans() if not own_memory.size_of(span[0])]
    if not spans or not (earlier := calls.earlier):
        return []
    loaders = set(Allocations({("", path, 0): fortran.open_loaded(path)._handle for path in paths}).starts)
    return [span for span in spans if span[0] in loaders or earlier.has(span[0])]


def _pointed_into(found: Allocations) -> set[int]:
    """The allocations into which a variable or another allocation points, without also pointing to the start."""
    links = [(found.roots[~one.holder][:2] if one.holder < 0 else one.holder, one) for one in found.pointers]
    plain = {(holder, one.target) for holder, one in links if not one.offset or holder == one.target}
    return {found.starts[one.target] for holder, one in links if (holder, one.target) not in plain}
