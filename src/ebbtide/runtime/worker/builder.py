"""Builds the blocks that a worker is about to take, in slices between the work of the blocks that it has.

A build runs on the main thread, since what it makes may be bound to its thread, and since only one block's context can
be current. So it runs on a greenlet, and a signal makes that greenlet give way: at once if the build is only waiting.
"""

import asyncio
import signal
import sys
import sysconfig
import threading
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path
from types import FrameType

import numpy as np
from greenlet import getcurrent, greenlet

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.process.position import tracker
from ebbtide.job.ranks import native, removals, rewriting
from ebbtide.job.ranks.context import process

SLICE_S = 0.05  # for which a build may compute while other blocks wait
TICK_S = 0.001
REST_S = 0.02  # between two slices of a build that is waiting
_SIGNAL = signal.SIGRTMAX - 4
_STDLIB = sysconfig.get_path("stdlib")
# A build gives way only within the user's code and these, none of which minds being entered again meanwhile.
_REENTRANT = (
    f"{Path(__file__).parents[2]}/",
    f"{Path(np.__file__).parent}/",
    "<frozen importlib",
    *(f"{_STDLIB}/{name}" for name in ("subprocess.py", "selectors.py", "contextlib.py")),
)


class Builder:
    """A queue of builds, which runs one slice at a time from the event loop.

    `has_blocks` says whether other blocks want the core. `act` lets the shell carry out actions after each slice.
    """

    def __init__(self, has_blocks: Callable[[], bool], act: Callable[[], None]) -> None:
        self._has_blocks, self._act = has_blocks, act
        self._loop = asyncio.get_running_loop()
        self._queue: deque[tuple[Callable[[], None], bool]] = deque()
        self._greenlet: greenlet | None = None
        self._slice: tuple[float, float] | None = None  # when the running slice began, by the wall and by CPU time
        self._outside = process.current
        signal.signal(_SIGNAL, self._on_tick)

    def run(self, build: Callable[[], None]) -> None:
        self._add(build, True)

    def run_whole(self, work: Callable[[], None]) -> None:
        """Queues work that runs in one piece, and never while a build is half done."""
        self._add(work, False)

    def _add(self, work: Callable[[], None], sliced: bool) -> None:
        self._queue.append((work, sliced))
        if len(self._queue) == 1:
            self._loop.call_soon(self._run_slice)

    def _run_slice(self) -> None:
        work, sliced = self._queue[0]
        self._greenlet = self._greenlet or greenlet(work)
        ended, ticker = threading.Event(), None
        if sliced and self._has_blocks():
            # Compiled code of the user's may not expect its system calls to be interrupted.
            signal.siginterrupt(_SIGNAL, not native.libraries())
            ticker = threading.Thread(target=_tick, args=(threading.get_ident(), ended), name="builder", daemon=True)
            ticker.start()
        self._outside, self._slice = process.current, (time.perf_counter(), time.thread_time())
        try:
            waits = self._greenlet.switch()
        finally:
            self._slice = None
            ended.set()
            if ticker:
                ticker.join()
        if self._greenlet.dead:
            self._greenlet = None
            self._queue.popleft()
        if self._queue:
            self._loop.call_later(REST_S if waits else TICK_S, self._run_slice)
        self._act()

    def _on_tick(self, _: int, frame: FrameType | None) -> None:
        running = getcurrent()
        if self._slice is None or running is not self._greenlet or not running.parent or not _may_give_way(frame):
            return
        spent_s, computed_s = time.perf_counter() - self._slice[0], time.thread_time() - self._slice[1]
        if (waits := computed_s < spent_s / 4) or spent_s > SLICE_S:
            self._slice, building = None, process.current
            self._outside.enter()
            with tracker.paused():
                running.parent.switch(waits)
            building.enter()


def _may_give_way(frame: FrameType | None) -> bool:
    """Whether the job's code is running, with nothing between it and this point that could not be entered again."""
    if ((rewrites := rewriting.current()) and rewrites.set_aside) or ((one := removals.current()) and one.holds_files):
        return False
    files = []
    while frame:
        files.append(frame.f_code.co_filename)
        frame = frame.f_back
    own = [at for at, file in enumerate(files) if is_users_file(file)]
    if not own or any(file.startswith(_REENTRANT[0]) for file in files[: own[0]] if not file.endswith("sharing.py")):
        return False
    try:
        sys.stdout.flush()
        sys.stderr.flush()
    except RuntimeError:  # the build is in the middle of printing
        return False
    return all(is_users_file(file) or file.startswith(_REENTRANT) for file in files)


def _tick(thread: int, ended: threading.Event) -> None:
    while not ended.wait(TICK_S):
        signal.pthread_kill(thread, _SIGNAL)
