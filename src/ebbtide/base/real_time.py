"""Real-time priorities, which the processes of a dedicated machine have. See journal/cores-through-the-kernel.md.

A thread with a higher priority always runs before one with a lower. So everything that serves ranks is above them.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

ORDINARY = 0  # not real time: the kernel's fair share of what the others leave
LOWEST_RANK, HIGHEST_RANK = 1, 47
HELD_RANK = 48  # it has only to drain and be captured, and its whole job waits for that
WORKER = 49
AGENT = 50  # and coordinators. It is also the RLIMIT_RTPRIO that an ordinary user needs.


def is_allowed() -> bool:
    """Whether this process may take real-time priorities. A container can deny them even to root, so a thread tries."""
    with ThreadPoolExecutor(1) as thread:
        return not thread.submit(os.sched_setscheduler, 0, os.SCHED_RR, os.sched_param(AGENT)).exception()


def set_priority(thread: int, priority: int) -> None:
    """New threads and children inherit it. A thread that has put itself in the background is left there."""
    with suppress(ProcessLookupError, PermissionError):  # a rank may have lowered its own limit
        if os.sched_getscheduler(thread) not in (os.SCHED_BATCH, os.SCHED_IDLE):
            # Not SCHED_FIFO, under which a thread that spins for an equal one would never let it run.
            os.sched_setscheduler(thread, os.SCHED_RR if priority else os.SCHED_OTHER, os.sched_param(priority))
