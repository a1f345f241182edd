"""Reads /proc."""

import functools
import hashlib
import itertools
import os
import re
from collections.abc import Callable
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from ebbtide.base import linux
from ebbtide.snapshot import x86_64

LEFT_OPEN = "/proc/sys/kernel/yama/ptrace_scope"  # MPICH reads one byte of it in MPI_Init, and never closes it
DELETED = " (deleted)"
STACK = "[stack]"
SYSTEMS_FILES = "/usr/lib/", "/usr/lib64/", "/usr/share/", "/etc/"  # every program maps a dozen, such as its locale
PARENT_FIELD = 4  # of `stat`
Inode = tuple[int, int]  # a device, and a number on it

_FIELD = re.compile(r"^(\w+)\s*:[ \t]*(.*)", re.M)
_SMAPS = re.compile(r"(.*)\n(?:.*\n)*?Anonymous: +(\d+).*\n(?:.*\n)*?Swap: +(\d+).*\n(?:.*\n)*?VmFlags: (.*)\n")


class Area(Struct, frozen=True):
    """One mapping of a process."""

    start: int
    end: int
    permissions: str
    offset: int
    inode: Inode
    name: str
    has_own_pages: bool = True  # or may have
    flags: str = ""


def is_deleted(path: str, number: int) -> bool:
    """For the host's path of a file as /proc shows it, and the file's inode number. A name can have that ending too."""
    if not path.endswith(DELETED):
        return False
    try:
        return os.lstat(path).st_ino != number
    except OSError:
        return True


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


def inner_id(status: dict[str, str]) -> int:
    """A task's id in its own namespace."""
    return int(status["NSpid"].split()[-1])


def size(field: str) -> int:
    """The bytes in a field such as `12 kB`."""
    return int(field.split()[0]) << 10


def stat(pid: int) -> dict[int, bytes]:
    """The fields of /proc/PID/stat, as proc(5) numbers them."""
    return dict(enumerate(linux.status_fields(pid), 3))


@functools.cache
def processor_class() -> str:
    with open("/proc/cpuinfo") as file:  # only the first processor's part, since each part is slow to read
        return x86_64.processor_class(dict(_FIELD.findall("".join(itertools.takewhile(str.strip, file)))))


def processor_name() -> str:
    """A short name for the processor's class."""
    return f"{processor_class().split()[0]}-{hashlib.sha256(processor_class().encode()).hexdigest()[:6]}"


def position_and_flags(tid: int, descriptor: int) -> tuple[int, int]:
    words = read_bytes(f"/proc/{tid}/fdinfo/{descriptor}").split(None, 4)
    return int(words[1]), int(words[3], 8)


def can_be_opened_again(tid: int, descriptor: int) -> bool:
    """Whether this is a file in /proc about the host, for which the kernel holds no half-read text."""
    is_the_hosts = re.match(r"/proc/\D", os.readlink(link := f"/proc/{tid}/fd/{descriptor}"))
    return bool(is_the_hosts) and os.path.isfile(link) and not position_and_flags(tid, descriptor)[0]


def read_by(tid: int) -> set[tuple[int, str]]:
    """The task's other descriptors in /proc or /sys, with their names."""
    found = set()
    for number in map(int, os.listdir(f"/proc/{tid}/fd")):
        with suppress(FileNotFoundError):  # another thread has closed it
            name = os.readlink(f"/proc/{tid}/fd/{number}")
            if re.match(r"/(proc|sys)(/|$)", name) and name != LEFT_OPEN and not can_be_opened_again(tid, number):
                found.add((number, name))
    return found


def areas_of_files(pid: int, is_wanted: Callable[[str], bool]) -> list[Area]:
    """Those whose file's name is wanted, with no flags but the usual. It spares the reading of the others."""
    lines = (line for line in read(f"/proc/{pid}/maps").split("\n") if "/" in line)
    return [_area(line) for line in lines if is_wanted(line[line.index("/") :])]


def areas(pid: int) -> list[Area]:
    """With only the flags that an ordinary mapping has."""
    found = list(map(_area, read(f"/proc/{pid}/maps").split("\n")[:-1]))
    shared = {index: area for index, area in enumerate(found) if area.permissions[3] == "s"}
    may_write = {area.start for area in shared.values() if "w" in area.permissions}
    # Only smaps says whether a read-only one may become writable. The mode of its `link` can be an earlier mapping's.
    if any(area.start not in may_write and not area.name.startswith(SYSTEMS_FILES) for area in shared.values()):
        may_write |= {area.start for area in detailed_areas(pid) if "mw" in area.flags}
    for index, area in shared.items():
        if area.start in may_write:
            found[index] = replace(area, flags=f"{area.flags} mw")
    return found


def areas_named(pid: int, beginnings: tuple[str, ...]) -> list[Area]:
    """Those whose names, which the kernel gives in brackets, begin in one of these ways."""
    lines = (line for line in read(f"/proc/{pid}/maps").split("\n") if line.endswith("]"))
    return [area for area in map(_area, lines) if area.name.startswith(beginnings)]


def link(pid: int, area: Area) -> str:
    """A link to a mapping's file."""
    return f"/proc/{pid}/map_files/{area.start:x}-{area.end:x}"


def detailed_areas(pid: int) -> list[Area]:
    return [
        replace(_area(line), has_own_pages=anonymous != "0" or swapped != "0", flags=flags)
        for line, anonymous, swapped, flags in _SMAPS.findall(read(f"/proc/{pid}/smaps"))
    ]


@functools.lru_cache(1 << 13)  # most lines are the same at each capture
def _area(line: str) -> Area:
    span, permissions, offset, device, number, name = line.split(" ", 5)
    start, end, major, minor = (int(word, 16) for word in (*span.split("-"), *device.split(":")))
    name = name.lstrip(" ").replace(r"\012", "\n")
    flags = "gd" if name == STACK else "nr"  # any other may be a reservation, which must not count against memory
    return Area(start, end, permissions, int(offset, 16), (os.makedev(major, minor), int(number)), name, flags=flags)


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
