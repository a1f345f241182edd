"""The right to weigh ranks by their nice values. Anyone can make a process nicer, but not take that back."""

import os
from concurrent.futures import ThreadPoolExecutor

NEEDED_LIMIT = 20  # the RLIMIT_NICE with which an ordinary user can go back to a nice value of 0


def can_undo() -> bool:
    """A container can deny this even to root, so a thread tries it on itself."""
    with ThreadPoolExecutor(1) as thread:
        return not thread.submit(lambda: (os.nice(1), os.nice(-1))).exception()
