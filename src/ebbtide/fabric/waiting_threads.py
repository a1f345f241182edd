"""Whether a rank that waits in MPI could still end the wait by itself. The library knows only of the thread that waits.

A look can err towards "it could", as when the waiting thread is between two naps. A later look then tells.
"""

import platform
from pathlib import Path

from ebbtide.base import linux

KEEPER = b"ebbtide-keeper"  # the message library's own thread

_CALLS = {
    "x86_64": {202: "futex", 271: "ppoll"} | dict.fromkeys([7, 23, 219, 232, 270, 281, 441], "poll"),
    "aarch64": {98: "futex", 73: "ppoll"} | dict.fromkeys([22, 72, 128, 441], "poll"),
}.get(platform.machine(), {})
_FUTEX_WAIT, _FUTEX_PRIVATE = 0, 128


def is_stuck(pids: list[int], heeds_sleepers: bool = True) -> bool:
    """Whether none of the processes runs, and each thread of the one in MPI waits for MPI or for another thread.

    Without `heeds_sleepers`, threads that wait for a timer or a descriptor are taken to be of no help either.
    """
    try:
        for pid in pids:
            threads = linux.threads(pid)
            calls = [Path(f"/proc/{thread}/syscall").read_text().split() for thread in threads]
            if ["running"] in calls:
                return False
            names = list(map(linux.thread_name, threads))
            if heeds_sleepers and KEEPER in names and not _only_wait(calls, names.index(KEEPER)):
                return False
    except (FileNotFoundError, ProcessLookupError):
        return False
    except PermissionError:  # the host allows no tracing
        return all(map(linux.is_asleep, pids))
    return True


def _only_wait(calls: list[list[str]], keeper: int) -> bool:
    """`calls` has each thread's system call and its arguments, oldest thread first."""
    naps = 0
    for index, (number, *words) in enumerate(calls):
        match _CALLS.get(int(number)), [int(word, 16) for word in words]:
            case _ if index == keeper:
                pass
            case "futex", [_, operation, value, 0, *_] if operation & _FUTEX_PRIVATE or value > 2:
                pass  # it waits without a time limit, for a lock of this process or for the thread with that id
            case "futex", [_, operation, 1, *_] if operation == _FUTEX_WAIT:
                naps += 1
            case "ppoll", [_, 1, time_limit, *_] if time_limit:
                naps += 1
            case (("poll" | "ppoll"), _) if 0 < index < keeper:
                pass  # an event loop that MPI began as it started
            case _:
                return False
    return naps == 1
