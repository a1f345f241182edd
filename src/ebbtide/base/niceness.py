"""The right to weigh ranks by their nice values. Anyone can make a process nicer, but not take that back."""

import os
from concurrent.futures import ThreadPoolExecutor

NEEDED_LIMIT = 20  # the RLIMIT_NICE with which an ordinary user can go back to a nice value of 0


def can_undo() -> bool:
    """A container can deny this even to root, so a thread tries it on itself."""
    with ThreadPoolExecutor(1) as thread:
        return not thread.submit(lambda: (os.nice(1), os.nice(-1))).exception()


def set_idle(thread: int, is_idle: bool) -> None:
    """A CPU that runs only idle threads counts as free, so any other thread that wakes is sent there, and goes first.

    Coming back takes the same right as a lower nice value does. A thread with any third policy keeps that.
    """
    old, new = (os.SCHED_OTHER, os.SCHED_IDLE) if is_idle else (os.SCHED_IDLE, os.SCHED_OTHER)
    if os.sched_getscheduler(thread) == old:
        os.sched_setscheduler(thread, new, os.sched_param(0))
