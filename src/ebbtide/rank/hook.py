"""What a rank knows of the hook that it is running: who may make calls, what is unfinished, and where the time goes."""

from collections.abc import Callable, Hashable
from ctypes import PyDLL, c_int64
from functools import partial
from threading import get_ident
from time import CLOCK_PROCESS_CPUTIME_ID
from typing import NoReturn

import numpy as np

from ebbtide.job.api import JobError, when
from ebbtide.rank import native
from ebbtide.rank.messages import MAX_PHASES, Finished, Waiting

# In a restored rank the tracer stops each read of a processor clock, to add the time that was used before. A hook needs
# no such correction, since none spans a restore. So its reads have the mark of `snapshot/x86_64.py`, and pass.
_CLOCK_GETTIME, _UNCORRECTED = 228, 0x65626274
_reading = (c_int64 * 2)()
_read_processor_clock = partial(PyDLL(None).syscall, _CLOCK_GETTIME, CLOCK_PROCESS_CPUTIME_ID, _reading, _UNCORRECTED)


def vote(stop: object) -> bool:
    """Accepts only a flag from `step`. A new state or a residual is true too, and would silently end the job early."""
    if stop is None or (isinstance(stop, int | np.integer | np.bool_) and stop in (0, 1)):
        return bool(stop)
    raise JobError(
        f"`step` returned a value of type {type(stop).__name__}. Return True to stop, and False or None to go on; "
        "change `state` in place"
    )


def unsavable(block: int, iteration: int, error: JobError) -> str:
    return f"block {block} cannot be moved or saved after {when(iteration)}: {error}"


class Hook:
    """One for each rank, shared by its block and that block's groups.

    `fail` ends the job for a fault that concerns several blocks, which the job's code must not be able to catch.
    `library_ns` and `add_work` are the message library's: the processor time that its waits and copies have used so
    far, and the way to advance its critical-path clock. The Python of a call counts as the job's own time, as that of
    mpi4py would, since timing each call cost more than making it. See journal/small-messages.md.
    """

    def __init__(
        self, block: int, fail: Callable[[str], NoReturn], library_ns: c_int64, add_work: Callable[[int], object]
    ) -> None:
        self.block, self.fail, self._library_ns, self._add_work = block, fail, library_ns, add_work
        self._spent_s = 0.0
        self.iteration = -1
        self.shared = native.shared()
        self.has_begun = False
        self.places: tuple[bytes, ...] = ()  # as in `Step`: the tiers that an answer follows
        # By the number of each wire: the function that describes a wait for a block's message with a tag.
        self.describers: dict[int, Callable[[int, int], Waiting]] = {}
        self.next_wire = 0  # above the number of every wire that this rank has had
        self.unsent: dict[int, list[object]] = {}  # by block, the bodies that the message library may still be reading
        self.filling: set[Hashable] = set()  # the cells of each open `Irecv`
        self.at_end: list[Callable[[], None]] = []
        self._phase_began_s = 0.0  # so the first hook is charged with the import and the constructor
        self._reset()

    def _reset(self) -> None:
        self._seconds, self._phase = [0.0] * MAX_PHASES, 0

    def follow_places(self, places: tuple[bytes, bytes] | None) -> None:
        self.places = places or self.places

    def begin(self, iteration: int) -> None:
        if self.has_begun:
            self._add_work(round(min(self._phase_began_s - self._own_s(), 0.0) * 1e9))  # such as a checkpoint's
            self._phase_began_s = self._own_s()
        self.iteration, self.has_begun = iteration, True
        self.shared.iteration, self.shared.thread, self.shared.sent_to = iteration, get_ident(), -1

    def next_phase(self) -> None:
        began_s, self._phase_began_s = self._phase_began_s, self._own_s()
        if self._phase_began_s > began_s:
            self._seconds[self._phase % MAX_PHASES] += self._phase_began_s - began_s
        self._phase += 1

    def end(self, stop: bool = False) -> Finished:
        self.next_phase()
        self._add_work(0)
        self.shared.thread, finished = 0, Finished(self._seconds[: self._phase], stop)
        self._reset()
        return finished

    def count_as_work(self, slept_s: float) -> None:
        self._spent_s += slept_s
        self._add_work(round(slept_s * 1e9))

    def refuse_calls(self) -> None:
        self.shared.thread = 0

    def _own_s(self) -> float:
        """Processor time, since the wall clock also runs while the worker's other ranks have the core."""
        _read_processor_clock()
        return float(_reading[0] + _reading[1] / 1e9) + self._spent_s - self._library_ns.value / 1e9

    def admit(self) -> None:
        """Begins each call that the job's code makes."""
        if get_ident() == self.shared.thread:
            return
        if not self.has_begun:
            raise JobError("the constant and cache hooks cannot communicate or emit; do that in setup")
        raise JobError(f"block {self.block} can be used only by the hook that it was passed to, on the same thread")
