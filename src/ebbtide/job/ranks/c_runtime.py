"""Two things that the runtimes keep for each block: the table that `random` draws from, and C++'s caught exceptions."""

import ctypes
from collections.abc import Container, Iterator
from contextlib import contextmanager

from ebbtide.job.ranks import fortran, heap
from ebbtide.job.ranks.context import Region, rand_table, set_rand_table, spare_rand_table

_EXCEPTIONS_BYTES = 12  # of `__cxa_eh_globals`: the last one that was caught, and how many are in flight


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
