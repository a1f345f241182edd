"""What the runtimes keep for each block: the tables of `random` and `hsearch`, and C++'s caught exceptions."""

import ctypes
import mmap
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager
from functools import cache

from ebbtide.job.ranks import fortran, heap, thunks
from ebbtide.job.ranks.context import Region, rand_table, set_rand_table, spare_rand_table

_EXCEPTIONS_BYTES = 12  # of `__cxa_eh_globals`: the last one that was caught, and how many are in flight
_PRIME = 1009  # `hcreate` keeps such a size as it is, after the table's address

_searching: list[str] = []  # the library that has the table of `hsearch`


def word_set_by(call: Callable[[], object], value: int) -> tuple[int, int]:
    """Finds a variable of libc that has no symbol. Returns its address and what it held, or zeros."""
    base = heap.library_at(thunks.address_of(heap.libc.hcreate))[1]
    start = end = next(low for low, _, modes, _ in heap.mappings() if low > base and "w" in modes)
    while heap.library_at(end)[1] == base:  # its last mapping may have been joined with the next one
        end += mmap.PAGESIZE
    before = (words := heap.words_of(heap.view(start, end - start))).copy()
    call()
    found = ((words == value) & (before != value)).nonzero()[0].tolist()
    return (start + 8 * found[0], int(before[found[0]])) if found else (0, 0)


@cache
def find_search_table() -> memoryview | None:
    """The address, size and count of the table of `hsearch`. None if code other than the job's has made it."""
    if not (size_at := word_set_by(lambda: heap.libc.hcreate(ctypes.c_size_t(_PRIME)), _PRIME)[0]):
        return None
    heap.libc.hdestroy()
    return heap.view(size_at - 8, 16)


def search_table_of(path: str, imports: Container[str]) -> memoryview | None:
    """It counts as a static variable of the first library that can make it."""
    if "hcreate" not in imports or _searching:
        return None
    _searching.append(path)
    return find_search_table()


class RandomTable:
    """The one that a library has chosen with `initstate` or `setstate`. `choice` is a part of the library's image."""

    def __init__(self, base: int) -> None:
        self._base, self._choice = base, (ctypes.c_size_t * 2)()  # an offset in the library, or else an address
        self.choice = memoryview(self._choice).cast("B")
        self._is_replacing = False

    def note(self) -> None:
        if self._is_replacing:
            return
        set_rand_table(table := set_rand_table(spare_rand_table))  # which stores its position in it
        is_static, is_usual = heap.library_at(table)[1] == self._base, table == ctypes.addressof(rand_table)
        self._choice[:] = [table - self._base, 0] if is_static else [0, 0 if is_usual else table]

    @contextmanager
    def replacing(self) -> Iterator[None]:
        """glibc takes its position from the table as that is at the end."""
        set_rand_table(spare_rand_table)
        is_nested, self._is_replacing = self._is_replacing, True
        try:
            yield
        finally:
            self._is_replacing, (offset, address) = is_nested, self._choice
            if not is_nested:
                set_rand_table(self._base + offset if offset else address or rand_table)


def add_exceptions(path: str, imports: Container[str]) -> None:
    """A block may communicate within a `catch`."""
    if "__cxa_begin_catch" in imports and hasattr(library := fortran.open_loaded(path), "__cxa_get_globals"):
        fortran.add_region("c++.exceptions", library["__cxa_get_globals"], _Exceptions, library)


class _Exceptions(Region):
    def __init__(self, name: str, library: ctypes.CDLL) -> None:
        self._find = ctypes.PYFUNCTYPE(ctypes.c_size_t)(("__cxa_get_globals", library))
        super().__init__(name, [self._of_this_thread()], lambda: self.write([bytes(_EXCEPTIONS_BYTES)]))

    def _of_this_thread(self) -> memoryview:
        return heap.view(self._find(), _EXCEPTIONS_BYTES)

    def read(self) -> list[bytes]:
        return [self._of_this_thread().tobytes()]

    def write(self, image: list[bytes]) -> None:
        self._of_this_thread()[:] = image[0]
