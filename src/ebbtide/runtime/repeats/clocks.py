"""Distorts the clocks that the job's own code reads in a repeat, so that whatever depends on time is seen to vary.

With true clocks, two repeats could agree on a rounded timing or a timestamp and still differ from the owner.
"""

import datetime
import enum
import functools
import sys
import time
from collections.abc import Callable

from ebbtide.job.callers import called_by_job
from ebbtide.job.compiled import replace_members

_CLOCKS = ("time", "monotonic", "perf_counter", "process_time", "thread_time")
FROZEN_READS = 1000  # then the clock runs on, so that a loop which waits for it ends
LONGEST_SLEEP_S = 0.01  # under a frozen or a racing clock
NEXT_SECOND_S = 1.1  # so that a timestamp in whole seconds has changed, and so has the time since the job was built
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
        true_now, unix_s = datetime.datetime.now, _distorted(time.time, clock)

        def now(kind: type[datetime.datetime], tz: datetime.tzinfo | None = None) -> datetime.datetime:
            return kind.fromtimestamp(unix_s() if called_by_job() else true_now().timestamp(), tz)

        replace_members(datetime.datetime, {"now": classmethod(now)})


def after_loading(clock: Clock) -> None:
    """Called once the job is built. The pause is for clocks in compiled code, which cannot be distorted."""
    if clock is Clock.TRUE:
        time.sleep(NEXT_SECOND_S)
    elif clock is not Clock.SLEEPLESS and (mpi := sys.modules.get("mpi4py.MPI")):
        vars(mpi)["Wtime"] = _for_job(_distorted(mpi.Wtime, clock), mpi.Wtime)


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
