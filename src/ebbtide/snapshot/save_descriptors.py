"""Reads the descriptors of a frozen rank.

It uses neither `kcmp` nor `pidfd_getfd`, which Docker forbids. What /proc does not show, the rank is made to ask.
"""

import fcntl
import os
import re
import stat
import struct
import termios
from contextlib import ExitStack

from ebbtide.snapshot import clocks, map_origins, procfs, sockets, stub, x86_64
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.head import (
    Descriptor,
    Epoll,
    EventFd,
    FileState,
    GivenFile,
    Head,
    Lock,
    Named,
    OpenFile,
    Pipe,
    PipeEnd,
    RegularFile,
    SignalFd,
    SocketEnd,
    TimerFd,
)
from ebbtide.snapshot.ptrace import Mark, Task, syscall
from ebbtide.snapshot.sources import Sources
from ebbtide.snapshot.table import DEVICES, DescriptorKind, Refusal
from ebbtide.snapshot.tree import Tree

F_SETPIPE_SZ, _F_GETPIPE_SZ, _F_GET_SEALS = 1031, 1032, 1034
_SEALS_ON_CONTENTS = 0x1E
_TFD_CANCEL_ON_SET = 2
_LOCK = re.compile(r"^lock:\s+\d+: (\w+) +\w+ +(\w+) +\S+ \S+ (\d+) (\w+)", re.M)
_WATCHED = re.compile(r"tfd: +(\d+) events: +(\w+) data: +(\w+)")


class _Held:
    """One descriptor of one process, as /proc shows it."""

    def __init__(self, task: Task, number: int) -> None:
        self.task, self.number = task, number
        self.link = f"/proc/{task.tid}/fd/{number}"
        self.name, self.status = os.readlink(self.link), os.stat(self.link)
        self.info = procfs.read(f"/proc/{task.tid}/fdinfo/{number}")
        _, position, _, flags, _ = self.info.split(None, 4)
        self.position, self.flags = int(position), int(flags, 8) & ~os.O_CLOEXEC
        self.close_on_exec = bool(int(flags, 8) & os.O_CLOEXEC)

    def field(self, name: str) -> str:
        return self.info.partition(f"\n{name}:")[2].partition("\n")[0]

    def refusal(self, cause: Refusal, what: str = "") -> Unsavable:
        return Unsavable(f"descriptor {self.number} is {what or self.name}", cause)


class DescriptorReader:
    def __init__(self, tree: Tree, head: Head, sources: Sources) -> None:
        self._tree, self._head, self._sources = tree, head, sources
        self._alike: dict[tuple[procfs.Inode, str, int, int], list[tuple[_Held, int]]] = {}
        self.marked: dict[Mark, int] = {}  # the index of each open file that may be mapped

    def read(self, task: Task) -> list[Descriptor]:
        """The task must be borrowed, and have the stub."""
        found = []
        for number in sorted(map(int, os.listdir(f"/proc/{task.tid}/fd"))):
            held = _Held(task, number)
            if held.flags & os.O_ASYNC:
                raise held.refusal(Refusal.DESCRIPTOR, "set to send signals")
            found.append(Descriptor(number, self._open_file(held), held.close_on_exec, _locks(held)))
        return found

    def check_peers(self) -> None:
        ends = {file.state.id: file.state for file in self._head.open_files if isinstance(file.state, SocketEnd)}
        for end in ends.values():
            if end.peer and (end.peer not in ends or ends[end.peer].peer != end.id):
                raise Unsavable(cause=Refusal.FOREIGN_SOCKET)

    def _open_file(self, held: _Held) -> int:
        files, inode = self._head.open_files, procfs.inode(held.status)
        if numbers := self._tree.given.get(inode):
            files.append(OpenFile(held.flags, GivenFile(held.number if held.number in numbers else numbers[0])))
            return len(files) - 1
        alike = self._alike.setdefault((inode, held.name, held.position, held.flags), [])
        if alike and held.flags & os.O_PATH:  # it has nothing to share
            return alike[0][1]
        if alike:  # two descriptors are one open file if a flag that is changed through one shows in the other
            held.task.call("fcntl", held.number, fcntl.F_SETFL, held.flags ^ os.O_NONBLOCK)
            try:
                for other, index in alike:
                    if (procfs.position_and_flags(other.task.tid, other.number)[1] ^ held.flags) & os.O_NONBLOCK:
                        return index
            finally:
                held.task.call("fcntl", held.number, fcntl.F_SETFL, held.flags)
        files.append(OpenFile(held.flags, self._state(held)))
        may_be_marked = inode in self._tree.last_marks and not held.flags & os.O_PATH
        if may_be_marked and (mark := map_origins.mark_of(held.task, held.number, inode)):
            self.marked[mark] = len(files) - 1
        alike.append((held, len(files) - 1))
        return len(files) - 1

    def _state(self, held: _Held) -> FileState:
        match next((kind for kind in DescriptorKind if held.name.startswith(kind.value)), None):
            case DescriptorKind.FILE:
                return self._file(held)
            case DescriptorKind.PIPE:
                if held.flags & os.O_DIRECT:
                    raise held.refusal(Refusal.DESCRIPTOR, "a pipe in packet mode")
                if held.status.st_ino not in self._head.pipes:
                    self._head.pipes[held.status.st_ino] = _pipe(held.link)
                return PipeEnd(held.status.st_ino)
            case DescriptorKind.UNIX_SOCKET:
                in_flight = int(held.field("scm_fds") or 0)
                return sockets.save(self._tree.view, held.task, held.number, held.status.st_ino, in_flight)
            case DescriptorKind.EPOLL:
                return _epoll(held)
            case DescriptorKind.EVENTFD:
                return _eventfd(held)
            case DescriptorKind.TIMERFD:
                return _timerfd(held)
            case DescriptorKind.SIGNALFD:
                return SignalFd(int(held.field("sigmask"), 16))
            case None:
                raise held.refusal(Refusal.DESCRIPTOR)

    def _file(self, held: _Held) -> RegularFile:
        if held.name in DEVICES:
            return RegularFile(Named(held.name.encode()), 0)
        match stat.S_IFMT(held.status.st_mode):
            case stat.S_IFCHR | stat.S_IFBLK:
                raise held.refusal(Refusal.KERNEL_FILE)
            case stat.S_IFDIR if held.position:
                raise held.refusal(Refusal.LISTING)
            case kind if kind not in (stat.S_IFREG, stat.S_IFDIR):
                raise held.refusal(Refusal.DESCRIPTOR, f"the named pipe, socket or link {held.name}")
        if held.name.startswith("/memfd:") and held.task.call("fcntl", held.number, _F_GET_SEALS) & _SEALS_ON_CONTENTS:
            raise held.refusal(Refusal.DESCRIPTOR, "a memfd with seals")
        return RegularFile(self._sources.of_descriptor(held.link, held.name, held.status, held.flags), held.position)


def _locks(held: _Held) -> list[Lock]:
    locks = []
    for kind, mode, start, last in _LOCK.findall(held.info):
        if kind not in ("POSIX", "FLOCK", "OFDLCK"):
            raise held.refusal(Refusal.DESCRIPTOR, "a file with a lease")
        locks.append(Lock(kind, mode == "WRITE", int(start), 0 if last == "EOF" else int(last) + 1 - int(start)))
    return locks


def _pipe(link: str) -> Pipe:
    with ExitStack() as stack:
        stack.callback(os.close, source := os.open(link, os.O_RDONLY | os.O_NONBLOCK))
        capacity = fcntl.fcntl(source, _F_GETPIPE_SZ)
        if not (unread := struct.unpack("i", fcntl.ioctl(source, termios.FIONREAD, bytes(4)))[0]):
            return Pipe(capacity, b"")
        out, into = os.pipe()
        stack.callback(os.close, out)
        stack.callback(os.close, into)
        fcntl.fcntl(into, F_SETPIPE_SZ, capacity)
        if syscall("tee", source, into, unread, 0) != unread:
            raise Unsavable("a pipe could not be copied", Refusal.UNREADABLE)
        return Pipe(capacity, os.read(out, unread))


def _epoll(held: _Held) -> Epoll:
    watched = [(int(number), int(events, 16), int(data, 16)) for number, events, data in _WATCHED.findall(held.info)]
    numbers = {number for number, _, _ in watched}
    if len(numbers) < len(watched) or not all(_is_watched(held, number) for number in numbers):
        raise held.refusal(Refusal.STALE_EPOLL, "that set")
    return Epoll(watched)


def _is_watched(held: _Held, number: int) -> bool:
    """Whether the set has the file that now has this number. Only then can it not be added."""
    add, remove = 1, 2
    try:
        stub.call(held.task, "epoll_ctl", held.number, add, number, x86_64.EPOLL_EVENT.pack(0, 0))
    except OSError as error:
        return isinstance(error, FileExistsError)
    held.task.call("epoll_ctl", held.number, remove, number)
    return False


def _eventfd(held: _Held) -> EventFd:
    if (count := int(held.field("eventfd-count"), 16)) >> 63:
        raise held.refusal(Refusal.DESCRIPTOR, "an eventfd that is nearly full")
    # Kernels before 6.5 do not show its kind. A semaphore gives 1 at a time, and a counter all that it has.
    stub.call(held.task, "write", held.number, struct.pack("Q", 2), 8)
    if semaphore := stub.ask(held.task, 8, "read", held.number, stub.DATA_AT, 8) == struct.pack("Q", 1):
        held.task.call("read", held.number, stub.DATA_AT, 8)
    else:
        stub.call(held.task, "write", held.number, struct.pack("Q", count), 8)
    return EventFd(count, semaphore)


def _timerfd(held: _Held) -> TimerFd:
    if int(held.field("settime flags"), 8) & _TFD_CANCEL_ON_SET:
        raise held.refusal(Refusal.TIMER, "a timerfd that watches for changes of the time of day")
    left = struct.pack("4q", *map(int, re.findall(r"\d+", held.field("it_interval") + held.field("it_value"))))
    return TimerFd(int(held.field("clockid")), clocks.rearmed(left), int(held.field("ticks")))
