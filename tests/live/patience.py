"""Tells processes that hang from those that an overloaded host keeps waiting for its cores."""

import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from tests.conftest import globbed

T = TypeVar("T")
SPELLS = 20  # into which the patience is cut, since a thread's figures go when it ends


def unless_hung(pids: Callable[[], Iterable[int]], look: Callable[[], T], patience_s: float = 40.0) -> T:
    """The first true value that `look` returns. The longest wait of a thread for a core uses up no patience."""
    began, used_s = time.monotonic(), 0.0
    while used_s < patience_s:
        since, before = time.monotonic(), waits_for_a_core(pids())
        while time.monotonic() < since + patience_s / SPELLS:
            time.sleep(0.05)
            if found := look():
                return found
        waits_s = [total_s - before.get(thread, 0.0) for thread, total_s in waits_for_a_core(pids()).items()]
        used_s += max(0.0, time.monotonic() - since - max(waits_s, default=0.0))
        if found := look():
            return found
    raise AssertionError(f"a hang: {time.monotonic() - began:.0f} s, of which {used_s:.0f} s with no wait for a core")


def waits_for_a_core(pids: Iterable[int]) -> dict[Path, float]:
    """In seconds, for each thread since it began."""
    waits_s = {}
    for pid in pids:
        for file in globbed(Path(f"/proc/{pid}/task"), "*/schedstat"):
            with suppress(OSError):
                waits_s[file] = int(file.read_text().split()[1]) / 1e9
    return waits_s
