"""Says what an address is: whether this process has memory there, and which allocation of glibc's `malloc` holds it."""

import ctypes
import mmap
import os
from bisect import bisect_right
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ebbtide.job.ranks.context import memory_at

Words = NDArray[np.uint64]
Span = tuple[int, int]  # the first address, and the one after the last

LEAST_HIGH, LEAST_LOW, END = 1 << 32, 1 << 24, 1 << 48  # Python's heap has low addresses on some systems
_MOST_ASKED = 256  # beyond this many candidates, reading the list of mappings is quicker than asking about each
_MOST_INDEX, _SIMILAR_INDEX, _FEWEST_SIMILAR, _NEIGHBOUR_WORDS = 1 << 24, 1024, 4, 3
_WALKS = 5
_NO_RESERVE = 0x4000  # a flag of `mmap`
_IS_MAPPED, _IN_THREADS_HEAP = 2, 4  # flags in the header of a chunk
_CACHED_SIZES = [*range(24, 1040, 16)] * 7  # of the freed chunks that glibc keeps for each thread
_DATA_AT, _FLAGS_AT, _OWNS_DATA = 16, 64, 4  # in a NumPy array
_STDIO_MAGIC = b"\xad\xfb"  # in the flags of a C `FILE`

libc = ctypes.CDLL(None)
for _name, _arguments in {"sbrk": 1, "malloc": 1, "free": 1, "calloc": 2, "realloc": 2, "memalign": 2}.items():
    getattr(libc, _name).argtypes, getattr(libc, _name).restype = [ctypes.c_size_t] * _arguments, ctypes.c_size_t
libc.mprotect.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
libc.dlopen.restype = libc.pthread_getspecific.restype = ctypes.c_size_t
libc.mincore.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_char_p
IS_LOW = libc.sbrk(0) < LEAST_HIGH
_BELOW_ALL_MEMORY = (libc._handle if IS_LOW else min(libc._handle, libc.sbrk(0))) // 2  # that has high addresses
_memory = memory_at(8, END)
_diverted_to: list[Any] = []
mapped: dict[int, int] = {}  # by address: sizes of libraries' mappings and modules' states; 0 if partly unmapped
_words = _memory.cast("Q")


def view(start: int, size: int) -> memoryview:
    """As `memory_at`, which makes a new ctypes class for each size."""
    return _memory[start - 8 : start - 8 + size]


def word_at(address: int) -> int:
    return _words[address // 8 - 1]


def set_word(address: int, value: int) -> None:
    _words[address // 8 - 1] = value


def writable_slots(base: int, offsets: Iterable[int]) -> list[int]:
    """The addresses of words in a library's table of imports, which the loader may have made read-only."""
    slots, how = (base + offset for offset in offsets), mmap.PROT_READ | mmap.PROT_WRITE
    return [slot for slot in slots if not libc.mprotect(slot & -mmap.PAGESIZE, mmap.PAGESIZE, how)]


def overwrite(words: Iterable[tuple[int, int]]) -> None:
    """Sets each word, given by its address and value, though its page is read-only."""
    spans = mappings()
    for address, value in words:
        modes, page = spans[bisect_right(spans, (address, END)) - 1][2], address & -mmap.PAGESIZE
        how = mmap.PROT_READ | mmap.PROT_WRITE * ("w" in modes) | mmap.PROT_EXEC * ("x" in modes)
        if not libc.mprotect(page, mmap.PAGESIZE, how | mmap.PROT_WRITE):
            set_word(address, value)
            libc.mprotect(page, mmap.PAGESIZE, how)


def library_at(address: int) -> tuple[str, int]:
    """The path and the base of the library that holds the address. They are empty and 0 if none does."""
    libc.dladdr(ctypes.c_size_t(address), found := (ctypes.c_size_t * 4)())
    return os.fsdecode(ctypes.c_char_p(found[0]).value or b""), found[1]


def divert(base: int, offsets: Iterable[int], function: Any) -> None:
    """Makes a library call this ctypes function, or this address, in place of one that it imports, for good."""
    _diverted_to.append(function)
    for slot in writable_slots(base, offsets):
        set_word(slot, ctypes.cast(function, ctypes.c_void_p).value or 0)


def words_of(data: bytes | memoryview) -> Words:
    return np.frombuffer(data, np.uint64)


def is_address(value: int) -> bool:
    """Whether this process has memory there."""
    return 1 << 16 <= value < 1 << 56 and not libc.mincore(value & -mmap.PAGESIZE, 1, ctypes.create_string_buffer(1))


def is_pointer(value: int) -> bool:
    """A low number counts only if `malloc` gave it out."""
    return is_address(value) if value >= LEAST_HIGH else size_at(value) is not None


def candidates(words: Words, starts: ArrayLike = ()) -> NDArray[np.intp]:
    """The places of the words that may be addresses. `starts` has those where variables or allocations begin."""
    low = (words >= LEAST_LOW) & (words < libc.sbrk(0)) if IS_LOW else False
    places = np.flatnonzero((words >= LEAST_HIGH) & (words < END) | low)
    pairs = np.flatnonzero((words[places] >= LEAST_HIGH) & (words[places] % LEAST_HIGH < _MOST_INDEX))
    return np.delete(places, pairs[_are_indices(words, places[pairs], starts)]) if len(pairs) else places


def candidates_in(contents: bytes) -> list[tuple[int, int]]:
    """The places and values of an allocation's `candidates`."""
    if len(contents) <= 512:
        low = LEAST_LOW if IS_LOW else LEAST_HIGH
        return [(at, one) for at, one in enumerate(memoryview(contents).cast("Q")) if low <= one < END]
    places = candidates(words := words_of(contents))
    return list(zip(places.tolist(), words[places].tolist(), strict=True))


def _are_indices(words: Words, pairs: NDArray[np.intp], starts: ArrayLike) -> NDArray[np.bool_]:
    """Which of the words at these places, which have two small halves, are pairs of 32-bit indices.

    One address in 256 has such halves. An index equals the upper half of an address only by chance, so its array has
    other numbers of about that size, whereas addresses have few different upper halves.
    """
    values = words[pairs]
    uppers = (values // LEAST_HIGH).astype(np.int64)
    keys = np.searchsorted(np.asarray(starts), pairs, "right") * LEAST_HIGH + uppers
    distinct, which = np.unique(keys, return_inverse=True)
    similar = np.searchsorted(distinct, distinct + _SIMILAR_INDEX) - np.searchsorted(
        distinct, distinct - _SIMILAR_INDEX
    )
    has_neighbour = np.zeros(len(pairs), bool)
    is_next = (np.diff(pairs) <= _NEIGHBOUR_WORDS) & (np.diff(keys) != 0)
    has_neighbour[1:] |= is_next
    has_neighbour[:-1] |= is_next
    are_indices: NDArray[np.bool_] = (similar[which] >= _FEWEST_SIMILAR) & has_neighbour
    # A pointer may lie right beside an array of indices. Most of those lead to the start of an allocation in the heap.
    for at in np.flatnonzero(are_indices & (abs(uppers - libc.sbrk(0) // LEAST_HIGH) <= 1) & (values % 16 == 0)):
        are_indices[at] = size_at(int(values[at])) is None
    return are_indices | (values < _BELOW_ALL_MEMORY)


def addresses(words: Words, starts: ArrayLike = ()) -> list[int]:
    """The places of the words that point into this process's memory. `starts` is as for `candidates`."""
    places = candidates(words, starts)
    if len(places) > _MOST_ASKED:
        bounds = np.array([bound for low, high, _, _ in mappings() for bound in (low, high)], np.uint64)
        places = places[np.searchsorted(bounds, words[places], "right") % 2 == 1]
        return [at for at in places.tolist() if words[at] >= LEAST_HIGH or is_pointer(int(words[at]))]
    return [at for at in places.tolist() if is_pointer(int(words[at]))]


def mappings() -> list[tuple[int, int, str, str]]:
    rows = (line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines())
    return [(*(int(one, 16) for one in row[0].split("-")), row[1], "".join(row[5:])) for row in rows]  # type: ignore[misc]


def size_at(address: int, can_read: Callable[[int, int], bool] | None = None) -> int | None:
    """The size of what `malloc` or `mmap` has handed out at this very address. The first puts a header before it."""
    if size := mapped.get(address):
        return size if is_address(address) and is_address(address + size - 1) else None
    can_read = can_read or (lambda start, end: is_address(start) and is_address(end - 1))
    if address % 16 or not can_read(address - 16, address + 16):
        return None
    before, header = word_at(address - 16), word_at(address - 8)
    if not 32 <= (size := header & -8) < 1 << 40:
        return None
    if header & _IS_MAPPED:
        fits = (
            header & 7 == _IS_MAPPED and (address - 16 - before) % mmap.PAGESIZE == 0 == (size + before) % mmap.PAGESIZE
        )
        return size - 16 if fits and before < address and can_read(address - 16 - before, address + size - 16) else None
    fits = size % 16 == 0 and (bool(header & _IN_THREADS_HEAP) or address < libc.sbrk(0))
    return size - 8 if fits and can_read(address, address + size) and word_at(address + size - 8) & 1 else None


def is_file(start: int, size: int) -> bool:
    """Whether the allocation is a C `FILE`, which belongs to its process."""
    return 200 < size < 600 and view(start + 2, 2) == _STDIO_MAGIC


def span_of(buffer: Any) -> Span:
    """Of an array, or of anything else that has a buffer."""
    array = buffer if isinstance(buffer, np.ndarray) else np.frombuffer(buffer, np.uint8)
    return np.lib.array_utils.byte_bounds(array)


def lasting_memory(size: int) -> int:
    """The memory outlasts the interpreter, since libraries free memory as the process ends. Few pages may be used."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(memory := mmap.mmap(-1, size, mmap.MAP_PRIVATE | _NO_RESERVE)))
    with suppress(OSError):  # this kernel has no huge pages
        memory.madvise(mmap.MADV_NOHUGEPAGE)
    return span_of(memory)[0]


def overlap_test(spans: Iterable[Span]) -> Callable[[int, int], bool]:
    """A function that says whether the span between two addresses overlaps any of these."""
    ordered = sorted(spans)
    reaches = list(accumulate((end for _, end in ordered), max))
    return lambda start, end: bool(at := bisect_right(ordered, (end, 0))) and start < reaches[at - 1]


def _cached_mark() -> int | None:
    """What glibc writes in the second word of a small allocation that it keeps for reuse after `free`."""
    taken = [libc.malloc(24) for _ in range(8)]  # so that it has room for one
    view(taken[0], 16)[:] = bytes(16)
    libc.free(taken[0])
    mark = word_at(taken[0] + 8)
    for address in taken[1:]:
        libc.free(address)
    return mark or None


class Heap:
    """Finds the allocation around any address. It is good only while the job's code does not run."""

    def __init__(self) -> None:
        self._mapped: dict[int, int] = {}  # by page
        self._from_mmap = sorted(mapped)

    @cached_property
    def _spans(self) -> list[tuple[int, int, str]]:
        return [(low, high, name) for low, high, modes, name in mappings() if modes == "rw-p"]

    @cached_property
    def _main(self) -> Span:
        return min((low for low, _, name in self._spans if name == "[heap]"), default=0), libc.sbrk(0)

    @cached_property
    def _mark(self) -> int | None:
        return _cached_mark()

    @cached_property
    def _starts(self) -> memoryview:
        """Of every chunk of the main heap, or of none if it cannot be walked. The walk itself allocates nothing."""
        low, end = self._main
        found = memoryview(mmap.mmap(-1, max(end - low, 32) // 4 + 8, mmap.MAP_PRIVATE)).cast("Q")
        for _ in range(_WALKS if low else 0):  # another thread may split or join chunks meanwhile
            at, last, count, words = low // 8, libc.sbrk(0) // 8 - 1, 0, _words
            while at < last and count < len(found) and (size := words[at] & -16) >= 32:
                found[count], at, count = 8 * at + 16, at + size // 8, count + 1
            if at == last + 1:
                return found[:count]
        return found[:0]

    def _name_at(self, address: int) -> str | None:
        """Of the writable mapping that holds the address."""
        at = bisect_right(self._spans, (address, END))
        return self._spans[at - 1][2] if at and address < self._spans[at - 1][1] else None

    def is_anonymous(self, address: int) -> bool:
        return self._name_at(address) in ("", "[heap]")

    def is_object(self, address: int) -> bool:
        """A Python object has a count of references and then its class, whose own is `type` or derives from it."""
        for _ in range(4):
            if address % 8 or not self._can_read(address, address + 16):
                return False
            if not 0 < word_at(address) % END < 1 << 33:  # Python 3.14 keeps flags above the count
                return False
            if (address := word_at(address + 8)) == id(type):
                return True
        return False

    def data_of_lone_array(self, address: int) -> int:
        """If a NumPy array lies there, owns its data and has one reference, the address of the data. Otherwise 0."""
        if (
            address % 16
            or self._main[0] <= address < self._main[1]
            or not self._can_read(address, address + _FLAGS_AT + 8)
        ):
            return 0
        is_lone = (word_at(address), word_at(address + 8)) == (1, id(np.ndarray))
        return word_at(address + _DATA_AT) if is_lone and word_at(address + _FLAGS_AT) & _OWNS_DATA else 0

    def _can_read(self, start: int, end: int) -> bool:
        """Unlike `is_address`, this notices a gap or a guard page."""
        at, reached = bisect_right(self._spans, (start, END)) - 1, start
        while 0 <= at < len(self._spans) and reached < end and self._spans[at][0] <= reached:
            at, reached = at + 1, max(reached, self._spans[at][1])
        return reached >= end and is_address(start) and is_address(end - 1)

    def allocation(self, address: int) -> tuple[int, int] | None:
        """The start and size of the one in use that holds the address, or ends there."""
        if at := bisect_right(self._from_mmap, address):
            start = self._from_mmap[at - 1]
            if address < start + mapped.get(start, 0):
                return (start, size) if (size := size_at(start)) else None
        if self._main[0] <= address < self._main[1] and self._starts:
            if not 0 < (at := bisect_right(self._starts, address)) < len(self._starts):
                return None
            start, following = self._starts[at - 1], self._starts[at]
            size = following - start - 8
            if following > libc.sbrk(0):
                return None
            if word_at(start - 8) & -16 != size + 8 or not word_at(following - 8) & 1:
                return None
        elif not self.is_anonymous(address):
            return None
        elif exact := size_at(address, self._can_read):
            start, size = address, exact
        else:
            start = self._last_mapped(address)
            size = size_at(start, self._can_read) or 0
        return (start, size) if size and address <= start + size and not self.is_cached(start) else None

    def is_cached(self, start: int) -> bool:
        """Whether it has been freed, and is in a list of small ones, each with the next one's address in code."""
        if word_at(start + 8) != self._mark:
            return False
        following = word_at(start) ^ start >> 12
        return not following or (following % 16 == 0 and self.is_anonymous(following))

    def clear_free_memory(self) -> None:
        """What it held would show in the parts of new allocations that nobody writes, and pass for pointers."""
        libc.malloc_trim(0)  # which leaves whole free pages as zeros
        starts = np.array(self._starts, np.uint64)
        is_free = np.frombuffer(_memory, np.uint64)[starts[1:] // 8 - 2] % 2 == 0
        sizes = [*sorted((np.diff(starts)[is_free] - 8).tolist(), reverse=True), *_CACHED_SIZES, 2 * mmap.PAGESIZE]
        taken = [(libc.malloc(size), size) for size in sizes]
        for start, size in taken:
            edge = min(size, 2 * mmap.PAGESIZE) if start else 0
            ctypes.memset(start, 0, edge)
            ctypes.memset(start + size - edge, 0, edge)
        for start, _ in reversed(taken):
            libc.free(start)

    def _last_mapped(self, address: int) -> int:
        """The start of the last allocation with a mapping of its own that is not after the address."""
        low, page, passed = self._spans[bisect_right(self._spans, (address, END)) - 1][0], address & -mmap.PAGESIZE, []
        while page >= low and page not in self._mapped and is_address(page):
            if word_at(page) == 0 and word_at(page + 8) % mmap.PAGESIZE == 2 and size_at(page + 16, self._can_read):
                self._mapped[page] = page + 16
            else:
                passed.append(page)
                page -= mmap.PAGESIZE
        self._mapped |= dict.fromkeys(passed, start := self._mapped.get(page, 0) if page >= low else 0)
        return start


class Census:
    """The chunks of the main heap that are in use at one moment, with the size and the first two words of each."""

    def __init__(self) -> None:
        starts, words = np.array(Heap()._starts, np.int64) // 8, np.frombuffer(_memory, np.uint64)
        starts = starts[starts < libc.sbrk(0) // 8]
        self._places = starts[:-1][words[starts[1:] - 2] % 2 == 1]
        self._heads = words[self._places[:, None] + [-2, -1, 0]]

    def has(self, start: int) -> bool:
        """Whether the allocation was there, and begins as it did."""
        at = int(np.searchsorted(self._places, start // 8))
        if at == len(self._places) or self._places[at] != start // 8:
            return False
        header, *first = self._heads[at].tolist()
        return bool(header | 1 == word_at(start - 8) | 1 and first == [word_at(start), word_at(start + 8)])
