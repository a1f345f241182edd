"""Finds the processes of a running script, and what part each has in its stop. The caller is its supervisor."""

import os
import select
import stat
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from ebbtide.base import linux


def send(pids: Iterable[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError, PermissionError):
            os.kill(pid, number)


def callers_of(pids: Iterable[int]) -> set[int]:
    """The processes of the script that wait for these, directly or through others."""
    found, own = set[int](), os.getpid()
    for pid in pids:
        with suppress(psutil.Error):
            if own in (above := [parent.pid for parent in psutil.Process(pid).parents()]):
                found.update(above[: above.index(own)])
    return found


def sessions_of(pids: Iterable[int]) -> set[int]:
    found = set()
    for pid in pids:
        with suppress(ProcessLookupError):
            found.add(os.getsid(pid))
    return found


def members_of(sessions: Collection[int]) -> list[int]:
    """This process's live descendants in those sessions, each before its children."""
    _, *below = linux.with_descendants(os.getpid())
    return [pid for pid in below if not sessions_of([pid]).isdisjoint(sessions) and _is_alive(pid)]


def _is_alive(pid: int) -> bool:
    with suppress(psutil.Error):
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    return False


def is_make(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes() in (b"make\n", b"gmake\n")
    return False


def input_of(pid: int) -> str | None:
    with suppress(OSError):
        return os.readlink(f"/proc/{pid}/fd/0")
    return None


def has_input_to_finish(pid: int) -> bool:
    """Whether the pipe that is its standard input has unread bytes, or has ended. If not, it only waits for more."""
    with suppress(OSError), open(os.open(f"/proc/{pid}/fd/0", os.O_RDONLY | os.O_NONBLOCK), "rb") as pipe:
        (poll := select.poll()).register(pipe, select.POLLIN)
        return bool(poll.poll(0))
    return False


def write_ends_of(pipes: Collection[str], readers: Iterable[int]) -> list[int]:
    """Opens, for writing, those of the `pipes` that one of these processes reads. They are named as in /proc."""
    ends = []
    for pid in readers:
        with suppress(OSError):
            for link in list(Path(f"/proc/{pid}/fd").iterdir()):
                with suppress(OSError):
                    if os.readlink(link) in pipes and link.lstat().st_mode & stat.S_IRUSR:
                        ends.append(os.open(link, os.O_WRONLY | os.O_NONBLOCK))
    return ends


def named_pipes_of(pid: int) -> list[int]:
    """Opens, for writing, the named pipes that this process prints to."""
    ends = []
    for link in Path(f"/proc/{pid}/fd/1"), Path(f"/proc/{pid}/fd/2"):
        with suppress(OSError):
            if link.is_fifo() and link.readlink().is_absolute():
                ends.append(os.open(link, os.O_WRONLY | os.O_NONBLOCK))
    return ends


def may_serve_others(pid: int) -> bool:
    """Whether it holds the reading end of a pipe, a socket or a terminal, so that a job's output may wait for it."""
    try:
        for link in Path(f"/proc/{pid}/fd").iterdir():
            is_stream = (
                stat.S_IFMT(link.stat().st_mode) in (stat.S_IFIFO, stat.S_IFSOCK) or link.readlink().name == "ptmx"
            )
            if is_stream and link.lstat().st_mode & stat.S_IRUSR:
                return True
    except OSError:
        return True
    return False
