"""Drives the stub: a page of code in a traced process, which runs lists of system calls for the tracer."""

import itertools
import mmap
import os
import signal
import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from ebbtide.base import linux
from ebbtide.snapshot import vdso, x86_64
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.ptrace import Task, call_error

# A call's name and arguments. Bytes are passed by their address, with a zero after them.
Call = tuple[str, *tuple[int | bytes, ...]]

ROOM_AT = x86_64.STUB_AT + PAGE_BYTES
AREAS = [(x86_64.STUB_AT, ROOM_AT), (ROOM_AT, x86_64.STUB_AT + x86_64.STUB_BYTES)]
DATA_AT = x86_64.STUB_AT + x86_64.STUB_BYTES // 2  # for what must lie at a known address; lists do not reach it
MAP_NORESERVE, MAP_FIXED_NOREPLACE = 0x4000, 0x100000
READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
READ_EXECUTE = mmap.PROT_READ | mmap.PROT_EXEC
NEW_MEMORY = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_FIXED_NOREPLACE
ANSWER = DATA_AT  # as an argument in `ask_all`, it stands for the address of that call's own room
_ALWAYS_STOPPED = "flock"  # by every rank's filter
_CALL_BYTES, _ANSWER_BYTES = 64, 144
_MOST_CALLS = 2000
_AT_CWD = -100


def plant(task: Task) -> None:
    """Puts the stub into the task's process, unless it is there. It then stays, and is left out of images."""
    with suppress(OSError):
        if task.read(x86_64.STUB_AT, len(x86_64.STUB)) == x86_64.STUB:
            return
    task.call_at = vdso.address(task.tid) + vdso.call_offset()
    task.call("mmap", x86_64.STUB_AT, x86_64.STUB_BYTES, READ_WRITE, NEW_MEMORY | MAP_NORESERVE, -1, 0)
    task.write(x86_64.STUB_AT, x86_64.STUB)
    task.call("mprotect", x86_64.STUB_AT, PAGE_BYTES, READ_EXECUTE)
    task.call_at = x86_64.STUB_CALL_AT


def opening_without_links(path: bytes) -> Call:
    """As `linux.open_without_links`."""
    return "openat2", _AT_CWD, path, linux.WITHOUT_LINKS, len(linux.WITHOUT_LINKS)


def overlaps(start: int, end: int) -> bool:
    return start < x86_64.STUB_AT + x86_64.STUB_BYTES and end > x86_64.STUB_AT


def unmapping_calls(kept: Sequence[tuple[int, int]]) -> list[Call]:
    """They unmap all but the stub and these ranges."""
    edges = [0, *itertools.chain(*sorted([*kept, *AREAS])), x86_64.ADDRESS_SPACE_END]
    return [("munmap", start, end - start) for start, end in zip(edges[::2], edges[1::2], strict=True) if start < end]


def run(task: Task, calls: Sequence[Call]) -> None:
    """Runs calls at full speed, up to the first that fails. It unblocks SIGTRAP, and resets its handler."""
    for first in range(0, len(calls), _MOST_CALLS):
        begin(task, batch := calls[first : first + _MOST_CALLS])
        task.run_to_breakpoint()
        registers = task.registers()
        if (done := (registers.batch_at - ROOM_AT) // _CALL_BYTES) < len(batch):
            name, *arguments = batch[done]
            paths = [os.fsdecode(each) for each in arguments if isinstance(each, bytes) and each.startswith(b"/")]
            raise call_error(" ".join([name, *paths]), -registers.result)


def begin(task: Task, calls: Sequence[Call]) -> None:
    """The task makes these calls once it is let run."""
    data_at, data, words = ROOM_AT + _CALL_BYTES * len(calls) + 8, bytearray(), []
    for name, *arguments in calls:
        words += [x86_64.CALL_NUMBERS[name], *_place(arguments, data_at, data), *[0] * (7 - len(arguments))]
    task.write(ROOM_AT, struct.pack(f"{len(words) + 1}q", *words, -1) + data)
    registers = task.registers()
    registers.ip, registers.batch_at, registers.number = x86_64.STUB_BATCH_AT, ROOM_AT, -1
    task.set_registers(registers)


def call(task: Task, name: str, *arguments: int | bytes) -> int:
    """Runs one call, and leaves the task's signals alone."""
    words = _place(arguments, ROOM_AT, data := bytearray())
    if data:
        task.write(ROOM_AT, bytes(data))
    return task.call(name, *words)


def ask(task: Task, size: int, name: str, *arguments: int | bytes) -> bytes:
    """Runs a call that writes its answer to DATA_AT."""
    call(task, name, *arguments)
    return task.read(DATA_AT, size)


class Answer(NamedTuple):
    result: int
    written: bytes  # at `ANSWER`, padded with zeros

    @property
    def number(self) -> int:
        return int.from_bytes(self.written, "little")


def ask_all(task: Task, questions: Sequence[Call]) -> list[Answer]:
    """Runs calls that cannot fail, with one stop for them all. Unlike `run`, it leaves the task's signals alone."""
    places = range(DATA_AT, DATA_AT + _ANSWER_BYTES * len(questions), _ANSWER_BYTES)
    calls: list[Call] = [
        (name, *(at if each == ANSWER else each for each in arguments))
        for (name, *arguments), at in zip(questions, places, strict=True)
    ]
    task.write(DATA_AT, bytes(_ANSWER_BYTES * len(calls)))
    begin(task, [*calls, (_ALWAYS_STOPPED, -1)])
    task.run_through(_ALWAYS_STOPPED)
    results = task.read_words(ROOM_AT, 8 * len(calls))[7::8]
    written = struct.unpack(f"{_ANSWER_BYTES}s" * len(calls), task.read(DATA_AT, _ANSWER_BYTES * len(calls)))
    return list(map(Answer, results, written))


def spawn(task: Task, flags: int = 0, wanted_id: int = 0) -> Task:
    """Has the task fork, or clone itself with these flags. Returns the new one, stopped."""
    exit_signal = 0 if flags else signal.SIGCHLD
    if wanted_id:
        task.write(DATA_AT, struct.pack("i", wanted_id))
        arguments = struct.pack("10Q", flags, 0, 0, 0, exit_signal, 0, 0, 0, DATA_AT, 1)
        call(task, "clone3", arguments, len(arguments))
    else:  # Docker forbids clone3
        task.call("clone", flags | exit_signal)
    return task.adopt_newborn()


def _place(arguments: Sequence[int | bytes], data_at: int, data: bytearray) -> list[int]:
    words = []
    for value in arguments:
        if isinstance(value, bytes):
            words.append(data_at + len(data))
            data += value + bytes(8 - len(value) % 8)
        else:
            words.append(value)
    return words
