"""What a rank knows of the hook that it is running: who may make calls, what is unfinished, and where the time goes."""

from collections.abc import Callable
from functools import wraps
from threading import get_ident
from time import clock_gettime, clock_gettime_ns
from typing import Any, Concatenate, NoReturn, ParamSpec, Protocol, TypeVar

import numpy as np

from ebbtide.job.api import Array, JobError, when
from ebbtide.rank.messages import MAX_PHASES, Finished, Waiting

P = ParamSpec("P")
T = TypeVar("T")

# Linux's other names for the caller's processor clocks. In a restored rank the tracer stops each read by the usual
# names, to add the time that was used before. These need no such correction, since no hook spans a restore.
_THREAD_CPU, _PROCESS_CPU = -2, -6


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
    `spun_ns` and `add_work` are the message library's: the processor time that waits in MPI have burnt so far, and the
    way to advance its critical-path clock.
    """

    def __init__(
        self, block: int, fail: Callable[[str], NoReturn], spun_ns: Callable[[], int], add_work: Callable[[int], object]
    ) -> None:
        self.block, self.fail, self.spun_ns, self._add_work = block, fail, spun_ns, add_work
        self._spent_s = 0.0
        self.iteration = -1
        self.thread: int | None = None  # the only one that may make calls
        self.has_begun = False
        self.unreceived = 0  # messages that this rank has ever sent, less those that it has received
        self.awaited: Callable[[], Waiting] | None = None  # describes the call that is waiting, if one is
        self.sends: list[Any] = []  # MPI's requests, which must be complete when the hook ends
        # The arrays of open `Irecv` requests: by their bounds in memory and their size, and then by request.
        self.filling: dict[tuple[int, int, int], dict[int, Array]] = {}
        self.at_end: list[Callable[[], None]] = []
        self.in_calls_ns = 0  # processor time, other than in waits
        self.phase_is_over = False  # a collective of all blocks has been made in the present call
        self._phase_began_s = 0.0  # so the first hook is charged with the import and the constructor
        self._reset()

    def _reset(self) -> None:
        self._seconds, self._phase = [0.0], 0

    def begin(self, iteration: int) -> None:
        if self.has_begun:
            self._phase_began_s = self._own_s()
        self.iteration, self.thread, self.has_begun = iteration, get_ident(), True

    def next_phase(self) -> None:
        self.phase_is_over = False
        self._close_phase()
        self._phase += 1
        if self._phase < MAX_PHASES:
            self._seconds.append(0.0)

    def end(self, stop: bool = False) -> Finished:
        self._close_phase()
        self._add_work(0)
        self.thread, finished = None, Finished(self._seconds, stop)
        self._reset()
        return finished

    def count_as_work(self, slept_s: float) -> None:
        self._spent_s += slept_s
        self._add_work(round(slept_s * 1e9))

    def refuse_calls(self) -> None:
        self.thread = None

    def _own_s(self) -> float:
        """Processor time, since the wall clock also runs while the worker's other ranks have the core."""
        return clock_gettime(_PROCESS_CPU) + self._spent_s - (self.spun_ns() + self.in_calls_ns) / 1e9

    def _close_phase(self) -> None:
        began_s, self._phase_began_s = self._phase_began_s, self._own_s()
        self._seconds[self._phase % MAX_PHASES] += max(self._phase_began_s - began_s, 0.0)

    def refusal(self) -> JobError:
        if not self.has_begun:
            return JobError("the constant and cache hooks cannot communicate or emit; do that in setup")
        return JobError(f"block {self.block} can be used only by the hook that it was passed to, on the same thread")


class _Caller(Protocol):
    _hook: Hook


Caller = TypeVar("Caller", bound=_Caller)


def call(method: Callable[Concatenate[Caller, P], T]) -> Callable[Concatenate[Caller, P], T]:
    """Marks a call that the job's code makes. It is refused on other threads, and its time is not the job's own."""

    @wraps(method)
    def checked(self: Caller, /, *args: P.args, **kwargs: P.kwargs) -> T:
        hook = self._hook
        if get_ident() != hook.thread:
            raise hook.refusal()
        began_ns = clock_gettime_ns(_THREAD_CPU) - hook.spun_ns()
        try:
            return method(self, *args, **kwargs)
        finally:
            hook.in_calls_ns += clock_gettime_ns(_THREAD_CPU) - hook.spun_ns() - began_ns
            hook.awaited = None
            if hook.phase_is_over:
                hook.next_phase()

    return checked
