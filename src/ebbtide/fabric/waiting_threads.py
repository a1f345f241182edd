"""Whether a rank that waits in MPI could still end the wait by itself. The library knows only of the thread that waits.

A look can err towards "it could", as when the waiting thread is between two naps. A later look then tells.
"""

import platform
from pathlib import Path

from ebbtide.base import linux

KEEPER = b"ebbtide-keeper"  # the message library's own thread
_EVENT_LOOP = b"ebbtide-mpi"  # Open MPI's, which listens for a launcher that it does not have

_CALLS = {
    "x86_64": {202: "futex", 271: "ppoll"},
    "aarch64": {98: "futex", 73: "ppoll"},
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
            programs = [call for call, name in zip(calls, names, strict=True) if name not in (KEEPER, _EVENT_LOOP)]
            if heeds_sleepers and KEEPER in names and not _only_wait(programs):
                return False
    except (FileNotFoundError, ProcessLookupError):
        return False
    except PermissionError:  # the host allows no tracing
        return all(map(linux.is_asleep, pids))
    return True


def _only_wait(calls: list[list[str]]) -> bool:
    """`calls` has each thread's system call and its arguments."""
    naps = 0
    for number, *words in calls:
        match _CALLS.get(int(number)), [int(word, 16) for word in words]:
            case "futex", [_, operation, value, 0, *_] if operation & _FUTEX_PRIVATE or value > 2:
                pass  # it waits without a time limit, for a lock of this process or for the thread with that id
            case "futex", [_, operation, 1, *_] if operation == _FUTEX_WAIT:
                naps += 1
            case "ppoll", [_, 1, time_limit, *_] if time_limit:
                naps += 1
            case _:
                return False
    return naps == 1
