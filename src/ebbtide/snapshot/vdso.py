"""The vdso is the kernel's library for reading clocks. The C library keeps pointers into it."""

import ctypes
import functools
import os
import struct
import time
from collections.abc import Iterator, Mapping

from ebbtide.snapshot import procfs, x86_64
from ebbtide.snapshot.clocks import Offsets
from ebbtide.snapshot.ptrace import Task

NAME = "[vdso]"
PARTS = "[vdso", "[vvar"  # how the names of its code and data begin
_DYNAMIC_SYMBOLS, _EXECUTABLE, _FUNCTION = 11, 4, 2


def address(pid: int) -> int:
    maps = procfs.read_bytes(f"/proc/{pid}/maps")
    before, found, _ = maps.rpartition(b" [vdso]\n")
    if not found:  # a process that is ending has no mappings
        raise ProcessLookupError(pid)
    return int(before.rpartition(b"\n")[2].partition(b"-")[0], 16)


@functools.cache
def code() -> bytes:
    """This kernel's, which is the same in every process."""
    area = next(area for area in procfs.areas(os.getpid()) if area.name == NAME)
    return ctypes.string_at(area.start, area.end - area.start)


def call_offset() -> int:
    """Where it has an instruction that makes a system call."""
    return code().index(x86_64.SYSCALL, min(_functions(code()).values()))


def shift_clocks(task: Task, offsets: Offsets, earlier_cpu_ns: int | None = None) -> None:
    """Without a time namespace, the process's own copy of `clock_gettime` is made to add the offsets.

    With `earlier_cpu_ns` it adds that to the process's CPU clock, in place of the tracer.
    """
    shifts, mark = [offsets.of(clock) for clock in range(8)], x86_64.SHIFTED_CLOCK_MARK
    if earlier_cpu_ns is not None:
        shifts[time.CLOCK_PROCESS_CPUTIME_ID], mark = earlier_cpu_ns, x86_64.CPU_CLOCK_MARK
    at, spare, entry = address(task.tid), _spare(code()), _functions(code())["clock_gettime"]
    task.write_anywhere(at + spare, x86_64.shifted_clock(shifts, mark))
    task.write_anywhere(at + entry, x86_64.near_jump(entry, spare))


def bridge(old: bytes, new_at: int) -> bytes:
    """Another kernel's vdso, with each function turned into a jump to this kernel's.

    Its tables stay, since `dlopen` and unwinders read them.
    """
    new, page = _functions(code()), bytearray(old)
    for _, flags, offset, size, _ in _sections(old):
        if flags & _EXECUTABLE:
            page[offset : offset + size] = x86_64.STUB[-1:] * size  # breakpoints, so that a stray return is loud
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
