"""Gives each block its own share of GNU Fortran's runtime library: the random generators and the I/O units."""

import ctypes
import itertools
import os
import weakref
from collections.abc import Callable, Mapping
from ctypes import byref, c_int, c_int64, c_size_t
from typing import Any

from ebbtide.job.ranks import c_streams, fortran_generators, fortran_printing, heap, thunks
from ebbtide.job.ranks.context import Context, Region, process
from ebbtide.job.ranks.losses import LostError

Imports = Mapping[str, list[int]]
Positions = dict[
    int, tuple[int, int | None]
]  # by the order of opening: a unit's number, and its position if it is open

_Statement = ctypes.CFUNCTYPE(None, c_size_t)
_PREFIX = "_gfortran_"
# The first argument of each points to the unit's number, or to a structure that has it at this offset.
_STATEMENTS = ("open", "close", "inquire", "read", "write", "rewind", "backspace", "endfile", "flush")
_UNIT_AT = {f"st_{name}": 4 for name in _STATEMENTS} | {"flush_i4": 0}
_STANDARD_UNITS = (0, 5, 6)
_HAS_FILE = 1 << 8  # in the flags of an INQUIRE, which then has no unit
_MODULUS, _MULTIPLIER = 2**31 - 1, 16807  # of RAND

_generators: set[int] = set()  # the addresses of the functions that seed those that are regions
_opening_units: list[str] = []  # the libraries that do
_OUTSIDE = process.current  # stands for every context that is no block's
_spare_numbers = itertools.count(1 << 24)


def open_loaded(path: str) -> ctypes.CDLL:
    """Goes round `ctypes.CDLL`, whose opening of a library is watched."""
    return ctypes.CDLL(path, handle=heap.libc.dlopen(os.fsencode(path), os.RTLD_NOLOAD | os.RTLD_LAZY))


def add_library(path: str, base: int, imports: Imports) -> Callable[[], memoryview] | None:
    """For the first library that uses RANDOM_NUMBER, returns what gives each thread's generator."""
    used = {name.removeprefix(_PREFIX) for name in imports if name.startswith(_PREFIX)}
    if not used:
        return None
    generator, library = None, open_loaded(path)  # through which its own runtime is found
    if (
        any("random_" in name for name in used)
        and thunks.address_of(library._gfortran_random_seed_i4) not in _generators
    ):
        add_region("fortran.random_number", library._gfortran_random_seed_i4, _RandomNumber, library)
        if found := fortran_generators.find(library):
            master, generator = found
            # It follows the last region, whose seeding changes it.
            add_region(
                "fortran.master", library._gfortran_random_r8, lambda name, _: Region(name, [master], int), library
            )
    if not used.isdisjoint(("rand", "irand", "srand")):
        add_region("fortran.rand", library._gfortran_srand, _Rand, library)
    if "st_write" in used and thunks.has_threads(imports):
        add_region("fortran.printing", library._gfortran_st_write, fortran_printing.ThreadsUnits, library)
    if "st_open" in used:
        _opening_units.append(path)
        # Allows all that Fortran 2018 does, which is to open one file on the units of several blocks.
        library._gfortran_set_options(4, (c_int * 4)(0, -1, 0, 0))
    calls = {name: _with_own_unit(name, library) for name in (used & _UNIT_AT.keys() if _opening_units else ())}
    for name in calls.keys() | (used & fortran_printing.CALLS):
        function = _Statement(calls[name]) if name in calls else library[_PREFIX + name]
        if name in fortran_printing.CALLS:
            wrapped = fortran_printing.wrap(name, calls.get(name), library, _is_own_unit, _is_opened)
            function = thunks.gate(fortran_printing.for_threads(name, function), _Statement(wrapped), imports)
        heap.divert(base, imports[_PREFIX + name], function)
    return generator


def add_region(name: str, seed: Any, kind: Callable[[str, ctypes.CDLL], Region], library: ctypes.CDLL) -> None:
    """Adds one for each copy of a runtime library, which is known by `seed`, one of its functions."""
    if (address := ctypes.cast(seed, ctypes.c_void_p).value or 0) not in _generators:
        _generators.add(address)
        process.add(region := kind(name + "'" * sum(one.rstrip("'") == name for one in process.regions), library))
        if image := process.current.images.get(region.name):  # the block was restored before it loaded the library
            region.write(image)


class _RandomNumber(Region):
    def __init__(self, name: str, library: ctypes.CDLL) -> None:
        self._seed = library._gfortran_random_seed_i4
        self._seed(byref(size := c_int()), None, None)
        state = (c_int * size.value)()
        self._array = fortran_generators.descriptor_of(state)
        super().__init__(name, [memoryview(state).cast("B")], lambda: self._seed(None, None, None))

    def read(self) -> list[bytes]:
        self._seed(None, None, self._array)
        return super().read()

    def write(self, image: list[bytes]) -> None:
        super().write(image)
        self._seed(None, self._array, None)


class _Rand(Region):
    """Its state is the last number that it gave, which is found by drawing the next and stepping back."""

    def __init__(self, name: str, library: ctypes.CDLL) -> None:
        self._library, self._state = library, c_int()
        super().__init__(name, [memoryview(self._state).cast("B")], lambda: library._gfortran_srand(byref(c_int(1))))

    def read(self) -> list[bytes]:
        self._state.value = self._library._gfortran_irand(None) * pow(_MULTIPLIER, -1, _MODULUS) % _MODULUS
        self._library._gfortran_srand(byref(self._state))
        return super().read()

    def write(self, image: list[bytes]) -> None:
        super().write(image)
        self._library._gfortran_srand(byref(self._state))


class Units:
    """The units that one block has open. If another block has a number already, this one's is given a spare one."""

    def __init__(self) -> None:
        self.open: dict[int, tuple[int, int, ctypes.CDLL]] = {}  # by number: the real one, the order, and the runtime
        self.opened = 0
        self._built: Positions = {}
        self._scratch: dict[int, int] = {}

    def positions(self) -> Positions:
        found: Positions = {}
        for number, (real, order, library) in self.open.items():
            library._gfortran_ftell.restype = c_int64
            library._gfortran_flush_i4(byref(c_int(real)))
            found[order] = number, library._gfortran_ftell(byref(c_int(real)))
        return found

    def note_built(self) -> None:
        self._built, self._scratch = self.positions(), self.scratch_files()

    def scratch_files(self) -> dict[int, int]:
        """A hash of each, by its unit's number. They must have been flushed."""
        descriptors = {number: one[2]._gfortran_fnum_i4(byref(c_int(one[0]))) for number, one in self.open.items()}
        contents = {number: c_streams.nameless_contents(one) for number, one in descriptors.items()}
        return {number: hash(one) for number, one in contents.items() if one is not None}

    def has_more_to_read(self) -> bool:
        sizes = {
            order: os.fstat(its._gfortran_fnum_i4(byref(c_int(real)))).st_size
            for real, order, its in self.open.values()
        }
        return any(at is not None and 0 <= at < sizes.get(order, 0) for order, (_, at) in self._built.items())

    def save(self) -> Positions | str | None:
        now = self.positions()
        for order in now.keys() - self._built.keys():
            return (
                f"the Fortran unit {now[order][0]} was opened after the block was built, and is still open. Open it in "
                "the constructor or the cache hook, or close it within the step"
            )
        for number, _ in self.scratch_files().items() - self._scratch.items():
            return f"the scratch file of the Fortran unit {number} has changed since the block was built"
        closed: Positions = {order: (number, None) for order, (number, _) in self._built.items()}
        return None if now == self._built else closed | now

    def restore(self, saved: Positions, inherits: bool) -> None:
        for number, (real, order, library) in self.open.items():
            if order in saved and (position := saved[order][1]) is not None and position != self._built[order][1]:
                unit, status = byref(c_int(real)), c_int()
                if 0 <= position <= os.fstat(library._gfortran_fnum_i4(unit)).st_size:
                    library._gfortran_fseek_sub(
                        unit, byref(c_int64(position)), byref(c_int(os.SEEK_SET)), byref(status)
                    )
                elif not inherits:
                    raise LostError(f"the file of the Fortran unit {number} cannot be brought back to its position")

    def close(self) -> None:
        """So that its files are whole, and the block can open them again if it comes back."""
        for real, _, library in self.open.values():
            library._gfortran_st_close((c_int * 64)(0, real))
        self.open.clear()


_units: weakref.WeakKeyDictionary[Context, Units] = weakref.WeakKeyDictionary()


def units_of(context: Context) -> Units:
    context = context if context.index >= 0 else _OUTSIDE
    return _units.get(context) or _units.setdefault(context, Units())


def _is_own_unit(number: int) -> bool:
    return number in units_of(process.current).open


def _is_opened(number: int) -> bool:
    return any(number in units.open for units in _units.values())


def _with_own_unit(name: str, library: ctypes.CDLL) -> Callable[[int], None]:
    function, offset = library[_PREFIX + name], _UNIT_AT[name]
    function.argtypes, function.restype = [c_size_t], None

    def call(argument: int) -> None:
        if not argument or (name == "st_inquire" and c_int.from_address(argument).value & _HAS_FILE):
            return function(argument)  # type: ignore[no-any-return]
        units, unit = units_of(process.current), c_int.from_address(argument + offset)
        number, is_private = unit.value, name in ("st_open", "st_close", "st_inquire") and process.current.index >= 0
        if not offset:  # its argument may be a constant
            return function(ctypes.addressof(unit := c_int(units.open.get(number, (number,))[0])))  # type: ignore[no-any-return]
        if number in units.open:
            unit.value = units.open[number][0]
        elif is_private and number > 0 and _is_opened(number):
            unit.value = next(_spare_numbers)
        function(argument)
        if name == "st_close":
            units.open.pop(number, None)
        elif name == "st_open" and unit.value not in _STANDARD_UNITS and library._gfortran_fnum_i4(byref(unit)) >= 0:
            units.open[min(number, unit.value) if unit.value >= 0 else unit.value] = unit.value, units.opened, library
            units.opened += 1
        return None

    return call
