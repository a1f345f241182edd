"""Spares processes the costs of fresh pages and of needless collections. See journal/fixed-costs.md."""

import ctypes
import gc
import mmap
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

# Huge pages are the quickest to find. But a virtual machine may have lent its free ones to its host, and they then take
# six times as long as small ones. So they are asked for only where small ones would take too long.
HUGE_PAGES_FROM_BYTES = 48 << 20
_OWN_MAPPING_FROM_BYTES = 1 << 20
_MADV_HUGEPAGE = 14


def fresh_bytes(size: int, skipped: int = 0) -> memoryview:
    """Zeros, for which the kernel has already found every page beyond `skipped`. Other threads run meanwhile."""
    if size < _OWN_MAPPING_FROM_BYTES:
        return memoryview(bytearray(size))
    if size < HUGE_PAGES_FROM_BYTES and not skipped:
        return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_POPULATE))
    memory = _untouched(size, is_huge=size - skipped >= HUGE_PAGES_FROM_BYTES)
    ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(memory)) + skipped, 0, size - skipped)
    return memoryview(memory)


def bytes_to_receive(size: int) -> memoryview:
    """Like `fresh_bytes`, but the kernel finds huge pages only as data arrives, so a slow link never waits for them."""
    return fresh_bytes(size) if size < HUGE_PAGES_FROM_BYTES else memoryview(_untouched(size, is_huge=True))


def _untouched(size: int, is_huge: bool) -> mmap.mmap:
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    if is_huge:
        with suppress(OSError):  # a kernel may have no huge pages
            memory.madvise(_MADV_HUGEPAGE)
    return memory


def in_groups(parts: Iterable[bytes | bytearray | memoryview], size: int) -> Iterator[list[memoryview]]:
    """The parts end to end, in groups of `size` bytes. The last may be shorter."""
    group: list[memoryview] = []
    room = size
    for part in parts:
        rest = view.cast("B") if (view := memoryview(part)).nbytes else memoryview(b"")
        while len(rest):
            group.append(rest[:room])
            rest, room = rest[room:], room - len(group[-1])
            if not room:
                yield group
                group, room = [], size
    if group:
        yield group


@contextmanager
def kept_for_good() -> Iterator[None]:
    """For imports: the collector never looks at what they make. After a fork it would write to every shared page."""
    gc.disable()
    yield
    gc.freeze()
    gc.enable()
