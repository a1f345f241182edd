"""Tells whether the same pointers lead to the same objects in two builds, though those were allocated in another order.

They do not if a table is sorted or hashed by address. On one thread, nothing else explains another order. Threads
allocate in no order, so their objects are also compared by what the two builds have put in them.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from ebbtide.job.ranks import heap, own_memory


class Built(NamedTuple):
    """An allocation as one build has made it."""

    place: int  # see `own_memory.places_in_order`
    start: int
    digest: int
    is_from_thread: int


class Pair(NamedTuple):
    """Two that the same pointers lead to. The first two fields are numbers of the saved build."""

    number: int
    holder: int
    saved: Built
    here: Built


def digests(contents: Iterable[bytes], pointers: Sequence[tuple[int, ...]], holders: list[int]) -> list[int]:
    """Of each allocation with what it leads to. `holders` has, for each, the one through which it was found."""
    masked = [memoryview(bytearray(one)).cast("Q") for one in contents]
    links = [one for one in pointers if one[0] >= 0 and one[1] < len(masked[one[0]])]
    for holder, word, _, offset, _ in links:
        masked[holder][word] = offset + 1
    is_in_file = heap.overlap_test((low, high) for low, high, _, name in heap.mappings() if name.startswith("/"))
    for words in masked:
        for at, value in heap.candidates_in(words.tobytes()):
            words[at] -= heap.library_at(value)[1] if is_in_file(value, value + 1) else 0
    own = [xxh3_64_intdigest(words.tobytes().rstrip(b"\0")) for words in masked]
    deep = own.copy()
    for holder, word, target, *_ in sorted(links, reverse=True):
        deep[holder] = hash((deep[holder], word, (deep if holders[target] == holder else own)[target]))
    return [one % (1 << 63) for one in deep]


def swapped(
    pairs: list[Pair], saved: Iterable[int], here: Iterable[int], is_overwritten: Callable[[Pair], bool]
) -> Iterator[Pair]:
    """Those that have changed places with others, and all that they hold. It takes all digests of the two builds.

    That does no harm if the restore overwrites all that differs, as it does in the work space of threads.
    """
    counts = Counter(saved)
    counts.subtract(here)
    found, holders = set[int](), set[int]()
    for one in reversed(pairs):  # a holder comes before what it holds
        old, new = one.saved.digest, one.here.digest
        if old != new and counts[old] == counts[new] == 0 and (one.number in holders or not is_overwritten(one)):
            found.add(one.number)
            holders.add(one.holder)
    for one in pairs:
        if one.number in found or one.holder in found:
            found.add(one.number)
            yield one


def reordered(pairs: list[Pair], written: Container[int], are_comparable: bool) -> Iterator[Pair]:
    """One of each size that may have been ordered by address. `are_comparable` says that both have digests."""
    kinds: dict[int | None, list[Pair]] = {}
    for one in sorted(one for one in pairs if one.number in written and min(one.saved.place, one.here.place) >= 0):
        kinds.setdefault(own_memory.size_of(one.here.start), []).append(one)
    are_alike = are_comparable and all(one.saved.digest == one.here.digest for one in pairs)
    for kind in filter(_is_reordered, kinds.values()):
        if not any(one.saved.is_from_thread or one.here.is_from_thread for one in kind):
            is_explained = False
        elif own_memory.threaded:  # whose memory may hold their ids, times and locks, so only `swapped` tells
            is_explained = True
        else:
            are_distinct = len({one.here.digest for one in kind}) == len(kind)
            is_explained = are_alike and (are_distinct or not _has_sorted_table(kind))
        if not is_explained:
            yield kind[0]


def _is_reordered(pairs: list[Pair]) -> bool:
    places = sorted((one.saved.place, one.here.place) for one in pairs)
    return any(first[1] > second[1] for first, second in pairwise(places))


def _has_sorted_table(kind: list[Pair]) -> bool:
    """Whether a table of them is reordered, and sorted by address in both builds."""
    tables: dict[int, list[Pair]] = {}
    for one in kind:
        tables.setdefault(max(one.holder, -1), []).append(one)
    return any(_is_sorted(one) and _is_reordered(one) for one in (kind, *tables.values()))


def _is_sorted(table: list[Pair]) -> bool:
    steps = ((a.saved.start < b.saved.start, a.here.start < b.here.start) for a, b in pairwise(table))
    return len({rises for step in steps for rises in step}) == 1
