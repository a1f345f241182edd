"""Follows a rank's locks on files of a FUSE file system, such as GlusterFS or MooseFS.

The kernel hands such a lock to the client program and keeps no note of it, so /proc shows none, and a move would free
it in silence. So the tracer keeps the notes, by the kernel's rules:

- A POSIX lock is its process's. No child inherits it, and it goes when the process closes *any* descriptor of the file.
- A `flock` or `F_OFD_SETLK` lock is its open file's, which `map_origins` knows by a mark.
"""

import fcntl
import os
import struct
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from ebbtide.base import file_systems
from ebbtide.snapshot import procfs, seccomp
from ebbtide.snapshot.head import Lock
from ebbtide.snapshot.ptrace import Mark, PosixLock, Task, as_int
from ebbtide.snapshot.x86_64 import Registers

F_OFD_SETLK, F_OFD_SETLKW = 37, 38  # which some builds of Python lack
CLOSING_CALLS = "close", "close_range", "dup2", "dup3", "execve", "execveat"
_KINDS = {fcntl.F_SETLK: "POSIX", fcntl.F_SETLKW: "POSIX", F_OFD_SETLK: "OFDLCK", F_OFD_SETLKW: "OFDLCK"}
_RANGE = struct.Struct("hh4xqq")  # its type, from where it counts, its start and its length
_CLOSE_RANGE_CLOEXEC = 4
_BEYOND = 1 << 63  # the end of a lock on all the rest of a file


class Request(NamedTuple):
    """What a call asks for. It replaces whatever its owner has of that kind in that range."""

    lock: Lock
    unlocks: bool

    def leaves(self, old: Lock) -> list[Lock]:
        """The parts of an earlier lock that lie outside this range."""
        if old.kind != self.lock.kind:
            return [old]
        parts = (old.start, min(_end(old), self.lock.start)), (max(old.start, _end(self.lock)), _end(old))
        return [_lock(old.kind, old.exclusive, start, end) for start, end in parts if start < end]

    @property
    def adds(self) -> list[Lock]:
        return [] if self.unlocks else [self.lock]


class FuseLocks:
    """One rank's. The POSIX locks are in each process's notes."""

    def __init__(self) -> None:
        self.of_open_files: dict[Mark, list[Lock]] = {}  # also of some that have been closed
        self._is_fuse: dict[int, bool] = {}  # by device

    def follows(self, task: Task, descriptor: int) -> bool:
        device = os.stat(link := f"/proc/{task.tid}/fd/{descriptor}").st_dev
        if device not in self._is_fuse:
            self._is_fuse[device] = file_systems.holds_fuse_file(link)
        return self._is_fuse[device]

    def request(self, task: Task, name: str, arguments: tuple[int, ...]) -> Request | None:
        """None unless the call locks or unlocks a file that is followed."""
        descriptor, command = as_int(arguments[0]), as_int(arguments[1])
        if not (name == "flock" or (name == "fcntl" and command in _KINDS)) or not self.follows(task, descriptor):
            return None
        if name == "flock":
            return Request(Lock("FLOCK", bool(command & fcntl.LOCK_EX), 0, 0), unlocks=bool(command & fcntl.LOCK_UN))
        mode, whence, start, length = _RANGE.unpack(task.read(arguments[2], _RANGE.size))
        if whence == os.SEEK_CUR:
            start += procfs.position_and_flags(task.tid, descriptor)[0]
        elif whence == os.SEEK_END:
            start += os.stat(f"/proc/{task.tid}/fd/{descriptor}").st_size
        if length < 0:
            start, length = start + length, -length
        return Request(Lock(_KINDS[command], mode == fcntl.F_WRLCK, start, length), unlocks=mode == fcntl.F_UNLCK)

    def on_call(self, task: Task, name: str, registers: Registers) -> bool:
        """Follows the POSIX locks. Returns whether the call has been put off, so that the task will make it again."""
        arguments = registers.arguments
        if name in CLOSING_CALLS and (task.process.posix_locks or task.process.posix_locks_after_exec):
            _on_closing(task, name, arguments)
        elif name == "fcntl" and _KINDS.get(as_int(arguments[1])) == "POSIX":
            if not (request := self.request(task, name, arguments)):
                return False
            if seccomp.stop_from_now_on(task, registers, CLOSING_CALLS):
                return True
            descriptor = as_int(arguments[0])
            inode = procfs.inode(os.stat(f"/proc/{task.tid}/fd/{descriptor}"))
            task.if_it_succeeds(lambda _: note_posix(task, descriptor, inode, request))
        return False

    def note_of_open_file(self, mark: Mark, request: Request) -> None:
        kept = [part for old in self.of_open_files.pop(mark, ()) for part in request.leaves(old)]
        if locks := kept + request.adds:
            self.of_open_files[mark] = locks

    def held_through(self, task: Task, descriptor: int, mark: Mark | None) -> list[Lock]:
        """What /proc would show for the descriptor on another file system."""
        posix = [held.lock for held in task.process.posix_locks if held.descriptor == descriptor]
        return posix + (self.of_open_files.get(mark, []) if mark else [])


def note_posix(task: Task, descriptor: int, inode: procfs.Inode, request: Request) -> None:
    notes = [PosixLock(inode, descriptor, lock) for lock in request.adds]
    for held in task.process.posix_locks:
        parts = request.leaves(held.lock) if held.inode == inode else [held.lock]
        notes += [PosixLock(held.inode, held.descriptor, part) for part in parts]
    task.process.posix_locks = notes


def _on_closing(task: Task, name: str, arguments: tuple[int, ...]) -> None:
    process, first, second = task.process, as_int(arguments[0]), as_int(arguments[1])

    def without(closed: set[procfs.Inode]) -> list[PosixLock]:
        return [held for held in process.posix_locks if held.inode not in closed]

    def forget(_: object) -> None:
        process.posix_locks = without(closed)

    if name == "close":  # even one that fails has closed its descriptor
        process.posix_locks = without(_files_of(task, [first]))
    elif name.startswith("exec"):
        process.posix_locks_after_exec = without(_files_of(task, _descriptors(task), with_flags=os.O_CLOEXEC))
    elif name.startswith("dup") and first != second:
        closed = _files_of(task, [second])
        task.if_it_succeeds(forget)
    elif name == "close_range" and not arguments[2] & _CLOSE_RANGE_CLOEXEC:
        closed = _files_of(task, (one for one in _descriptors(task) if first <= one <= second % (1 << 32)))
        task.if_it_succeeds(forget)


def descriptors_of(task: Task, inode: procfs.Inode) -> list[int]:
    return [descriptor for descriptor in _descriptors(task) if inode in _files_of(task, [descriptor])]


def _descriptors(task: Task) -> list[int]:
    return list(map(int, os.listdir(f"/proc/{task.tid}/fd")))


def _files_of(task: Task, descriptors: Iterable[int], with_flags: int = 0) -> set[procfs.Inode]:
    """Those whose locks the closing of these descriptors would free."""
    inodes = set[procfs.Inode]()
    for descriptor in descriptors:
        with suppress(OSError):  # it is not open
            flags = procfs.position_and_flags(task.tid, descriptor)[1]
            if flags & with_flags == with_flags and not flags & os.O_PATH:
                inodes.add(procfs.inode(os.stat(f"/proc/{task.tid}/fd/{descriptor}")))
    return inodes


def _end(lock: Lock) -> int:
    return lock.start + lock.length if lock.length else _BEYOND


def _lock(kind: str, exclusive: bool, start: int, end: int) -> Lock:
    return Lock(kind, exclusive, start, 0 if end == _BEYOND else end - start)
