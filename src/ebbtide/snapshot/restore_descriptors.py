"""Makes an image's open files again.

The tracer makes one file at a time, and passes it to the processes that hold or map it. So the tracer needs few
descriptors, and a process only two beyond its own: its end of the channel, and a place for what is to become its 0.
"""

import fcntl
import itertools
import os
import secrets
import socket
import struct
import tempfile
import time
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from ebbtide.base.beneath import pinned
from ebbtide.snapshot import lost_programs, pages, procfs, restorable, sockets, stub, wall_calls, x86_64
from ebbtide.snapshot.enclosure import Courier
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.fuse_locks import F_OFD_SETLK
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
from ebbtide.snapshot.path_calls import UNIX_FAMILY
from ebbtide.snapshot.ptrace import Task, syscall
from ebbtide.snapshot.restore_memory import mapping_call, open_flags
from ebbtide.snapshot.save_descriptors import F_SETPIPE_SZ
from ebbtide.snapshot.socket_addresses import LONGEST_ADDRESS, socket_address
from ebbtide.snapshot.stub import Call
from ebbtide.snapshot.tree import Tree

CHANNEL = 1  # the number under which each process inherits its end
_CREATING = os.O_CREAT | os.O_EXCL | os.O_TRUNC
_TFD_IOC_SET_TICKS = 0x40085400
_EPOLL_CTL_ADD = 1
_MFD_CLOEXEC, _MFD_ALLOW_SEALING = 1, 2
_LOCKING_TRIES = 200


class OpenFiles:
    """For processes that are empty but for the channel. They are given by their ids."""

    def __init__(
        self,
        tree: Tree,
        head: Head,
        leaders: Mapping[int, Task],
        stand_ins: Mapping[Stored, str],
        channel: socket.socket,
        present: Mapping[int, set[int]],
    ) -> None:
        """`present` has the starts of each process's mappings, and gains those that `deliver` is to make."""
        self._tree, self._head, self._leaders, self._stand_ins = tree, head, leaders, stand_ins
        self._courier, self._stack = Courier(channel), ExitStack()
        self._present = present
        self._bound: set[str] = set()
        # Each process's calls on a file, by the open file's index, or by a mapping's source and flags.
        self._uses = defaultdict[Hashable, dict[int, list[Call]]](lambda: defaultdict(list))
        self._spare: dict[int, list[int]] = {}
        self._filled_epolls: set[int] = set()
        self._lost_programs = defaultdict[Hashable, list[Task]](list)
        for process in head.processes:
            self._plan(process)
            self._lost_programs[lost_programs.source(process, stand_ins)].append(leaders[process.id])

    def _plan(self, process: Process) -> None:
        used = {each.number for each in process.descriptors}
        free = (number for number in itertools.count(1) if number not in used)
        _, for_zero = self._spare[process.id] = list(itertools.islice(free, restorable.SPARE_DESCRIPTORS))
        for each in process.descriptors:
            self._uses[each.file][process.id].append(
                ("dup3", 0, each.number or for_zero, os.O_CLOEXEC * each.close_on_exec)
            )
        for mapping in process.mappings:
            source, file = mapping.source, mapping.open_file
            is_the_hosts = isinstance(source, Stored) and source not in self._stand_ins and file is None
            if source and not is_the_hosts and mapping.start not in self._present[process.id]:
                key = (source, open_flags(mapping)) if file is None else file
                self._uses[key][process.id].append(mapping_call(mapping))
                self._present[process.id].add(mapping.start)

    def deliver(self, contents: memoryview) -> None:
        for process, (channel, _) in self._spare.items():
            if channel != CHANNEL:
                stub.run(self._leaders[process], [("dup2", CHANNEL, channel), ("close", CHANNEL)])
        related = defaultdict[Hashable, dict[Hashable, OpenFile]](
            dict, {each: {} for each in self._lost_programs if each}
        )
        for index, file in enumerate(self._head.open_files):
            related[_whole(file) or index][index] = file
        for key in self._uses:
            match key:
                case Given(number), _:
                    self._send(key, self._given(number))
                case Named() | Stored() | Nameless() as source, int(flags):
                    related[source][key] = OpenFile(flags, RegularFile(source, 0))
        for whole, files in related.items():
            with self._stack:
                parts = self._make_whole(whole, files.values(), contents)
                if whole in self._lost_programs:
                    self._tree.kept_open.callback(os.close, kept := os.dup(parts[whole]))
                    for task in self._lost_programs[whole]:
                        task.process.lost_program = kept
                for key, file in files.items():
                    self._send_file(key, file, parts)
        self._courier.flush()

    def keeping_calls(self, process: Process) -> Iterator[Call]:
        """For each process in the image's order, once it has no more need of a free descriptor 0."""
        channel, for_zero = self._spare[process.id]
        yield "close", channel
        for each in process.descriptors:
            state = self._head.open_files[each.file].state
            if not each.number:
                yield "dup3", for_zero, 0, os.O_CLOEXEC * each.close_on_exec
                yield "close", for_zero
            if isinstance(state, Epoll) and each.file not in self._filled_epolls:
                self._filled_epolls.add(each.file)
                for number, events, data in state.watched:
                    yield "epoll_ctl", each.number, _EPOLL_CTL_ADD, number, x86_64.EPOLL_EVENT.pack(events, data)

    def _send(self, key: Hashable, descriptor: int, first_calls: Sequence[Call] = ()) -> None:
        for process, calls in self._uses[key].items():
            self._courier.send(self._leaders[process], self._spare[process][0], descriptor, [*first_calls, *calls])
            first_calls = ()

    def _send_file(self, key: Hashable, file: OpenFile, parts: Mapping[Hashable, int]) -> None:
        if isinstance(file.state, Listener):
            return self._send_listener(key, file.state, file.flags)
        made = self._make(file, parts)
        try:
            _set_state(made, file)
            self._send(key, made)
        finally:
            os.close(made)

    def _send_listener(self, key: Hashable, listener: Listener, flags: int) -> None:
        """The rank binds it, so that its address is the rank's path. One with no name left gets one for a moment."""
        tree, saved = self._tree, [listener.path] if listener.names is None else listener.names
        names = [path for name in saved if os.path.lexists(path := tree.view.outside(os.fsdecode(name)))]
        scratch = f"{tree.view.home}/{secrets.token_hex(8)}"
        for bound in *names, scratch:
            if len(address := socket_address(tree, bound)) <= LONGEST_ADDRESS:
                break
        if taken := self._bound.intersection(names):
            raise Unfit(f"the image does not say which of two listeners has the name {tree.view.inside(min(taken))}")
        self._bound.update(names)
        for name in names:
            os.unlink(name)
        with socket.socket(socket.AF_UNIX, listener.socket_type) as made:
            sockets.set_options(made, listener.options)
            fcntl.fcntl(made, fcntl.F_SETFL, flags)
            address = UNIX_FAMILY + address
            self._send(key, made.fileno(), [("bind", 0, address, len(address)), ("listen", 0, listener.backlog)])
        self._courier.flush()
        for name in set(names) - {bound}:
            os.link(bound, name)
        if bound == scratch:
            os.unlink(scratch)

    def _given(self, number: int) -> int:
        if number not in self._tree.setup.given:
            raise Unfit(f"the rank needs descriptor {number} from its worker")
        return self._tree.setup.given[number]

    def _keep(self, descriptor: int) -> int:
        self._stack.callback(os.close, descriptor)
        return descriptor

    def _open_nameless(self, nameless: NamelessFile) -> int:
        view = self._tree.view
        if not nameless.folder:
            return syscall("memfd_create", b"restored", _MFD_CLOEXEC | _MFD_ALLOW_SEALING * nameless.may_be_sealed)
        if nameless.may_get_name:  # so it must be on the same file system
            folder = Path(view.outside(os.fsdecode(nameless.folder)))
            with suppress(OSError):
                return os.open(next(filter(Path.is_dir, [folder, *folder.parents])), os.O_TMPFILE | os.O_RDWR, 0o600)
        descriptor, path = tempfile.mkstemp(prefix=nameless.label, dir=view.home)
        os.unlink(path)
        return descriptor

    def _make_nameless(self, nameless: NamelessFile, contents: memoryview) -> int:
        if nameless.is_folder:
            with tempfile.TemporaryDirectory(dir=self._tree.view.home) as folder:
                return self._keep(os.open(folder, os.O_PATH))
        file = self._stack.enter_context(os.fdopen(self._open_nameless(nameless), "r+b"))
        self._tree.give(file.fileno())
        pages.write_file(file, nameless.parts, nameless.size, contents)
        if nameless.inode:
            self._tree.identities.keep(procfs.inode(os.fstat(file.fileno())), nameless.inode)
        if nameless.attributes:  # last of all, since the mode may forbid opening the file again
            mode, modified_ns = nameless.attributes
            self._stack.callback(os.fchmod, file.fileno(), mode)
            self._stack.callback(os.utime, file.fileno(), ns=(modified_ns, modified_ns))
        return file.fileno()

    def _make_pipe(self, pipe: Pipe) -> int:
        if pipe.path:
            out = into = self._keep(self._open_named(pipe.path, os.O_RDWR | os.O_NONBLOCK))
            with suppress(BlockingIOError):  # what a rank that is still ending has left
                os.read(out, 1 << 20)
        else:
            out, into = map(self._keep, os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC))
            self._tree.give(out)
        with suppress(PermissionError):  # a user who has very many pipes gets only small ones, as any new process would
            fcntl.fcntl(into, F_SETPIPE_SZ, pipe.capacity)
        if os.write(into, pipe.unread) < len(pipe.unread):
            raise Unfit("a pipe held more than this host now allows; see fs.pipe-user-pages-soft")
        return out

    def _open_named(self, path: bytes, flags: int) -> int:
        """Within the rank's own mounts, so that /proc shows the rank's name for it."""
        if flags & os.O_TMPFILE == os.O_TMPFILE:  # it has been given a name since
            flags &= ~os.O_TMPFILE
        tree, name = self._tree, os.fsdecode(self._tree.path_for_stub(path))
        root = "" if tree.plain else f"/proc/{tree.init.tid}/root"
        if not tree.setup.wall:
            return restorable.open_as_before(root + name, flags & ~_CREATING)
        wall_calls.check_held(tree, tree.view.outside(os.fsdecode(path)))
        with pinned(name, root) as file:
            return restorable.open_as_before(file, flags & ~(_CREATING | os.O_NOFOLLOW))

    def _make_whole(self, whole: Hashable, files: Iterable[OpenFile], contents: memoryview) -> dict[Hashable, int]:
        """Returns the tracer's descriptor for it, or one for each socket of a pair, by its id."""
        match whole:
            case Nameless(index):
                return {whole: self._make_nameless(self._head.nameless[index], contents)}
            case Stored(index):
                path = self._stand_ins.get(whole) or os.fsdecode(self._head.stored[index].path)
                may_be_swapped = self._tree.setup.wall and whole not in self._stand_ins
                with pinned(path if may_be_swapped else os.path.realpath(path)) as file:
                    return {whole: self._keep(os.open(file, os.O_RDONLY))}
            case int() | Named():
                return {}
            case "pipe", int(key):
                return {whole: self._make_pipe(self._head.pipes[key])}
        pair: dict[int, socket.socket] = {}
        self._stack.callback(lambda: list(map(socket.socket.close, pair.values())))
        sockets.restore((file.state for file in files if isinstance(file.state, SocketEnd)), pair)
        return {key: end.fileno() for key, end in pair.items()}

    def _make(self, file: OpenFile, parts: Mapping[Hashable, int]) -> int:
        match file.state:
            case GivenFile(number):
                return os.dup(self._given(number))
            case RegularFile(Named(path)):
                return self._open_named(path, file.flags)
            case PipeEnd(pipe) if path := self._head.pipes[pipe].path:
                return self._open_named(path, file.flags)
            case SocketEnd(key):
                return os.dup(parts[key])
            case Epoll():
                return syscall("epoll_create1", os.O_CLOEXEC)
            case EventFd(_, semaphore):
                return syscall("eventfd2", 0, os.O_CLOEXEC | semaphore)
            case TimerFd(clock):
                return syscall("timerfd_create", clock, os.O_CLOEXEC)
            case SignalFd(mask):
                return syscall("signalfd4", -1, struct.pack("Q", mask), 8, os.O_CLOEXEC)
        return os.open(f"/proc/self/fd/{parts[_whole(file)]}", file.flags & (os.O_ACCMODE | os.O_PATH))


def _whole(file: OpenFile) -> Hashable:
    """What the open file may have in common with others, so that they must be made together."""
    match file.state:
        case RegularFile(source):
            return source
        case PipeEnd(pipe):
            return "pipe", pipe
        case SocketEnd(own, peer):
            return "sockets", max(own, peer)
    return None


def _set_state(made: int, file: OpenFile) -> None:
    match file.state:
        case GivenFile():
            return os.set_blocking(made, not file.flags & os.O_NONBLOCK)
        case RegularFile(source, position):
            if position:
                os.lseek(made, position, os.SEEK_SET)
            if isinstance(source, Named) or file.flags & os.O_PATH:  # it was opened with its flags
                return None
        case EventFd(count):
            os.write(made, struct.pack("Q", count))
        case TimerFd(_, left, ticks, is_absolute):
            syscall("timerfd_settime", made, is_absolute, left, 0)
            if ticks:
                fcntl.ioctl(made, _TFD_IOC_SET_TICKS, struct.pack("Q", ticks))
    fcntl.fcntl(made, fcntl.F_SETFL, file.flags & ~os.O_DIRECT)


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
