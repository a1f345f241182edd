"""Distorts the clocks that the job's own code reads in a repeat, so that whatever depends on time is seen to vary.

With true clocks, two repeats could agree on a rounded timing or a timestamp and still differ from the owner.
"""

import enum
import functools
import time
from collections.abc import Callable

from ebbtide.runtime.repeats.callers import called_by_job

_CLOCKS = ("time", "monotonic", "perf_counter", "process_time", "thread_time")
FROZEN_READS = 1000  # then the clock runs on, so that a loop which waits for it ends
LONGEST_SLEEP_S = 0.01  # under a frozen or a racing clock
FROZEN_TICK_S, RACING_TICK_S = 1e-6, 100_003.7


class Clock(enum.Enum):
    TRUE = "true"
    SLEEPLESS = "sleepless"  # true, but `time.sleep` returns at once
    FROZEN = "frozen"  # almost no time passes between two readings
    RACING = "racing"  # over a day passes between two readings


def distort(clock: Clock) -> None:
    """Called before the job is imported. Libraries keep the true time, since their timeouts must go on working."""
    if clock is not Clock.TRUE:
        sleep, most_s = time.sleep, 0.0 if clock is Clock.SLEEPLESS else LONGEST_SLEEP_S
        time.sleep = functools.partial(lambda seconds: sleep(min(seconds, most_s) if called_by_job() else seconds))
    if clock in (Clock.FROZEN, Clock.RACING):
        for name in _CLOCKS:
            true_s = getattr(time, name)
            distorted_s = _distorted(true_s, clock)
            setattr(time, name, _for_job(distorted_s, true_s))
            distorted_ns = functools.partial(lambda read: int(read() * 1e9), distorted_s)
            setattr(time, f"{name}_ns", _for_job(distorted_ns, getattr(time, f"{name}_ns")))


def _distorted(true_s: Callable[[], float], clock: Clock) -> Callable[[], float]:
    began_s, reads = true_s(), 0

    def read() -> float:
        nonlocal reads
        reads += 1
        if clock is Clock.RACING:
            return true_s() + reads * RACING_TICK_S
        return (began_s if reads <= FROZEN_READS else true_s()) + min(reads, FROZEN_READS) * FROZEN_TICK_S

    return read


def _for_job(distorted: Callable[[], float], true: Callable[[], float]) -> Callable[[], float]:
    return functools.partial(lambda: distorted() if called_by_job() else true())
