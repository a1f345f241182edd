"""Finds the threads that a compiled library has started, and the memory that they hold while they wait."""

import os
import re
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from ebbtide.job.ranks import heap
from ebbtide.job.ranks.heap import Words

_STARTS = re.compile(r"pthread_create|thrd_create|.*_M_start_thread")
_NOT_WAITING = ("running", "-1")  # the second is blocked outside any system call, as by a page fault
_PAUSE_S, _PATIENCE_S = 0.001, 1.0
_DESCRIPTOR_WORDS = 512  # glibc's record of a thread, which lies above its stack, is smaller


def is_start(function: str) -> bool:
    return bool(_STARTS.match(function))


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
