"""Finds the files in which this process's output ends up, as with `> out.log` or `| tee out.log`."""

import os
import stat
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from ebbtide.base import linux
from ebbtide.base.batch_variables import ARRAY_VARIABLE, BATCH_VARIABLE

_READERS_KEPT_S = 1.0


def output_files() -> set[Path]:
    """The tasks of a batch array share a folder, so what the other tasks' commands print to counts too."""
    ends = list(_written_by("self", ["1", "2"]))
    if (leader := os.environ.get(ARRAY_VARIABLE, "")).isdecimal():
        ends += (end for pid in linux.with_descendants(int(leader)) for end in _written_by(str(pid), ["1", "2"]))
    return set(map(Path, _followed(ends))) | batch_logs()


def batch_logs() -> set[Path]:
    """The output and error files of the batch that this process is part of, and of its array's running tasks."""
    supervisors = [os.environ.get(BATCH_VARIABLE, "").partition(":")[0]]
    if (leader := os.environ.get(ARRAY_VARIABLE, "")).isdecimal():
        with suppress(OSError):
            supervisors += Path(f"/proc/{leader}/task/{leader}/children").read_text().split()
    return {Path(end) for pid in supervisors if pid.isdecimal() for end in _written_by(pid, ["1", "2"])}


def output_pipes() -> list[str]:
    """The pipes on the way to those files, as /proc names them."""
    return [end for end in set(_followed(list(_written_by("self", ["1", "2"])))) if end.startswith("pipe:")]


def remarks_descriptor() -> int:
    """Where Ebbtide's own lines go. A launcher in a batch makes that the batch's error file."""
    with suppress(AttributeError, OSError, ValueError):  # `sys.stderr` is missing, closed, or no file
        return sys.stderr.fileno()
    return 2


def _followed(ends: list[str]) -> list[str]:
    """Follows each pipe to the processes that have it as their standard input, and on to all that those write."""
    inherited = set(_written_by("self", os.listdir("/proc/self/fd")))  # as a script's lock is, by all its commands
    has_pipes = any(end.startswith("pipe:") for end in ends)
    readers = dict(_readers_of_pipes(frozenset(ends), time.monotonic() // _READERS_KEPT_S)) if has_pipes else {}
    for end in ends:  # which grows meanwhile
        for pid in readers.pop(end, ()):
            with suppress(OSError):
                ends += _written_by(pid, ["1", "2"])
                ends += set(_written_by(pid, os.listdir(f"/proc/{pid}/fd"), unless=stat.S_IRUSR)) - inherited
    return ends


@lru_cache(1)
def _readers_of_pipes(*_version: object) -> dict[str, list[str]]:
    """Remembered for a moment, since each job of an array would otherwise look at all of the host's processes."""
    readers = defaultdict[str, list[str]](list)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # it has ended, or is another user's
            if (source := os.readlink(f"/proc/{pid}/fd/0")).startswith("pipe:"):
                readers[source].append(pid)
    return readers


def _written_by(pid: str, descriptors: Iterable[str], unless: int = 0) -> Iterator[str]:
    """A descriptor's link has the mode in which it is open. One that can be read too is a database's, not a log's."""
    for descriptor in descriptors:
        with suppress(OSError):
            if os.lstat(link := f"/proc/{pid}/fd/{descriptor}").st_mode & (stat.S_IWUSR | unless) == stat.S_IWUSR:
                yield os.readlink(link)
