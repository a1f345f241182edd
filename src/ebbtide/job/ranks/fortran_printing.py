"""Lets a block communicate within a Fortran statement that prints, as in `print *, norm(u)`.

GNU Fortran locks the unit until the statement ends, and the worker's other blocks run meanwhile. One of them that
prints too is given a unit of its own for that statement, which writes to the same descriptor. Lines for a file that was
never opened are kept in memory until its unit is free. Any other statement on a locked unit would wait for ever, so it
stops the job.

A library's other threads cannot call Python. So a unit is lent to them all beforehand, as the block gives way.
"""

import ctypes
import itertools
import os
from collections.abc import Callable
from ctypes import byref, c_char_p, c_int, c_int64, c_size_t
from functools import cache
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.ranks import heap, thunks
from ebbtide.job.ranks.context import Region, process

_TRANSFERS = ("st_write", "st_read")
_FLUSHES = ("st_flush", "flush_i4")
CALLS = {*_TRANSFERS, *_FLUSHES, "st_write_done", "st_read_done", "st_rewind", "st_backspace", "st_endfile"}
_DESCRIPTORS = {6: 1, 0: 2}  # of the standard units
_UNIT_AT = 4  # in the argument of a statement
_OPEN_HAS_FILE = 1 << 8
# The flags of a WRITE that has a format or is list-directed, and those that change nothing: IOSTAT, IOMSG and ERR.
_IS_FORMATTED, _REPORTS_ERRORS = 1 << 12 | 1 << 7, 1 << 5 | 1 << 6 | 1 << 2
_GLOBAL_LOCALE = ctypes.c_void_p(-1)

_under_way: dict[int, tuple[int, object]] = {}  # by unit: the argument of its statement, and that one's block
_lent: set[int] = set()
_in_memory: dict[int, tuple[int, int]] = {}  # by lent unit: the one that it stands for, and its file's descriptor
_waiting: dict[int, bytes] = {}  # by locked unit: the lines that are still to be written to it
_numbers = itertools.count(1 << 25)


class _Open(ctypes.Structure):
    """The argument of an OPEN or a CLOSE, as of GCC 8."""

    _fields_ = (
        ("flags", c_int),
        ("unit", c_int),
        ("common", c_size_t * 5),
        ("record_length", c_int64),
        ("file_length", c_size_t),
        ("file", c_char_p),
        ("rest", c_size_t * 64),
    )


def wrap(
    name: str,
    inner: Callable[[int], None] | None,
    library: ctypes.CDLL,
    is_own: Callable[[int], bool],
    is_opened: Callable[[int], bool],
) -> Callable[[int], None]:
    """`inner` stands for the library's own function, if anything does.

    `is_own` says whether the block has opened a unit, and `is_opened` whether anyone has.
    """
    own = library[f"_gfortran_{name}"]
    own.argtypes, own.restype = [c_size_t], None
    function = inner or own

    def begin(argument: int) -> None:
        unit = c_int.from_address(argument + _UNIT_AT)
        is_locked = _is_locked_by_another(unit.value) and not is_own(unit.value)
        if is_locked and name == "st_write" and unit.value in _DESCRIPTORS:
            unit.value = _lend(library, _DESCRIPTORS[unit.value])
            own(argument)
        elif is_locked and name == "st_write" and _writes_lines(argument) and not is_opened(unit.value):
            lent = _lend(library, descriptor := os.memfd_create("lines"))
            _in_memory[lent], unit.value = (unit.value, descriptor), lent
            own(argument)
        elif is_locked:
            raise JobError(
                f"another block is communicating within a statement on the Fortran unit {unit.value}, which the blocks "
                "share. Compute the value before the statement, or have each block open the unit"
            )
        else:
            function(argument)
            if name in _TRANSFERS and unit.value >= 0:
                _under_way.setdefault(unit.value, (argument, process.current))

    def end(argument: int) -> None:
        number = c_int.from_address(argument + _UNIT_AT).value
        function(argument)
        if number in _lent:
            _take_back(library, number)
        elif _under_way.get(number) == (argument, process.current):
            del _under_way[number]
            if number in _DESCRIPTORS and (lent := _threads_units()[number]) != number:
                _threads_units()[number] = number
                _take_back(library, lent)
        if _in_memory or _waiting:
            _pass_on_lines(library, number)

    def flush(argument: int) -> None:
        """A lent unit has been closed, so the block has nothing to flush."""
        number = c_int.from_address(argument + _UNIT_AT * (name == "st_flush")).value if argument else None
        shared = list(_under_way) if number is None else [] if is_own(number) else [number]
        if not any(map(_is_locked_by_another, shared)):
            function(argument)

    return flush if name in _FLUSHES else end if name.endswith("_done") else begin


def for_threads(name: str, function: Any) -> Any:
    """What a library's other threads call in place of its function."""
    return thunks.renumbering(function, _threads_units()) if name in ("st_write", "st_flush") else function


@cache
def _threads_units() -> "ctypes.Array[c_int]":
    """The unit that they get for each number up to the last standard one."""
    (units := (c_int * 7).from_address(heap.lasting_memory(28)))[:] = [*range(7)]
    return units


class ThreadsUnits(Region):
    """It has no contents, and is a region only to be told when a block gives way."""

    def __init__(self, name: str, library: ctypes.CDLL) -> None:
        super().__init__(name, [memoryview(bytearray())], int)
        self._library = library

    def read(self) -> list[bytes]:
        for number in _under_way.keys() & _DESCRIPTORS.keys():
            if _threads_units()[number] == number:
                _threads_units()[number] = _lend(self._library, _DESCRIPTORS[number])
        return super().read()


def _take_back(library: ctypes.CDLL, number: int) -> None:
    _lent.remove(number)
    library._gfortran_st_close(byref(_Open(unit=number)))
    ctypes.CDLL(None).uselocale(_GLOBAL_LOCALE)  # it has put back the one that the other statement had set


def _writes_lines(argument: int) -> bool:
    flags = c_int.from_address(argument).value
    return bool(flags & _IS_FORMATTED) and not flags & ~(_IS_FORMATTED | _REPORTS_ERRORS)


def _pass_on_lines(library: ctypes.CDLL, ended: int) -> None:
    """A statement on the unit `ended` has just done so."""
    if ended in _in_memory:
        number, descriptor = _in_memory.pop(ended)
        _waiting[number] = _waiting.get(number, b"") + os.pread(descriptor, os.fstat(descriptor).st_size, 0)
        os.close(descriptor)
    for number in _waiting.keys() - _under_way.keys():
        for byte in _waiting.pop(number):
            library._gfortran_fputc(byref(c_int(number)), bytes([byte]), c_size_t(1))
        library._gfortran_flush_i4(byref(c_int(number)))


def _is_locked_by_another(unit: int) -> bool:
    return unit in _under_way and _under_way[unit][1] is not process.current


def _lend(library: ctypes.CDLL, descriptor: int) -> int:
    """The runtime takes the unit for a device, so it neither seeks in it nor cuts it short."""
    number, device = next(_numbers), os.fsencode(os.devnull)
    library._gfortran_set_options(4, (c_int * 4)(0, -1, 0, 0))  # so that several units may have one file
    library._gfortran_st_open(byref(_Open(_OPEN_HAS_FILE, number, file_length=len(device), file=device)))
    os.dup2(descriptor, library._gfortran_fnum_i4(byref(c_int(number))), inheritable=False)
    _lent.add(number)
    return number
