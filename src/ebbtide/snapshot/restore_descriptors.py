"""Makes an image's open files again.

Process 1 gets each of them under a number that no process of the image uses. The others inherit them all, and each
keeps its own under their old numbers.
"""

import fcntl
import itertools
import os
import socket
import struct
import tempfile
import time
from collections.abc import Hashable, Iterator, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path

from ebbtide.base import linux
from ebbtide.snapshot import pages, plain, procfs, sockets, stub, x86_64
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.head import (
    Epoll,
    EventFd,
    Given,
    GivenFile,
    Head,
    Listener,
    Lock,
    Named,
    Nameless,
    NamelessFile,
    OpenFile,
    Pipe,
    PipeEnd,
    Process,
    RegularFile,
    SignalFd,
    SocketEnd,
    Stored,
    TimerFd,
)
from ebbtide.snapshot.map_origins import F_OFD_SETLK
from ebbtide.snapshot.path_calls import UNIX_FAMILY
from ebbtide.snapshot.ptrace import Task, syscall
from ebbtide.snapshot.restore_memory import open_flags
from ebbtide.snapshot.save_descriptors import F_SETPIPE_SZ
from ebbtide.snapshot.stub import Call
from ebbtide.snapshot.tree import Tree

_CREATING = os.O_CREAT | os.O_EXCL | os.O_TRUNC
_TFD_IOC_SET_TICKS = 0x40085400
_EPOLL_CTL_ADD = 1
_LOCKING_TRIES = 200


class OpenFiles:
    """`stack` closes the tracer's own copies."""

    def __init__(
        self, tree: Tree, head: Head, contents: memoryview, stand_ins: Mapping[Stored, str], stack: ExitStack
    ) -> None:
        self._tree, self._head, self._stack = tree, head, stack
        used = {descriptor.number for process in head.processes for descriptor in process.descriptors}
        self._free = (number for number in itertools.count(1) if number not in used)
        self.numbers: dict[Hashable, int] = {}  # by an open file's index, or by a mapping's source (and flags)
        self.to_hand: dict[int, int] = {}  # the tracer's descriptor for each number that the rank cannot open itself
        self._filled_epolls: set[int] = set()

        for number, descriptor in tree.setup.given.items():
            self._hand(Given(number), descriptor)
        for source, path in stand_ins.items():
            self._hand(source, self._keep(os.open(path, os.O_RDONLY)))
        for index, nameless in enumerate(head.nameless):
            self._hand(Nameless(index), self._make_nameless(nameless, contents))
        for mapping in (mapping for process in head.processes for mapping in process.mappings):
            key = mapping.source, open_flags(mapping)
            if isinstance(mapping.source, Nameless) and key[1] == os.O_RDONLY and key not in self.numbers:
                self._hand(key, self._open_again(self.to_hand[self.numbers[mapping.source]], os.O_RDONLY))
        self._pipes = {key: self._make_pipe(pipe) for key, pipe in head.pipes.items()}
        self._sockets: dict[int, socket.socket] = {}
        stack.callback(lambda: list(map(socket.socket.close, self._sockets.values())))
        sockets.restore((file.state for file in head.open_files if isinstance(file.state, SocketEnd)), self._sockets)
        for index, file in enumerate(head.open_files):
            self._hand(index, self._make(file))

    def opening_calls(self) -> Iterator[Call]:
        """For process 1, in which descriptor 0 is free."""
        for index, file in enumerate(self._head.open_files):
            number = self.numbers[index]
            match file.state:
                case RegularFile(Named(path), position):
                    yield from self._opening_calls(path, file.flags, number)
                    if position:
                        yield "lseek", number, position, os.SEEK_SET
                case PipeEnd(pipe) if path := self._head.pipes[pipe].path:
                    yield from self._opening_calls(path, file.flags, number)
                case Listener(path, _, backlog):
                    if self._tree.plain:
                        path = plain.socket_address(self._tree, self._tree.view.outside(os.fsdecode(path)))
                    yield "bind", number, UNIX_FAMILY + path, len(UNIX_FAMILY + path)
                    yield "listen", number, backlog

    def keeping_calls(self, process: Process) -> Iterator[Call]:
        """For each process in the image's order, once it has mapped its files."""
        for each in process.descriptors:
            yield "dup3", self.numbers[each.file], each.number, os.O_CLOEXEC * each.close_on_exec
        yield from (("close", number) for number in self.numbers.values())
        for each in process.descriptors:
            state = self._head.open_files[each.file].state
            if isinstance(state, Epoll) and each.file not in self._filled_epolls:
                self._filled_epolls.add(each.file)
                for number, events, data in state.watched:
                    yield "epoll_ctl", each.number, _EPOLL_CTL_ADD, number, x86_64.EPOLL_EVENT.pack(events, data)

    def _opening_calls(self, path: bytes, flags: int, number: int) -> list[Call]:
        if flags & os.O_TMPFILE == os.O_TMPFILE:  # it has been given a name since
            flags &= ~os.O_TMPFILE
        return [("open", self._tree.path_for_stub(path), flags & ~_CREATING), ("dup2", 0, number), ("close", 0)]

    def _hand(self, key: Hashable, descriptor: int | None) -> None:
        self.numbers[key] = next(self._free)
        if descriptor is not None:
            self.to_hand[self.numbers[key]] = descriptor

    def _keep(self, descriptor: int) -> int:
        self._stack.callback(os.close, descriptor)
        return descriptor

    def _open_nameless(self, nameless: NamelessFile) -> int:
        view = self._tree.view
        if not nameless.folder:
            return linux.memfd_create("restored")
        if nameless.may_get_name:  # so it must be on the same file system
            folder = Path(view.outside(os.fsdecode(nameless.folder)))
            with suppress(OSError):
                return os.open(next(filter(Path.is_dir, [folder, *folder.parents])), os.O_TMPFILE | os.O_RDWR, 0o600)
        descriptor, path = tempfile.mkstemp(dir=view.home)
        os.unlink(path)
        return descriptor

    def _make_nameless(self, nameless: NamelessFile, contents: memoryview) -> int:
        file = self._stack.enter_context(os.fdopen(self._open_nameless(nameless), "r+b"))
        for offset, span in nameless.parts.items():
            file.seek(offset)
            file.write(pages.within(contents, span))
        file.truncate(nameless.size)
        file.flush()
        if nameless.inode:
            self._tree.old_inodes[procfs.inode(os.fstat(file.fileno()))] = nameless.inode
        if nameless.attributes:  # last of all, since the mode may forbid opening the file again
            mode, modified_ns = nameless.attributes
            self._stack.callback(os.fchmod, file.fileno(), mode)
            self._stack.callback(os.utime, file.fileno(), ns=(modified_ns, modified_ns))
        return file.fileno()

    def _make_pipe(self, pipe: Pipe) -> int:
        if pipe.path:
            out = into = self._keep(os.open(self._tree.view.outside(os.fsdecode(pipe.path)), os.O_RDWR | os.O_NONBLOCK))
            with suppress(BlockingIOError):  # what a rank that is still ending has left
                os.read(out, 1 << 20)
        else:
            out, into = map(self._keep, os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC))
        with suppress(PermissionError):  # a user who has very many pipes gets only small ones, as any new process would
            fcntl.fcntl(into, F_SETPIPE_SZ, pipe.capacity)
        if os.write(into, pipe.unread) < len(pipe.unread):
            raise Unfit("a pipe held more than this host now allows; see fs.pipe-user-pages-soft")
        return out

    def _open_again(self, descriptor: int, flags: int) -> int:
        return self._keep(os.open(f"/proc/self/fd/{descriptor}", flags & os.O_ACCMODE))

    def _make(self, file: OpenFile) -> int | None:
        """None for a file with a name, which the rank must open within its own mounts."""
        match file.state:
            case GivenFile(number):
                if (made := self._tree.setup.given.get(number, -1)) < 0:
                    raise Unfit(f"the rank needs descriptor {number} from its worker")
                os.set_blocking(made, not file.flags & os.O_NONBLOCK)
                return made
            case RegularFile(source, position):
                if isinstance(source, Named):
                    return None
                made = self._open_again(self.to_hand[self.numbers[source]], file.flags)
                os.lseek(made, position, os.SEEK_SET)
            case PipeEnd(pipe):
                if self._head.pipes[pipe].path:
                    return None
                made = self._open_again(self._pipes[pipe], file.flags)
            case SocketEnd(key):
                made = self._sockets[key].fileno()
            case Listener(_, socket_type):
                made = self._keep(socket.socket(socket.AF_UNIX, socket_type).detach())
            case Epoll():
                made = self._keep(syscall("epoll_create1", os.O_CLOEXEC))
            case EventFd(count, semaphore):
                made = self._keep(syscall("eventfd2", 0, os.O_CLOEXEC | semaphore))
                os.write(made, struct.pack("Q", count))
            case TimerFd(clock, left, ticks):
                made = self._keep(syscall("timerfd_create", clock, os.O_CLOEXEC))
                syscall("timerfd_settime", made, 0, left, 0)
                if ticks:
                    fcntl.ioctl(made, _TFD_IOC_SET_TICKS, struct.pack("Q", ticks))
            case SignalFd(mask):
                made = self._keep(syscall("signalfd4", -1, struct.pack("Q", mask), 8, os.O_CLOEXEC))
        fcntl.fcntl(made, fcntl.F_SETFL, file.flags & ~os.O_DIRECT)
        return made


def take_locks(task: Task, process: Process) -> None:
    """After the `keeping_calls`, since closing any descriptor of a file drops some locks.

    The old rank's locks can outlast it for a moment, while another process is reading its entries in /proc.
    """
    calls = [_locking_call(each.number, lock) for each in process.descriptors for lock in each.locks]
    for _ in range(_LOCKING_TRIES):
        with suppress(BlockingIOError):
            return stub.run(task, calls)
        time.sleep(0.01)
    raise Unfit("another process holds a lock on a file that the rank had locked")


def _locking_call(number: int, lock: Lock) -> Call:
    if lock.kind == "FLOCK":
        return "flock", number, (fcntl.LOCK_EX if lock.exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB
    span = struct.pack("h6xqq8x", fcntl.F_WRLCK if lock.exclusive else fcntl.F_RDLCK, lock.start, lock.length)
    return "fcntl", number, fcntl.F_SETLK if lock.kind == "POSIX" else F_OFD_SETLK, span
