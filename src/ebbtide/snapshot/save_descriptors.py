"""Reads the descriptors of a frozen rank.

It uses neither `kcmp` nor `pidfd_getfd`, which Docker forbids. What /proc does not show, the rank is made to ask.
"""

import fcntl
import os
import re
import select
import stat
import struct
import termios
import time
from collections import defaultdict
from contextlib import ExitStack
from itertools import chain

from ebbtide.snapshot import clocks, map_origins, procfs, sockets, stub, timers, x86_64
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
    Nameless,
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
_NO_MORE_SEALS, _SEALS_ON_CONTENTS = 1, 0x1E
_TFD_CANCEL_ON_SET = 2
_MOST_READINGS = 5
_ONE_END = {os.O_RDONLY}, {os.O_WRONLY}
_LOCK = re.compile(r"^lock:\s+\d+: (\w+) +\w+ +(\w+) +\S+ \S+ (\d+) (\w+)", re.M)
_WATCHED = re.compile(r"tfd: +(\d+) events: +(\w+) data: +(\w+)")


class _Held:
    """One descriptor of one process, as /proc shows it."""

    def __init__(self, task: Task, number: int) -> None:
        self.task, self.number = task, number
        self.link = f"/proc/{task.tid}/fd/{number}"
        self.name, self.status = os.readlink(self.link), os.stat(self.link)
        self.inode = procfs.inode(self.status)
        self.first = self  # the first descriptor of the same open file
        self.mark: Mark | None = None  # of that open file, if this is its first descriptor
        self.info = procfs.read(f"/proc/{task.tid}/fdinfo/{number}")
        _, position, _, flags, _ = self.info.split(None, 4)
        self.position, self.flags = int(position), int(flags, 8) & ~os.O_CLOEXEC
        self.close_on_exec = bool(int(flags, 8) & os.O_CLOEXEC)

    def field(self, name: str) -> str:
        return self.info.partition(f"\n{name}:")[2].partition("\n")[0]

    def flip(self, is_flipped: bool) -> None:
        self.task.call("fcntl", self.number, fcntl.F_SETFL, self.flags ^ os.O_NONBLOCK * is_flipped)

    def is_flipped(self) -> bool:
        return bool((procfs.position_and_flags(self.task.tid, self.number)[1] ^ self.flags) & os.O_NONBLOCK)

    def refusal(self, cause: Refusal, what: str = "") -> Unsavable:
        return Unsavable(f"descriptor {self.number} is {what or self.name}", cause)


class DescriptorReader:
    def __init__(self, tree: Tree, head: Head, sources: Sources) -> None:
        self._tree, self._head, self._sources = tree, head, sources
        self._pipe_keys: dict[procfs.Inode, int] = {}
        self._named_pipes: dict[int, str] = {}
        self.marked: dict[Mark, int] = {}  # the index of each open file that may be mapped

    def read(self, leaders: list[Task]) -> list[list[Descriptor]]:
        """Those of each process. Its main thread must be borrowed, and have the stub."""
        tables = [
            [_Held(task, number) for number in sorted(map(int, os.listdir(f"/proc/{task.tid}/fd")))] for task in leaders
        ]
        for held in (held for held in chain(*tables) if held.flags & os.O_ASYNC):
            raise held.refusal(Refusal.DESCRIPTOR, "set to send signals")
        alike = defaultdict[object, list[_Held]](list)
        for held in (held for held in chain(*tables) if held.inode not in self._tree.given):
            alike[held.inode, held.name, held.position, held.flags].append(held)
        for group in (group for group in alike.values() if len(group) > 1):
            _find_duplicates(group)
        files = {held: self._open_file(held) for held in chain(*tables) if held.first is held}
        self._check_peers()
        return [
            [Descriptor(held.number, files[held.first], held.close_on_exec, self._locks(held)) for held in table]
            for table in tables
        ]

    def _locks(self, held: _Held) -> list[Lock]:
        return _shown_locks(held) or self._tree.fuse_locks.held_through(held.task, held.number, held.first.mark)

    def _check_peers(self) -> None:
        files = self._head.open_files
        ends = {file.state.id: file.state for file in files if isinstance(file.state, SocketEnd)}
        for end in ends.values():
            if end.peer and (end.peer not in ends or ends[end.peer].peer != end.id):
                raise Unsavable(cause=Refusal.FOREIGN_SOCKET)
        for key, name in self._named_pipes.items():
            if {file.flags & os.O_ACCMODE for file in files if file.state == PipeEnd(key)} in _ONE_END:
                raise Unsavable(f"it holds only one end of the named pipe {name}", Refusal.DESCRIPTOR)

    def _open_file(self, held: _Held) -> int:
        files, numbers = self._head.open_files, self._tree.given.get(held.inode)
        state = GivenFile(held.number if held.number in numbers else numbers[0]) if numbers else self._state(held)
        files.append(OpenFile(held.flags, state))
        may_be_marked = held.inode in self._tree.last_marks and not held.flags & os.O_PATH
        if may_be_marked and (mark := map_origins.mark_of(held.task, held.number, held.inode)):
            self.marked[mark], held.mark = len(files) - 1, mark
        return len(files) - 1

    def _state(self, held: _Held) -> FileState:
        match next((kind for kind in DescriptorKind if held.name.startswith(kind.value)), None):
            case DescriptorKind.FILE if not stat.S_ISFIFO(held.status.st_mode):
                return self._file(held)
            case DescriptorKind.FILE | DescriptorKind.PIPE:
                return self._pipe_end(held)
            case DescriptorKind.UNIX_SOCKET:
                in_flight = int(held.field("scm_fds") or 0)
                return sockets.save(
                    self._tree.view, self._head.home, held.task, held.number, held.status.st_ino, in_flight
                )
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

    def _pipe_end(self, held: _Held) -> PipeEnd:
        if held.flags & (os.O_DIRECT | os.O_PATH):
            raise held.refusal(Refusal.DESCRIPTOR, "a pipe with O_DIRECT or O_PATH")
        key = self._pipe_keys.setdefault(held.inode, len(self._pipe_keys))
        if key not in self._head.pipes:
            pipe = self._head.pipes[key] = _pipe(held.link)
            if held.name.startswith("/"):
                pipe.path, self._named_pipes[key] = self._sources.of_named_pipe(held.name, held.inode), held.name
        return PipeEnd(key)

    def _file(self, held: _Held) -> RegularFile:
        if held.name == procfs.LEFT_OPEN and not held.flags & (os.O_ACCMODE | os.O_PATH):
            return RegularFile(self._sources.of_setting(held.link, held.status), held.position)
        if held.name in DEVICES or procfs.can_be_opened_again(held.task.tid, held.number):
            return RegularFile(Named(held.name.encode()), 0)
        match stat.S_IFMT(held.status.st_mode):
            case stat.S_IFCHR | stat.S_IFBLK:
                raise held.refusal(Refusal.KERNEL_FILE)
            case stat.S_IFDIR if held.position:
                raise held.refusal(Refusal.LISTING)
            case kind if kind not in (stat.S_IFREG, stat.S_IFDIR):
                raise held.refusal(Refusal.DESCRIPTOR, f"the socket or link {held.name}")
        seals = (
            held.task.call("fcntl", held.number, _F_GET_SEALS) if held.name.startswith("/memfd:") else _NO_MORE_SEALS
        )
        if seals & _SEALS_ON_CONTENTS:
            raise held.refusal(Refusal.DESCRIPTOR, "a memfd with seals")
        if isinstance(source := self._sources.of_descriptor(held.link, held.name, held.status, held.flags), Nameless):
            self._head.nameless[source.index].may_be_sealed = not seals & _NO_MORE_SEALS
        return RegularFile(source, held.position)


def _find_duplicates(alike: list[_Held]) -> None:
    """Two descriptors are one open file if a flag that is flipped through one shows in the other.

    Each open file stays flipped once it has been seen, so only a duplicate needs a search.
    """
    firsts: list[_Held] = []
    try:
        for held in alike:
            if held.flags & os.O_PATH:  # it has nothing to share
                held.first = alike[0]
            elif held.is_flipped():
                held.flip(False)
                nearest = sorted(firsts, key=lambda first: abs(first.number - held.number))  # a fork keeps the number
                held.first = next(first for first in nearest if not first.is_flipped())
                held.flip(True)
            else:
                held.flip(True)
                firsts.append(held)
    finally:
        for first in firsts:
            first.flip(False)


def _shown_locks(held: _Held) -> list[Lock]:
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
    is_spent = any(not events & select.EPOLLHUP for _, events, _ in watched)  # every new watch has that event
    if is_spent or len(numbers) < len(watched) or not all(_is_watched(held, number) for number in numbers):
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
    for _ in range(_MOST_READINGS):  # the kernel counts the ticks since the first unread one only when it is asked
        before, left = held.field("ticks"), stub.ask(held.task, 32, "timerfd_gettime", held.number, stub.DATA_AT)
        held.info, now_ns = procfs.read(f"/proc/{held.task.tid}/fdinfo/{held.number}"), time.time_ns()
        if held.field("ticks") == before:
            break
    clock, ticks = int(held.field("clockid")), int(held.field("ticks"))
    if clock == time.CLOCK_REALTIME and int(held.field("settime flags"), 8) & timers.ABSOLUTE and any(left[16:]):
        return TimerFd(clock, left[:16] + clocks.timespec(now_ns + clocks.nanoseconds(left[16:])), ticks, True)
    return TimerFd(clock, clocks.rearmed(left) if ticks else left, ticks)
