"""The kernel frees an ending thread's robust mutexes only if they hold the host's id for it.

Without namespaces, a restored rank puts its own ids there. So the tracer puts in the host's, just before the end.
"""

import signal
from contextlib import suppress

from ebbtide.snapshot.cpu_time import stop_threads
from ebbtide.snapshot.ptrace import Task

_MOST, _OWNER = 2048, 0x3FFFFFFF  # the kernel's ROBUST_LIST_LIMIT and FUTEX_TID_MASK
_NEVER_FATAL = *range(signal.SIGCHLD, signal.SIGURG + 1), signal.SIGWINCH


def held_by(task: Task) -> list[int]:
    """The addresses of their words."""
    found = list[int]()
    if head := task.robust_list():
        entry, offset = task.read_words(head, 2)
        while (entry := entry & ~1) not in (head, 0) and len(found) < _MOST:
            found.append(entry + offset)
            [entry] = task.read_words(entry, 1)
    return found


def is_fatal(task: Task, number: int) -> bool:
    status = task.status()
    return number not in _NEVER_FATAL and not (int(status["SigCgt"], 16) | int(status["SigIgn"], 16)) >> number - 1 & 1


def before_end(threads: list[Task]) -> None:
    for task in threads:
        with suppress(OSError):  # it has ended already, or its list is damaged
            if held_by(task) and not task.is_stopped():
                stop_threads([task])
            for word in held_by(task):
                if int.from_bytes(task.read(word, 4), "little") & _OWNER == task.id:
                    task.write(word, task.tid.to_bytes(3, "little"))  # waiters set a bit in the fourth byte
