"""Lets the memory travel that a build has allocated, but to which no plain pointer leads.

Its pointer is disguised, as in a list of XORs, or lies outside it, as for an array that is indexed from a block's first
global row. Such an allocation is named by its size and its place among the build's calls of `malloc`.
"""

import secrets
from collections import Counter
from collections.abc import Container, Iterable, Mapping

from ebbtide.job.ranks import c_threads, compiled_modules, heap
from ebbtide.job.ranks.allocations import Allocations, Root
from ebbtide.job.ranks.allocator_calls import AllocatorCalls
from ebbtide.job.ranks.heap import Span

HIDDEN = "hidden pointer"  # in the name of each root that stands for one
Kind = tuple[int, int]  # of an allocation: its size, and the address of the code that has made it


def follow(
    roots: Mapping[Root, int], arrays: list[Span], views: Iterable[Span], calls: AllocatorCalls, loaded: Container[int]
) -> Allocations:
    """`arrays` and `views` are memory that Python carries. `loaded` has the pointers set as libraries loaded."""
    uses_python = compiled_modules.has_compiled_modules()
    found, sizes = Allocations(roots, arrays, through_arrays=uses_python, block=calls.number), calls.allocations()
    is_viewed = heap.overlap_test([*arrays, *views])
    reached = set(found.starts)
    listed = {start: size for start, size in sizes.items() if start in reached or not is_viewed(start, start + size)}
    if threads_own := {start for start in listed.keys() - reached if calls.is_another_threads(start)}:
        held = Allocations({("", "", one): one for one in c_threads.held_words() or ()}, arrays)
        for start in threads_own.intersection(held.starts):
            del listed[start]  # it is that thread's own, as its stack is
    if listed.keys() <= reached:
        return found
    # A pointer that lies outside its own allocation lies within another, which is not the same in every build.
    plain = {found.starts[one.target] for one in found.pointers if not one.offset}
    hidden = {start: size for start, size in listed.items() if start not in plain}
    is_own = (lambda start, address: start in sizes or address in loaded) if calls.lists_all() else None
    # What several threads may allocate at one place in the code has no order, and so no name that lasts.
    kinds = {start: (size, calls.made[start].caller) for start, size in listed.items()}
    threaded = {kind for start, kind in kinds.items() if calls.is_another_threads(start)}
    found = Allocations(
        {**_names(hidden, reached, kinds, threaded), **roots},
        arrays,
        may_point_within=is_own,
        through_arrays=uses_python,
        block=calls.number,
    )
    found.order = {start: size for start, size in listed.items() if kinds[start] not in threaded}
    return found


def _names(hidden: dict[int, int], reached: set[int], kinds: dict[int, Kind], threaded: set[Kind]) -> dict[Root, int]:
    counts = Counter(hidden.values())
    unordered = {(size, caller) for size, caller in threaded if counts[size] > 1}
    missed = {kinds[start] for start in hidden if start not in reached}
    counts, places = Counter(size for start, size in hidden.items() if kinds[start] not in unordered), Counter[int]()
    named: dict[Root, int] = {}
    for start, size in hidden.items():
        if kinds[start] not in unordered:
            places[size] += 1
            name = f"a {HIDDEN} to {size} bytes that the build allocated ({places[size]} of {counts[size]})"
            named["", name, 0] = start
        elif kinds[start] in missed:  # no other build has this root, so a change to its memory counts as lost
            name = f"one of the {HIDDEN}s to {size} bytes that threads allocated"
            named["", name, secrets.randbits(62)] = start
    return named
