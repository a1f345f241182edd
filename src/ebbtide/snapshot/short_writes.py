"""Tells the watcher of a write that a full disk or a quota has cut short, as of one that has failed.

The kernel then reports no error, only a smaller count, and many programs never look at that.
"""

import errno
import os
import resource
import stat
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from ebbtide.base.diskspace import lacks_room
from ebbtide.snapshot.file_events import AtHome, FileEvent, Write
from ebbtide.snapshot.ptrace import Task, as_int

_VECTORS = "writev", "pwritev", "pwritev2"
_MOST_IN_ONE_CALL_BYTES = 0x7FFFF000


def as_heard(task: Task, name: str, arguments: tuple[int, ...], event: FileEvent, result: int) -> int:
    """The result of the call that the event has told of, or the error that the rest of its bytes would have met."""
    if result <= 0 or not isinstance(event, Write | AtHome) or name not in ("write", "pwrite64", *_VECTORS):
        return result
    with suppress(OSError):  # the call was given a bad address, or another thread has freed the vector
        spans = task.read_spans(arguments[1], as_int(arguments[2])) if name in _VECTORS else [arguments[1:3]]
        if result >= min(sum(size for _, size in spans), _MOST_IN_ONE_CALL_BYTES):
            return result
        status = os.stat(f"/proc/{task.tid}/fd/{as_int(arguments[0])}")
        if not stat.S_ISREG(status.st_mode):  # a named pipe takes only what it has room for
            return result
        if lacks_room(Path(event.path).parent):
            return -errno.EDQUOT
        _read_byte(task, spans, result)
        limit = resource.prlimit(task.pid, resource.RLIMIT_FSIZE)[0]
        if not 0 <= limit <= status.st_size:
            return -errno.ENOSPC  # and some room has been freed since
    return result


def _read_byte(task: Task, spans: Sequence[Sequence[int]], offset: int) -> None:
    """Raises `OSError` if the bytes to be written have no memory there, which cuts a write short too."""
    for address, size in spans:
        if offset < size:
            task.read(address + offset, 1)
            return
        offset -= size
