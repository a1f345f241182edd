"""Short routines of machine code, for calls of compiled libraries that a ctypes callback cannot take.

A callback needs the GIL, for which a library's thread may wait for ever, and it loses a pending exception.

Workers have no compiler. So each processor's listing gives every instruction's bytes after `//`, and
`python -m tests.ranks.assemble` writes those. A routine finds its settings in the eight words before its code,
and `record` finds the owner in the word before those.
"""

import atexit
import ctypes
import enum
import mmap
import platform
import re
import struct
from collections.abc import Iterable
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.ranks import c_threads, heap, own_memory
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.heap import lasting_memory

MARK, MARK_BYTES = 0xEBB7_1DE0_A110_CA7E, 24  # what `record` puts after an allocation, with two words of zeros
_SETTINGS_BYTES = 64
_BUDGET_BYTES = 256 << 20  # shrunken allocations can keep the gaps between them from being used again
_MOST_GAP_BYTES = 64 << 20
ARE_SUPPORTED = platform.machine() in ("x86_64", "aarch64")

_kept: list[Any] = []


class Operand(enum.IntEnum):
    ZERO, ONE, FIRST, SECOND, THIRD = range(5)  # the last three are the call's arguments


class Recipe(NamedTuple):
    """How `record` serves a call: by libc's `function(first, count * size + room for the mark)`.

    `malloc` gets only the second of those arguments.
    """

    function: str
    first: Operand
    size: Operand
    count_: Operand = Operand.ONE
    place: Operand = Operand.ZERO  # where the address is to be stored, if it is not returned


class Record(NamedTuple):
    thunk: int
    first_argument: int
    size: int
    caller: int
    thread: int
    serial: int
    start: int


class Log:
    """Calls are recorded in it while it is open and has room. A record replaces the last one of the same address."""

    def __init__(self, capacity: int) -> None:
        # The next record and the end. For frees: the budget, the address of the heap's end, and its ceiling.
        # Then the table of `own_memory`, a like table of each address's record, and the next serial number.
        self._header = (ctypes.c_size_t * 8).from_address(lasting_memory(64))
        self.address, self._size = ctypes.addressof(self._header), 8 * len(Record._fields)
        self._header[0] = self._start = lasting_memory(capacity * self._size)
        self._header[3] = address_of(heap.libc["__curbrk"])
        self._header[5], self._header[6] = own_memory.table(), lasting_memory(8 * own_memory.SLOTS)

    def open(self, room: int) -> None:
        self._header[2], self._header[4] = _BUDGET_BYTES, heap.libc.sbrk(0) + _BUDGET_BYTES
        self._header[0] = self._start
        self._header[1] = self._start + room * self._size

    def is_over_budget(self) -> bool:
        return bool(self._header[2] > _BUDGET_BYTES and heap.libc.sbrk(0) > self._header[4])  # it has wrapped round

    def close(self) -> list[Record]:
        end, self._header[1] = self._header[1], 0
        words = heap.words_of(heap.view(self._start, max(min(self._header[0], end) - self._start, 0)))
        rows, words[:] = words.reshape(-1, len(Record._fields)).copy(), 0
        rows[:, 0] += np.uint64(_SETTINGS_BYTES)
        rows = rows[rows[:, -1] != 0]  # a thread may not have written its own yet
        return list(map(Record._make, rows[np.argsort(rows[:, -2])].tolist()))


def address_of(function: Any) -> int:
    return ctypes.cast(function, ctypes.c_void_p).value or 0


def recording(real: int, recipe: Recipe, log: Log, owner: int) -> int:
    """The address of a stand-in for the function at `real`, which still gets calls that fail or ask for nothing."""
    function, least_size = address_of(getattr(heap.libc, recipe.function)), recipe.size != Operand.ZERO
    if recipe.function == "malloc":
        function = _place("second", clearing_malloc())
    settings = real, log.address, function, recipe.first, recipe.count_, recipe.size, recipe.place, least_size
    return _place("record", *settings, owner=owner * own_memory.PER_OWNER)


@cache
def clearing_malloc() -> int:
    """What calls `calloc` while the clock of `own_memory` runs, and otherwise `malloc`."""
    return _place("clear", address_of(heap.libc.malloc), address_of(heap.libc.calloc), own_memory.clock())


def forgetting(real: int) -> int:
    """What notes in `own_memory` that its first argument is freed, and then calls the function at `real`."""
    return _place("forget", real, own_memory.table())


def renumbering(real: Any, units: "ctypes.Array[ctypes.c_int]") -> int:
    """What calls `real` for a Fortran statement, and first looks its unit up in the table if that is from 0 to 6."""
    _kept.append(real)
    return _place("renumber", address_of(real), ctypes.addressof(units))


def has_threads(imports: Iterable[str]) -> bool:
    return any(c_threads.is_start(name) or name.startswith(("GOMP_", "__kmpc_")) for name in imports)


def gate(real: Any, callback: Any, imports: Iterable[str]) -> Any:
    """What a library with these imports can call in place of `real`. Its own threads still reach that, not Python."""
    if not has_threads(imports):
        return callback
    _kept.append((real, callback))
    return _place("gate", address_of(real), address_of(callback), ctypes.addressof(_blocks_thread()))


def sieve(real: int, callback: Any, starts: Iterable[int]) -> int:
    """What calls `callback` if its first argument is one of these allocations, and otherwise the function at `real`."""
    _kept.append(callback)
    ordered = np.array(sorted(starts))
    for group in np.split(ordered, np.flatnonzero(np.diff(ordered) > _MOST_GAP_BYTES) + 1):
        places = (group - group[0]) // 16
        table = lasting_memory(size := int(places[-1]) + 1)
        np.frombuffer(heap.view(table, size), np.uint8)[places] = 1
        atexit.register(ctypes.memset, table, 0, size)  # destructors run after the interpreter has gone
        real = _place("sieve", real, address_of(callback), int(group[0]), size, table)
    return real


def shifting(real: Any, low: int, high: int, by: ctypes.c_size_t) -> int:
    """What calls `real`, and first adds `by` to its first argument if that lies between the two addresses."""
    return _place("shift", address_of(real), low, high, ctypes.addressof(by))


def preceded(real: Any, callback: Any) -> int:
    """What calls `callback` and then `real`, which finds the GIL as its caller left it. Neither may take a float."""
    _kept.append(callback)
    return _place("precede", address_of(real), address_of(callback))


def new_word() -> ctypes.c_size_t:
    return ctypes.c_size_t.from_address(lasting_memory(8))


@cache
def _blocks_thread() -> ctypes.c_size_t:
    (word := new_word()).value = this_thread()
    process.thread_followers.append(lambda: setattr(word, "value", this_thread()))
    atexit.register(setattr, word, "value", 0)  # destructors run after the interpreter has gone
    return word


def this_thread() -> int:
    return int(_thread_pointer()())


@cache
def _thread_pointer() -> Any:
    return ctypes.PYFUNCTYPE(ctypes.c_size_t)(_place("thread_pointer"))


@cache
def code_of(routine: str, processor: str = platform.machine()) -> bytes:
    listing = Path(__file__).with_name(f"{processor}.s").read_text()
    return bytes.fromhex("".join(re.findall(r"// (.*)", listing.partition(f"{routine}:\n")[2].partition("\n\n")[0])))


def _place(routine: str, *settings: int, owner: int = 0) -> int:
    head = struct.pack("8xQ", owner) + struct.pack(f"{len(settings)}Q", *settings).ljust(_SETTINGS_BYTES, b"\0")
    image = head + code_of(routine)
    heap.view(start := lasting_memory(len(image)), len(image))[:] = image
    if heap.libc.mprotect(start, len(image), mmap.PROT_READ | mmap.PROT_EXEC):
        raise PermissionError("this system does not let a process make its memory executable")
    return start + len(head)
