"""Finds the threads that a compiled library has started, and the memory that they hold while they wait."""

import os
import re
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from ebbtide.job.ranks import heap
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.heap import Span, Words

_STARTS = re.compile(r"pthread_create|thrd_create|.*_M_start_thread")
_NOT_WAITING = ("running", "-1")  # the second is blocked outside any system call, as by a page fault
_PAUSE_S, _PATIENCE_S = 0.0001, 1.0
_RUNTIMES_THREAD = re.compile("tokio|libuv")
# A condition variable ends with the words on which threads wait. Its size, before glibc 2.41 and since, and where the
# word before those counts the waiters.
_CONDITION_BYTES, _WAITERS_SHIFT = (48, 40), 35
_WAIT_FRAME_BYTES = 512  # of the stack, in which `pthread_cond_wait` keeps the variable's address
_DESCRIPTOR_WORDS = 512  # glibc's record of a thread, which lies above its stack, is smaller


def is_start(function: str) -> bool:
    return bool(_STARTS.match(function))


class Wait(NamedTuple):
    address: int  # of the word on which a thread waits
    condition: memoryview | None  # the condition variable that holds it, if one does


class Started:
    """The threads that compiled code may have started."""

    def __init__(self) -> None:
        self._seen: set[int] = set()
        self._owners: dict[int, int] = {}  # by thread: the id of the context in which it was first seen

    def settle(self, only_own: bool = False) -> dict[int, list[int]]:
        """Waits until all wait, and returns their `_registers`. One that takes too long is not waited for again."""
        now, own = set(map(int, os.listdir("/proc/self/task"))), id(process.current)
        self._owners |= {one: own for one in now - self._seen if not _RUNTIMES_THREAD.match(_name_of(one))}
        threads = {one for one, owner in self._owners.items() if owner == own or not only_own}
        threads -= {one.native_id for one in threading.enumerate()}
        self._seen, deadline, before = now, time.monotonic() + _PATIENCE_S, None
        while True:  # one may wake another that has been looked at
            found = {one: registers for one in threads if (registers := _registers(one, deadline))}
            for one in threads - found.keys():
                del self._owners[one]
                threads.remove(one)
            if found == before or not found or time.monotonic() > deadline:
                return found
            before = found

    def waits(self) -> list[Wait]:
        waits = []
        for address, *_, stack, _ in self.settle().values():
            end = (address & -8) + 8
            held = _stack(stack & -8, (stack & -8) + _WAIT_FRAME_BYTES).tolist()
            size = next((size for size in _CONDITION_BYTES if end - size in held), 0) if heap.is_address(address) else 0
            is_awaited = size and heap.word_at(end - 16) >> _WAITERS_SHIFT in range(1, len(self._seen))
            waits.append(Wait(address, heap.view(end - size, size) if is_awaited else None))
        return waits


@contextmanager
def conditions_kept(threads: Started, spans: Iterable[Span]) -> Iterator[None]:
    """A condition variable counts the threads that wait on it here, so a restore must leave it as it is."""
    is_restored = heap.overlap_test(spans)
    kept = [(one, one.tobytes()) for at, one in threads.waits() if one and is_restored(at, at + 1)]
    try:
        yield
    finally:
        for condition, contents in kept:
            condition[:] = contents


def _name_of(thread: int) -> str:
    with suppress(OSError):
        return Path(f"/proc/self/task/{thread}/comm").read_text()
    return ""


def held_words(path: str = "") -> list[int] | None:
    """The possible pointers of the threads that wait in this library's code, or in any. None if one never waits."""
    pythons, deadline = {one.native_id for one in threading.enumerate()}, time.monotonic() + _PATIENCE_S
    threads = [one for one in map(int, os.listdir("/proc/self/task")) if one not in pythons]
    mappings = heap.mappings() if threads else []
    code = [(low, high) for low, high, modes, name in mappings if name == path and "x" in modes]
    held: list[int] = []
    for thread in threads:
        if (registers := _registers(thread, deadline)) is None:
            return None
        for low, high, _, _ in mappings if registers else ():
            if low <= registers[-2] < high:
                words = np.append(_stack(registers[-2] & -8, high), np.array(registers, np.uint64))
                if not path or any(((start <= words) & (words < end)).any() for start, end in code):
                    held += words[heap.candidates(words)].tolist()
    return held


def _registers(thread: int, deadline: float) -> list[int] | None:
    """The arguments of the system call in which it waits, its stack pointer and its program counter."""
    with suppress(OSError):
        try:
            while (fields := Path(f"/proc/self/task/{thread}/syscall").read_text().split())[0] in _NOT_WAITING:
                if time.monotonic() > deadline:
                    return None
                time.sleep(_PAUSE_S)
            return [int(one, 16) for one in fields[1:]]
        except (FileNotFoundError, ProcessLookupError):
            return None if os.path.exists(f"/proc/self/task/{thread}") else []
    return None


def _stack(low: int, high: int) -> Words:
    """It is read as a file, since the thread may end meanwhile. Its mapping may have been joined with the next one."""
    with open("/proc/self/mem", "rb", buffering=0) as memory, suppress(OSError):
        words = heap.words_of(os.pread(memory.fileno(), min(high - low, 8 << 20), low))
        is_own_address = words == low + 8 * np.arange(len(words), dtype=np.uint64)
        descriptors = np.flatnonzero(is_own_address[:-2] & (words[:-2] == words[2:]))  # as on x86-64
        return words[: descriptors[0] + _DESCRIPTOR_WORDS] if len(descriptors) else words
    return heap.words_of(b"")
