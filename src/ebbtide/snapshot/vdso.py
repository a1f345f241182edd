"""The vdso is the kernel's library for reading clocks. The C library keeps pointers into it."""

import ctypes
import functools
import os
import struct
from collections.abc import Iterator, Mapping

from ebbtide.snapshot import procfs, x86_64
from ebbtide.snapshot.ptrace import Task

NAME = "[vdso]"
PARTS = "[vdso", "[vvar"  # how the names of its code and data begin
_DYNAMIC_SYMBOLS, _EXECUTABLE, _FUNCTION = 11, 4, 2


def parts(pid: int) -> list[procfs.Area]:
    found = procfs.areas_named(pid, PARTS)
    if NAME not in (part.name for part in found):  # a process that is ending has no mappings
        raise ProcessLookupError(pid)
    return found


def address(pid: int) -> int:
    return next(part.start for part in parts(pid) if part.name == NAME)


@functools.cache
def code() -> bytes:
    """This kernel's, which is the same in every process."""
    area = next(area for area in procfs.areas(os.getpid()) if area.name == NAME)
    return ctypes.string_at(area.start, area.end - area.start)


def call_offset() -> int:
    """Where it has an instruction that makes a system call."""
    return code().index(x86_64.SYSCALL, min(_functions(code()).values()))


def divert_clocks(task: Task) -> None:
    """Makes the process's own copy of `clock_gettime` call the stub's. Every reading is then a system call."""
    at, spare, entry = address(task.tid), _spare(code()), _functions(code())["clock_gettime"]
    task.write_anywhere(at + spare, x86_64.far_jump(x86_64.STUB_CLOCK_AT))
    task.write_anywhere(at + entry, x86_64.near_jump(entry, spare))


def is_entering_clock(task: Task) -> bool:
    """Whether the thread stands amid the instructions that `divert_clocks` replaces."""
    entry = address(task.tid) + _functions(code())["clock_gettime"]
    return 0 < task.registers().ip - entry < len(x86_64.near_jump(0, 0))


def bridge(old: bytes, new_at: int) -> bytes:
    """Another kernel's vdso, with each function turned into a jump to this kernel's.

    Its tables stay, since `dlopen` and unwinders read them.
    """
    new, page = _functions(code()), bytearray(old)
    for _, flags, offset, size, _ in _sections(old):
        if flags & _EXECUTABLE:
            page[offset : offset + size] = x86_64.BREAKPOINT * size  # so that a stray return is loud
    spare = _spare(old)
    for name, entry in _functions(old).items():
        if name in new and name != "getrandom":  # the layout of getrandom's state is private to each kernel
            target = x86_64.far_jump(new_at + new[name])
        else:
            target = x86_64.function_that_calls(x86_64.CALL_NUMBERS.get(name, -1))
        jump = x86_64.near_jump(entry, spare)
        page[entry : entry + len(jump)], page[spare : spare + len(target)] = jump, target
        spare += len(target)
    return bytes(page)


def _spare(elf: bytes) -> int:
    """The offset of the section headers, which nothing reads in a running process."""
    return int.from_bytes(elf[40:48], "little")


def _sections(elf: bytes) -> Iterator[tuple[int, ...]]:
    """The type, flags, offset, size and link of each."""
    for index in range(int.from_bytes(elf[60:62], "little")):
        yield struct.unpack_from("4xIQ8xQQI", elf, _spare(elf) + 64 * index)


@functools.cache
def _functions(elf: bytes) -> Mapping[str, int]:
    sections = list(_sections(elf))
    _, _, offset, size, link = next(section for section in sections if section[0] == _DYNAMIC_SYMBOLS)
    names = elf[sections[link][2] :]
    return {
        names[name:].partition(b"\0")[0].decode().removeprefix("__vdso_"): value
        for name, info, value in struct.iter_unpack("IB3xQ8x", elf[offset : offset + size])
        if info & 15 == _FUNCTION
    }
