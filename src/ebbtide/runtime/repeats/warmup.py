"""Has a newcomer play a recorded iteration before it joins, so that the job never waits for its first, slow calls.

The newcomer is a real worker, so the repeat must leave no trace: it uses a cache of its own, its writes to files are
diverted, and what it prints is dropped. Only what the job's code keeps in memory remains, such as compiled kernels.
"""

import gc
import io
import os
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from ebbtide.job.api import Job
from ebbtide.job.engine import Stage
from ebbtide.job.position import tracker
from ebbtide.runtime.repeats import sandbox
from ebbtide.runtime.repeats.diversion import Diversion
from ebbtide.runtime.repeats.recording import Recording, furnish, play
from ebbtide.runtime.seat import Seat

SLOW_FIRST_STEP_S = 0.2  # a first iteration that takes this much longer than the next makes warming up worthwhile
SLOW_LATER_S = 1.0  # so does a setup this long, which may have compiled the kernels, or one later iteration
_COMPILERS = ("numba", "jax", "torch", "taichi", "warp", "cffi", "pyfftw", "devito", "pystencils")


class FirstCalls:
    """Estimates, from the time that a worker's own hooks took, what a newcomer would spend on its first calls."""

    def __init__(self) -> None:
        self.slow_s = 0.0
        self._steps = 0
        self._last_s = 0.0

    @property
    def known(self) -> bool:
        return self._steps >= 2 or (self._steps == 1 and self._last_s < SLOW_FIRST_STEP_S)

    def observe(self, stage: Stage, busy_s: float, kept_something: bool) -> None:
        """`kept_something` says that the job has left something on itself or in a module, such as a memo."""
        if stage is Stage.SETUP:
            prepared = kept_something or not sys.modules.keys().isdisjoint(_COMPILERS)
            excess_s, least_s = busy_s * prepared, SLOW_LATER_S
        elif self._steps == 1:
            excess_s, least_s = self._last_s - 1.1 * busy_s, SLOW_FIRST_STEP_S
        else:
            excess_s, least_s = self._last_s - 5 * busy_s, SLOW_LATER_S
        if excess_s > least_s:
            self.slow_s = max(self.slow_s, excess_s)
        if stage is Stage.STEP:
            self._steps, self._last_s = self._steps + 1, busy_s


def has_pools() -> bool:
    """Whether the job keeps threads, as every pool of threads or processes does."""
    targets = (getattr(one, "_target", None) for one in threading.enumerate() if one is not threading.main_thread())
    return any(not str(getattr(target, "__module__", "")).startswith("ebbtide.") for target in targets)


def warm_up(job: Job, seat: Seat, recordings: Sequence[Recording], writes: bool) -> str | None:
    """Plays the recordings, and returns why one of them stopped early, if one did.

    With `writes`, the recorded steps wrote something, perhaps from compiled code. They are then played on a thread that
    the kernel confines. Otherwise the main thread is better, since some libraries keep what they prepare by thread.
    """
    stops: list[str | None] = []

    def play_all() -> None:
        if writes:
            sandbox.confine(seat.scratch, seat.ticket.blobs)
        stops.extend(play(job, one, partial(furnish, job, one)).stopped for one in recordings)

    diversion = Diversion(seat.scratch, seat.scratch / "diverted")
    tracker.enter("step", recordings[0].iteration, recordings[0].block)
    try:
        with _open_files_muted(), diversion:
            _on_a_thread(play_all) if writes else play_all()
    finally:
        tracker.leave()
    diversion.make_real()
    return next(filter(None, stops), None)


def _on_a_thread(work: Callable[[], None]) -> None:
    thread = threading.Thread(target=work, name="warm-up")
    thread.start()
    thread.join()


def _python_files() -> list[Any]:
    return [
        one
        for one in gc.get_objects()
        if type(one) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO)
    ]


def _flush_all() -> None:
    for file in _python_files():
        with suppress(OSError, ValueError):
            file.flush()


@contextmanager
def _open_files_muted() -> Iterator[None]:
    """Drops what is written to the files that are open already."""
    _flush_all()
    files = [file for file in _python_files() if type(file) is io.FileIO and not file.closed]
    written = {1, 2, *(file.fileno() for file in files if file.writable() and Path(_link(file.fileno())).is_file())}
    with ExitStack() as stack, open(os.devnull, "r+b", 0) as nowhere:
        for descriptor in written:
            kept = os.dup(descriptor)
            stack.callback(os.close, kept)
            stack.callback(_restore, kept, descriptor, os.get_inheritable(descriptor))
            os.dup2(nowhere.fileno(), descriptor)
        stack.callback(_flush_all)
        yield


def _link(descriptor: int) -> str:
    return f"/proc/self/fd/{descriptor}"


def _restore(kept: int, descriptor: int, inheritable: bool) -> None:
    with suppress(OSError):  # the job has closed it
        if os.readlink(_link(descriptor)) == os.devnull:
            os.dup2(kept, descriptor, inheritable)
