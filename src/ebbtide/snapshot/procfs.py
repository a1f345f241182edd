"""Reads /proc."""

import functools
import itertools
import os
import re

from msgspec import Struct

from ebbtide.base import linux
from ebbtide.snapshot import x86_64

DELETED = " (deleted)"
Inode = tuple[int, int]  # a device, and a number on it

_FIELD = re.compile(r"^(\w+)\s*:[ \t]*(.*)", re.M)
_AREA = r"(\w+)-(\w+) (\S+) (\w+) (\w+):(\w+) (\d+) *(.*)\n"
_MAPS = re.compile(_AREA)
_SMAPS = re.compile(_AREA + r"(?:.*\n)*?Anonymous: +(\d+).*\n(?:.*\n)*?Swap: +(\d+).*\n(?:.*\n)*?VmFlags: (.*)\n")


class Area(Struct):
    """One mapping of a process."""

    start: int
    end: int
    permissions: str
    offset: int
    inode: Inode
    name: str
    has_own_pages: bool = False  # this and the flags are known only from `detailed_areas`
    flags: str = ""


def inode(status: os.stat_result) -> Inode:
    return status.st_dev, status.st_ino


def read_bytes(path: str) -> bytes:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return b"".join(iter(lambda: os.read(descriptor, 1 << 16), b""))
    finally:
        os.close(descriptor)


def read(path: str) -> str:
    return os.fsdecode(read_bytes(path))


def fields(path: str) -> dict[str, str]:
    """Reads a file with lines of the form `name: value`."""
    return dict(_FIELD.findall(read(path)))


def stat(pid: int) -> dict[int, bytes]:
    """The fields of /proc/PID/stat, as proc(5) numbers them."""
    return dict(enumerate(linux.status_fields(pid), 3))


@functools.cache
def processor_class() -> str:
    with open("/proc/cpuinfo") as file:  # only the first processor's part, since each part is slow to read
        return x86_64.processor_class(dict(_FIELD.findall("".join(itertools.takewhile(str.strip, file)))))


def position_and_flags(tid: int, descriptor: int) -> tuple[int, int]:
    words = read_bytes(f"/proc/{tid}/fdinfo/{descriptor}").split(None, 4)
    return int(words[1]), int(words[3], 8)


def areas(pid: int) -> list[Area]:
    return [_area(*row) for row in _MAPS.findall(read(f"/proc/{pid}/maps"))]


def detailed_areas(pid: int) -> list[Area]:
    return [_area(*row) for row in _SMAPS.findall(read(f"/proc/{pid}/smaps"))]


def _area(*row: str) -> Area:
    start, end, permissions, offset, major, minor, number, name, *details = row
    name = name.replace(r"\012", "\n")
    device = os.makedev(int(major, 16), int(minor, 16))
    area = Area(int(start, 16), int(end, 16), permissions, int(offset, 16), (device, int(number)), name)
    if details:
        anonymous, swapped, area.flags = details
        area.has_own_pages = anonymous != "0" or swapped != "0"
    return area


class Timer(Struct):
    """A POSIX timer."""

    id: int
    signal: int
    value: int
    how: str  # "signal", "thread" or "none"
    thread: int  # that gets the signal, or 0 for the process
    clock: int


def timers(pid: int) -> list[Timer]:
    pattern = r"ID: (\d+)\nsignal: (\d+)/(\w+)\nnotify: (\w+)/(\w+)\.(\d+)\nClockID: (\S+)"
    return [
        Timer(int(number), int(signal), int(value, 16), how, int(target) if whom == "tid" else 0, int(clock))
        for number, signal, value, how, whom, target, clock in re.findall(pattern, read(f"/proc/{pid}/timers"))
    ]
