"""Gives a large heap huge pages.

NumPy asks for them only for an array of 4 MiB. So a solver that has them under `mpiexec` would lose them when it is cut
into blocks, which made some a fifth slower. A small heap keeps its small pages, since a checkpoint copies a huge page
whether or not it has changed. See journal/cold-caches.md.
"""

import ctypes
import mmap

HUGE_PAGE_BYTES = 2 << 20
WORTHWHILE_BYTES = 4 << 20  # of growth, with the padding
_PADDING_BYTES = HUGE_PAGE_BYTES  # unused room at the heap's end, so that its last arrays lie in a whole huge page
_WORTH_A_PAGE_BYTES = HUGE_PAGE_BYTES // 4
_M_TOP_PAD, _MADV_HUGEPAGE, _MADV_COLLAPSE = -2, 14, 25

_libc = ctypes.PyDLL(None)
_libc.sbrk.argtypes, _libc.sbrk.restype = [ctypes.c_ssize_t], ctypes.c_size_t
_libc.madvise.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int
_libc.mincore.argtypes = ctypes.c_size_t, ctypes.c_size_t, ctypes.c_char_p
_libc.malloc.restype, _libc.free.argtypes = ctypes.c_size_t, [ctypes.c_size_t]


class HugeHeap:
    """The part of `malloc`'s heap that is added after this object is made."""

    def __init__(self) -> None:
        _libc.mallopt(_M_TOP_PAD, _PADDING_BYTES)
        self._start, self._advised_to = _libc.sbrk(0), _last_boundary()
        self._seen_end = self._advised_to

    def follow_growth(self) -> None:
        """A kernel that lacks either advice refuses it, and the job runs on as it was."""
        end = _last_boundary()
        if end <= self._seen_end or _libc.sbrk(0) - self._start < WORTHWHILE_BYTES:
            return
        if _used_bytes_after(end) >= _WORTH_A_PAGE_BYTES:  # later arrays have gone into the padding
            self._extend_past(end)
            end = min(end + HUGE_PAGE_BYTES, _last_boundary())
        self._seen_end = _last_boundary()
        _libc.madvise(self._advised_to, end - self._advised_to, _MADV_HUGEPAGE)  # which a restore repeats
        for page in range(self._advised_to, end, HUGE_PAGE_BYTES):  # one call would stop at the first refusal
            _libc.madvise(page, HUGE_PAGE_BYTES, _MADV_COLLAPSE)
        self._advised_to = end

    def _extend_past(self, boundary: int) -> None:
        """Only `malloc` may move the heap's end. It does so once its free room is taken, and keeps the new room."""
        taken: list[int] = []
        while _last_boundary() == boundary and len(taken) * HUGE_PAGE_BYTES <= _libc.sbrk(0) - self._start:
            taken.append(_libc.malloc(HUGE_PAGE_BYTES))
        for room in taken:
            _libc.free(room)


def _used_bytes_after(boundary: int) -> int:
    are_present = ctypes.create_string_buffer(HUGE_PAGE_BYTES // mmap.PAGESIZE)
    _libc.mincore(boundary, _libc.sbrk(0) % HUGE_PAGE_BYTES, are_present)
    return are_present.raw.count(1) * mmap.PAGESIZE


def _last_boundary() -> int:
    return int(_libc.sbrk(0)) // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
