"""Lets the memory travel that a build has allocated, but to which no plain pointer leads.

Its pointer is disguised, as in a list of XORs, or lies outside it, as for an array that is indexed from a block's first
global row. Such an allocation is named by its size and its place among the build's calls of `malloc`.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping

from ebbtide.job.ranks import heap
from ebbtide.job.ranks.allocations import Allocations, Root
from ebbtide.job.ranks.allocator_calls import AllocatorCalls
from ebbtide.job.ranks.heap import Span


def follow(
    roots: Mapping[Root, int], arrays: list[Span], views: Iterable[Span], calls: AllocatorCalls, loaded: Container[int]
) -> Allocations:
    """`arrays` and `views` are memory that Python carries. `loaded` is what libraries allocated as they were loaded."""
    found, sizes = Allocations(roots, arrays), calls.allocations()
    is_viewed = heap.overlap_test([*arrays, *views])
    reached = set(found.starts)
    listed = {start: size for start, size in sizes.items() if start in reached or not is_viewed(start, start + size)}
    if listed.keys() <= reached:
        return found
    # A pointer that lies outside its own allocation lies within another, which is not the same in every build.
    plain = {found.starts[one.target] for one in found.pointers if not one.offset}
    hidden = {start: size for start, size in listed.items() if start not in plain}
    counts, places, named = Counter(hidden.values()), Counter[int](), {}
    for start, size in hidden.items():
        places[size] += 1
        name = f"a hidden pointer to {size} bytes that the build allocated ({places[size]} of {counts[size]})"
        named["", name, 0] = start
    is_own = (lambda start: start in sizes or start in loaded) if calls.lists_all() else None
    return Allocations({**named, **roots}, arrays, may_point_within=is_own)
