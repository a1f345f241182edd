"""Notes the memory that the job's libraries take from `mmap`, whose size nothing else tells, so that it can travel."""

import mmap
from collections.abc import Mapping
from ctypes import CFUNCTYPE, c_int, c_long, c_size_t

from ebbtide.job.ranks import heap, thunks

_MOST_BYTES = 1 << 30  # more is likely to be a reserve of addresses, which a copy would make real
_FAILED = c_size_t(-1).value
_Map = CFUNCTYPE(c_size_t, c_size_t, c_size_t, c_int, c_int, c_int, c_long, use_errno=True)
_Unmap = CFUNCTYPE(c_int, c_size_t, c_size_t, use_errno=True)
_real_map, _real_unmap = _Map(("mmap", heap.libc)), _Unmap(("munmap", heap.libc))
_WRITABLE = mmap.PROT_READ | mmap.PROT_WRITE


def add_library(base: int, imports: Mapping[str, list[int]]) -> None:
    if imports.keys().isdisjoint(("mprotect", "mremap")):  # after those the memory might not be there to read
        for name, function in {"mmap": _Map(_map), "mmap64": _Map(_map), "munmap": _Unmap(_unmap)}.items():
            if name in imports:
                heap.divert(base, imports[name], thunks.gate(heap.libc[name], function, imports))


def allocate(size: int) -> int:
    if (start := _map(0, size, _WRITABLE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)) == _FAILED:
        raise MemoryError
    return start


def _map(wanted: int, size: int, protection: int, flags: int, descriptor: int, offset: int) -> int:
    start: int = _real_map(wanted, size, protection, flags, descriptor, offset)
    if start != _FAILED:
        _forget(start, size := _whole_pages(size))
        if flags & mmap.MAP_ANONYMOUS and protection & _WRITABLE == _WRITABLE and size <= _MOST_BYTES:
            heap.mapped[start] = size
    return start


def _unmap(start: int, size: int) -> int:
    status: int = _real_unmap(start, size)
    if not status:
        _forget(start, _whole_pages(size))
    return status


def _whole_pages(size: int) -> int:
    return (size + mmap.PAGESIZE - 1) & -mmap.PAGESIZE


def _forget(start: int, size: int) -> None:
    for other, length in list(heap.mapped.items()):
        if length and start <= other and other + length <= start + size:
            del heap.mapped[other]
        elif start < other + length and other < start + size:
            heap.mapped[other] = 0
