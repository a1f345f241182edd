"""In private mode, makes a rank's look for a missing name and its `mkdir` of that name one act.

Only one rank may win a `mkdir`, yet `if not exists: mkdir` must not fail. So the first rank to look *reserves* the name
at the coordinator. Others that look wait until it has made the folder, or has shown that it was only looking: it has
slept, computed or looked for other names. Its processor time decides that, so a busy host does not cut the wait short.
"""

import threading
import time
from collections.abc import Callable
from contextlib import suppress

from ebbtide.base import linux
from ebbtide.directory.first_makers import FORGET, FirstMakers, Maker
from ebbtide.snapshot.file_events import NotYet

_RESERVED = b"\0reserved/"
_MOST_NAMES, _MOST_CPU_S, _LONGEST_S = 16, 0.02, 3.0
_LOOK_EVERY_S = 0.002


class Reservations:
    """One rank's side."""

    def __init__(self, makers: FirstMakers, pids: Callable[[], list[int]]) -> None:
        self._makers, self._pids, self._lock = makers, pids, threading.Lock()
        self._own: dict[bytes, tuple[float, float]] = {}  # with the time and the processor time at which each ends
        self._awaited: tuple[bytes, Maker, float] | None = None  # another's, and until when at most
        self._is_watched = False

    @property
    def is_waiting(self) -> bool:
        return bool(self._awaited)

    def reserve(self, name: bytes, looker: Maker) -> None:
        """Blocks, or raises `NotYet`. A rank waits for only one other, or many would look in single file."""
        key, awaited, self._awaited = _RESERVED + name, self._awaited, None
        if awaited and awaited[0] == key:
            if self._makers.of(key) != awaited[1]:
                return
            if time.monotonic() > awaited[2]:
                self._makers.ask(FORGET, key)
                return
        elif key in self._own or not self._pids() or not (first := self._makers.of(key, looker)):
            return
        elif first.rank == looker.rank:
            with self._lock:
                self._own[key] = time.monotonic() + _LONGEST_S, self._cpu_s() + _MOST_CPU_S
                if not self._is_watched:
                    self._is_watched = True
                    threading.Thread(target=self._watch, daemon=True).start()
            return
        else:
            awaited = key, first, time.monotonic() + 2 * _LONGEST_S
        self._awaited = awaited
        raise NotYet

    def end(self, name: bytes) -> None:
        with self._lock:
            if self._own.pop(key := _RESERVED + name, None):
                self._makers.ask(FORGET, key)

    def _watch(self) -> None:
        slept_at, is_needed = None, True
        while is_needed:
            time.sleep(_LOOK_EVERY_S)
            with self._lock:
                cpu_s, is_asleep = self._cpu_s(), all(map(linux.is_asleep, self._pids()))
                is_idle = self._awaited or (is_asleep and cpu_s == slept_at)  # two ranks may wait for each other
                slept_at = cpu_s if is_asleep else None
                for key, (until, until_cpu_s) in list(self._own.items()):
                    if is_idle or cpu_s > until_cpu_s or time.monotonic() > until or len(self._own) > _MOST_NAMES:
                        del self._own[key]
                        with suppress(RuntimeError):  # the worker has ended
                            self._makers.ask(FORGET, key)
                self._is_watched = is_needed = bool(self._own)

    def _cpu_s(self) -> float:
        used_s = 0.0
        for pid in self._pids():
            with suppress(OSError):  # it has just ended
                used_s += linux.process_cpu_s(pid)
        return used_s
