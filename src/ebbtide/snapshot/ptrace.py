"""Traced threads: their stops, registers and memory, and system calls made in their name.

Only the thread that traces a task may use it.
"""

import ctypes
import enum
import errno
import os
import resource
import signal
import struct
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec import Struct, field

from ebbtide.snapshot import procfs, x86_64
from ebbtide.snapshot.head import Counts, Lock, Unfinished
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.table import Clone, Refusal
from ebbtide.snapshot.x86_64 import CALL_NUMBERS, Registers

_syscall = ctypes.CDLL(None, use_errno=True).syscall
_syscall.restype, _syscall.argtypes = ctypes.c_long, [ctypes.c_long] + [ctypes.c_void_p] * 6

_CONT, _SINGLESTEP, _GETREGS, _SETREGS, _DETACH, _SYSCALL = 7, 9, 12, 13, 17, 24
_SETOPTIONS, _GETEVENTMSG, _GETSIGINFO, _SETSIGINFO, _GETREGSET, _SETREGSET = range(0x4200, 0x4206)
_SEIZE, _INTERRUPT, _LISTEN, _PEEKSIGINFO, _GETSIGMASK, _SETSIGMASK = range(0x4206, 0x420C)
_GET_RSEQ_CONFIGURATION = 0x420F
_DIE_WITH_TRACER = 0x100000
_FOLLOW_ALL = 0x9F  # forks, vforks, clones, execs and seccomp; and stops at system calls are told apart
_OWN_TRACEES = 0x60000000  # __WALL | __WNOTHREAD
SIGINFO_BYTES = 128
_MOST_STEPS = 1000
_SPAN = struct.Struct("qq")  # an `iovec`
_RESTART_RESULTS = range(-516, -511)

ALL_SIGNALS = b"\xff" * 8
AT_SYSCALL = signal.SIGTRAP | 0x80


class Event(enum.IntEnum):
    FORK = 1
    VFORK = 2
    CLONE = 3
    EXEC = 4
    SECCOMP = 7
    STOP = 128


BIRTHS = Event.FORK, Event.VFORK, Event.CLONE


def syscall(name: str, *arguments: object) -> int:
    """Makes a system call in this process."""
    result: int = _syscall(CALL_NUMBERS[name], *arguments, *(0,) * (6 - len(arguments)))
    if result == -1:
        raise call_error(name, ctypes.get_errno())
    return result


def call_error(name: str, number: int) -> OSError:
    return OSError(number, f"{name}: {os.strerror(number)}")


def failed(result: int) -> bool:
    return -4096 < result < 0


def as_int(word: int) -> int:
    """The C `int` in a register, whose upper half may hold anything."""
    return (word + 0x80000000 & 0xFFFFFFFF) - 0x80000000


class Stops:
    """The stops and ends of one thread's tracees, each as an id and a wait status.

    It never waits for one id. The kernel holds back the end of a main thread until the others have been waited for,
    so such a wait would hang if the process were killed.
    """

    def __init__(self) -> None:
        self.vital = 0  # no wait outlasts the end of this process
        self.killed = False  # nor the rank's being killed
        self.living: set[int] = set()
        self.before_reaping_killed: Callable[[int], None] | None = None  # if set, each wait costs one more call
        self._put_off: deque[tuple[int, int]] = deque()

    def _take(self, flags: int) -> tuple[int, int]:
        if not self.before_reaping_killed:
            return os.waitpid(-1, _OWN_TRACEES | flags)
        while coming := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT | _OWN_TRACEES | flags):
            if (coming.si_code, coming.si_status) == (os.CLD_KILLED, signal.SIGKILL):
                self.before_reaping_killed(coming.si_pid)
            with suppress(ChildProcessError):  # a kill or an exec can withdraw a stop
                if (found := os.waitpid(coming.si_pid, _OWN_TRACEES | os.WNOHANG))[0]:
                    return found
        return 0, 0

    def _wait(self, flags: int = 0) -> tuple[int, int]:
        tid, status = self._take(flags)
        if os.WIFSTOPPED(status):
            self.living.add(tid)
        else:
            self.living.discard(tid)
        if status >> 16 == Event.EXEC:  # any earlier stop under this id was of a main thread that the exec has ended
            for stale in [stop for stop in self._put_off if stop[0] == tid]:
                self._put_off.remove(stale)
        return tid, status

    def next(self) -> tuple[int, int]:
        if not self._put_off:
            self._put_off.append(self._wait())
            # The kernel reports in a fixed order, so busy threads would starve the others unless all are taken.
            with suppress(ChildProcessError):
                while (found := self._wait(os.WNOHANG))[0]:
                    self._put_off.append(found)
        return self._put_off.popleft()

    def next_of(self, wanted: int) -> int:
        """Waits for a task to stop, and keeps the rest for `next`. Raises `ProcessLookupError` if it ends."""
        index = 0
        while True:
            if index == len(self._put_off):
                self._put_off.append(self._wait())
                index = len(self._put_off) - 1
            tid, status = self._put_off[index]
            if self.killed or (tid in (wanted, self.vital) and not os.WIFSTOPPED(status)):
                raise call_error("waitpid", errno.ESRCH)
            if tid == wanted:
                del self._put_off[index]
                return status
            index += 1


class CloneOptions(Struct, frozen=True):
    flags: int
    exit_signal: int
    id_in_parent_at: int = 0
    id_in_child_at: int = 0


Mark = tuple[procfs.Inode, int]  # of an open file; see `map_origins`


class MapOrigin(Struct, frozen=True):
    start: int
    end: int
    mark: Mark


class PosixLock(Struct, frozen=True):
    inode: procfs.Inode
    descriptor: int  # through which it was taken
    lock: Lock


class ProcessNotes(Struct):
    """What the tracer knows of a process, and the kernel does not. Its threads share this."""

    program: str = ""  # what a restored one runs, where the kernel shows only the empty program
    lost_program: int | None = None  # the tracer's descriptor for it; see `lost_programs`
    program_copy: Path | None = None  # that it is about to execute
    stopping_calls: frozenset[str] = frozenset()  # by filters that were added to the rank's first
    kept_in_proc: set[tuple[int, str]] = set()  # descriptors for whose closing the last freeze waited in vain
    heeds_timeouts: bool = False  # see `interrupted`
    changing_thread: int = 0  # may be changing what its paths or descriptors mean; see `raced_paths`
    vdso_at: int = 0
    absolute_timers: set[int] = set()  # the POSIX timers that were last set for a time, and not for a wait
    start_ticks: int = 0  # of a restored one; for this and the next two, see `proc_counters`
    earlier_peaks: dict[str, int] = {}
    earlier_io: Counter[str] = field(default_factory=Counter)
    earlier_cpu_ns: int = 0  # what it used before it was restored
    earlier_children_cpu_ns: int = 0  # and what its ended children did
    earlier_counts: Counts = Counts()
    earlier_children_counts: Counts = Counts()
    restored_parent: "ProcessNotes | None" = None  # which inherits those times, counts and transfers
    earlier_of_ended: dict[int, tuple[int, Counts]] = {}  # by child, for `wait4`
    cpu_readings_ns: dict[str, list[int]] = {}  # its CPU time at each recent stop to read that, by call
    map_origins: dict[int, tuple[MapOrigin, ...]] = {}  # by the number of the file's inode, the latest last
    posix_locks: list[PosixLock] = []  # for this and the next, see `fuse_locks`
    posix_locks_after_exec: list[PosixLock] = []

    def forked(self) -> "ProcessNotes":
        child = ProcessNotes(self.program, self.lost_program, vdso_at=self.vdso_at, map_origins=dict(self.map_origins))
        child.heeds_timeouts, child.kept_in_proc = self.heeds_timeouts, self.kept_in_proc
        return child

    def on_exec(self) -> None:
        if self.program_copy:
            self.program_copy.unlink(missing_ok=True)
        self.lost_program, self.program_copy, self.earlier_peaks = None, None, {}
        self.program, self.vdso_at, self.map_origins = "", 0, {}
        self.posix_locks, self.posix_locks_after_exec = self.posix_locks_after_exec, []

    def on_end(self, own_id: int) -> None:
        if parent := self.restored_parent:
            cpu_ns = self.earlier_cpu_ns + self.earlier_children_cpu_ns
            parent.earlier_of_ended[own_id] = cpu_ns, (counts := self.earlier_counts + self.earlier_children_counts)
            parent.earlier_children_cpu_ns += cpu_ns
            parent.earlier_children_counts += counts
            parent.earlier_io += self.earlier_io


class Task:
    """One traced thread."""

    def __init__(self, tid: int, stops: Stops) -> None:
        self.tid, self.stops = tid, stops
        self.pid = tid  # of its process
        self.id = tid  # as the rank knows it
        self.process = ProcessNotes()
        self.refusal: tuple[str, Refusal] | None = None  # which the tasks that it makes inherit
        self.call_at = x86_64.STUB_CALL_AT  # the address of some instruction that makes a system call
        self.held = False  # the tracer keeps it stopped
        self.suspended = False  # by SIGSTOP or the like
        self.vforked = False  # its parent cannot stop until it has called exec
        self.newborn = 0  # the task that it last made, in a call that the tracer ran
        self.at_return: list[Callable[[Registers], None]] = []  # run, last first, when the present call returns
        self.at_next_call: Callable[[Registers], None] | None = None  # runs once, at that call's entry
        self.writes_to: procfs.Inode | None = None  # or seeks in, by its last stopped call, which may be under way
        self.check_write: Callable[[int], None] | None = None  # takes that call's result, if it has succeeded
        self.calls_again = False  # the tracer has wound its last call back; for this and the next, see `raced_paths`
        self.arguments_under_way: tuple[int, ...] = ()  # of the call at which it last stopped, until its next stop
        self.leases: dict[int, procfs.Inode] = {}  # by slot; for this and the next two, see `appends`
        self.gate_at = 0
        self.shares_writes = False  # another task has come to a file that it had a lease on
        self.unfinished: Unfinished | None = None
        self.entered: tuple[tuple[int, ...], int] = (), 0  # the last call that the filter stopped, and when
        self._alarm: tuple[threading.Timer, float] | None = None
        self.earlier_cpu_ns, self.earlier_counts = 0, Counts()  # what it used before it was restored
        self.script_names: tuple[bytes, bytes] | None = None  # of its last `exec`: as rewritten, and as given
        self.scratch = 0  # the address of its room for rewritten arguments, once it has any

    def status(self) -> dict[str, str]:
        return procfs.fields(f"/proc/{self.tid}/status")

    def descriptor_name(self, number: int) -> str:
        return os.readlink(f"/proc/{self.tid}/fd/{as_int(number)}")

    def _ptrace(self, request: int, address: object = 0, data: object = 0) -> int:
        result: int = _syscall(CALL_NUMBERS["ptrace"], request, self.tid, address, data, 0, 0)
        if result == -1:
            raise call_error("ptrace", ctypes.get_errno())
        return result

    def _get(self, request: int, size: int) -> bytes:
        self._ptrace(request, size, found := ctypes.create_string_buffer(size))
        return found.raw

    # Stopping and going on.

    def seize(self) -> None:
        """Begins to trace it, and stops it. It may still be inside `exec`, so events are asked for only then."""
        try:
            self._ptrace(_SEIZE, 0, _DIE_WITH_TRACER)
        except PermissionError:
            if self.status()["State"].startswith("Z"):  # the kernel gives the same error for a process that has ended
                raise call_error("ptrace", errno.ESRCH) from None
            raise
        self.interrupt()
        self.wait()
        self._ptrace(_SETOPTIONS, 0, _DIE_WITH_TRACER | _FOLLOW_ALL)

    def detach(self) -> None:
        """Lets it run on untraced."""
        self._ptrace(_DETACH)
        self.stops.living.discard(self.tid)

    def interrupt(self) -> None:
        """Asks for a stop at the place where signals are delivered. Any other stop cancels the request."""
        self._ptrace(_INTERRUPT)

    def set_alarm(self, seconds: float, wake_tracer: Callable[[], None]) -> None:
        """After this time it `is_overdue`, and the tracer is to interrupt its present call."""
        timer = threading.Timer(min(seconds, threading.TIMEOUT_MAX / 2), wake_tracer)
        self._alarm, timer.daemon = (timer, time.monotonic() + seconds), True
        timer.start()

    def clear_alarm(self) -> None:
        if self._alarm:
            self._alarm[0].cancel()
        self._alarm = None

    @property
    def is_overdue(self) -> bool:
        return bool(self._alarm and time.monotonic() >= self._alarm[1])

    def is_stopped(self) -> bool:
        """False also for a stopped task that has been killed. Its memory goes only after that shows here."""
        try:
            self.mask()
        except ProcessLookupError:
            return False
        return True

    def finish_call(self, waiter: "Task") -> None:
        """Returns once it has left its present call, or has ended. The tracer serves that stop in its turn."""
        with suppress(ProcessLookupError, FileNotFoundError):
            if not self.is_stopped():
                self.interrupt()
            while not (self.is_stopped() or self.stops.killed or self.status()["State"].startswith(("Z", "X"))):
                waiter.mask()  # fails if an `exec` has killed the waiter, and now needs the tracer to reap it
                time.sleep(1e-5)
            if self.check_write and self.at_return and (written := self.registers().result) > 0:
                self.check_write(written)  # now, before the waiter's call moves the position
        self.writes_to = None

    def resume(self, deliver: int = 0) -> None:
        if self.suspended:
            self._ptrace(_LISTEN)
        else:
            self._ptrace(_SYSCALL if self.at_return or self.unfinished or self.at_next_call else _CONT, 0, deliver)

    def wait(self) -> int:
        return self.stops.next_of(self.tid)

    def _run_until(self, request: int, reached: Callable[[int, int], bool]) -> None:
        deliver = 0
        while True:
            self._ptrace(request, 0, deliver)
            event, number = divmod(self.wait() >> 8, 256)
            if event == Event.STOP:
                self.suspended = number != signal.SIGTRAP
            elif event in BIRTHS:
                self.newborn = self.event_message()
            if reached(event, number):
                return
            # A SIGSTOP is delivered too. The kernel then counts the process as stopped, though the tracer runs it.
            deliver = 0 if event else number

    def run_to_syscall(self) -> None:
        """Runs until a system call is next entered or left."""
        self._run_until(_SYSCALL, lambda _, number: number == AT_SYSCALL)

    def run_to_breakpoint(self) -> None:
        self._run_until(_CONT, lambda event, number: not event and number == signal.SIGTRAP)

    def run_through(self, name: str) -> None:
        """Runs a list of the stub's until this call, which the filter stops, has returned."""

        def is_reached(event: int, number: int) -> bool:
            if not event and number == signal.SIGTRAP:
                raise call_error("a list of calls", -self.registers().result)
            return event == Event.SECCOMP and self.registers().number == CALL_NUMBERS[name]

        self._run_until(_CONT, is_reached)
        self.run_to_syscall()

    def run_to_birth(self) -> None:
        self._run_until(_CONT, lambda event, _: event in BIRTHS)

    def leave(self, code: range) -> None:
        """Takes it out of some code, or as far as a system call there. It then stops again, for the tracer to serve."""
        status, trap = self.status(), 1 << signal.SIGTRAP - 1
        if any(int(status[field], 16) & trap for field in ("SigIgn", "SigPnd", "ShdPnd")):
            self._ptrace(_SYSCALL)  # a step would disturb the program's own SIGTRAP, so this trusts to luck
            time.sleep(20e-6)
            return self.interrupt()
        mask, at_call = self.mask(), False
        self.set_mask(struct.pack("q", ~trap))
        for _ in range(_MOST_STEPS):
            address = self.registers().ip
            if address not in code or (at_call := self.read(address, len(x86_64.SYSCALL)) == x86_64.SYSCALL):
                break
            self._run_until(_SINGLESTEP, lambda event, number: not event and number == signal.SIGTRAP)
        self.set_mask(mask)
        if not at_call:
            self.interrupt()
        self._ptrace(_SYSCALL)

    def adopt_newborn(self) -> "Task":
        child = Task(self.newborn, self.stops)
        child.wait()
        return child

    # Registers and signals.

    def registers(self) -> Registers:
        self._ptrace(_GETREGS, 0, ctypes.addressof(registers := Registers()))
        return registers

    def set_registers(self, registers: Registers) -> None:
        self._ptrace(_SETREGS, 0, ctypes.addressof(registers))

    def _vector_registers(self, request: int, contents: bytes) -> bytes:
        area = ctypes.create_string_buffer(contents, len(contents))
        self._ptrace(
            request, x86_64.VECTOR_REGISTER_SET, span := (ctypes.c_size_t * 2)(ctypes.addressof(area), len(area))
        )
        return area.raw[: span[1]]

    def vector_registers(self) -> bytes:
        return self._vector_registers(_GETREGSET, bytes(x86_64.VECTOR_REGISTER_BYTES))

    def set_vector_registers(self, contents: bytes) -> None:
        self._vector_registers(_SETREGSET, contents.ljust(x86_64.VECTOR_REGISTER_BYTES, b"\0"))

    def event_message(self) -> int:
        return int.from_bytes(self._get(_GETEVENTMSG, 8), "little")

    def mask(self) -> bytes:
        return self._get(_GETSIGMASK, 8)

    def set_mask(self, mask: bytes) -> None:
        self._ptrace(_SETSIGMASK, 8, mask)

    def signal_info(self) -> bytes:
        return self._get(_GETSIGINFO, SIGINFO_BYTES)

    def set_signal_info(self, info: bytes) -> None:
        self._ptrace(_SETSIGINFO, 0, info)

    def pending_signals(self, of_process: bool) -> list[bytes]:
        found: list[bytes] = []
        info = ctypes.create_string_buffer(SIGINFO_BYTES)
        while self._ptrace(_PEEKSIGINFO, struct.pack("QIi", len(found), of_process, 1), info):
            found.append(info.raw)
        return found

    def rseq(self) -> tuple[int, int, int]:
        """The address, size and signature with which it has registered restartable sequences."""
        address, size, signature = struct.unpack("QII8x", self._get(_GET_RSEQ_CONFIGURATION, 24))
        return address, size, signature

    def robust_list(self) -> int:
        syscall("get_robust_list", self.tid, head := (ctypes.c_size_t * 1)(), (ctypes.c_size_t * 1)())
        return int(head[0])

    # Memory.

    def _copy(self, name: str, local: "ctypes.Array[ctypes.c_char]", address: int) -> None:
        here, there = _SPAN.pack(ctypes.addressof(local), size := len(local)), _SPAN.pack(address, size)
        if syscall(name, self.tid, here, 1, there, 1, 0) != size:
            raise call_error(name, errno.EFAULT)

    def read(self, address: int, size: int) -> bytes:
        self._copy("process_vm_readv", found := ctypes.create_string_buffer(size), address)
        return found.raw

    def write(self, address: int, data: bytes) -> None:
        self._copy("process_vm_writev", ctypes.create_string_buffer(data, len(data)), address)

    def write_anywhere(self, address: int, data: bytes) -> None:
        """Slower than `write`, but it can change code, and makes a stack grow."""
        with open(f"/proc/{self.tid}/mem", "r+b", buffering=0) as memory:
            try:
                os.pwrite(memory.fileno(), data, address)
            except OSError:  # a stack grows only within the writer's limit, and the task may have raised its own
                soft, hard = resource.getrlimit(resource.RLIMIT_STACK)
                resource.setrlimit(resource.RLIMIT_STACK, (hard, hard))
                try:
                    os.pwrite(memory.fileno(), data, address)
                finally:
                    resource.setrlimit(resource.RLIMIT_STACK, (soft, hard))

    def read_words(self, address: int, count: int) -> tuple[int, ...]:
        return struct.unpack(f"{count}q", self.read(address, 8 * count))

    def read_spans(self, address: int, count: int) -> list[tuple[int, int]]:
        """An array of `iovec`."""
        if not 0 <= count <= 1024:
            raise call_error("iovec", errno.EFAULT)
        words = self.read_words(address, 2 * count)
        return list(zip(words[::2], words[1::2], strict=True))

    def read_string(self, address: int) -> str:
        text = b""
        while b"\0" not in text and len(text) <= PAGE_BYTES:
            text += self.read(address + len(text), PAGE_BYTES - (address + len(text)) % PAGE_BYTES)
        return os.fsdecode(text.partition(b"\0")[0])

    # System calls.

    def clone_options(self) -> CloneOptions:
        """Of the call that it is in, as a parent or as a newborn child."""
        registers = self.registers()
        name, (first, _, in_parent, in_child, *_) = x86_64.CALL_NAMES[registers.number], registers.arguments
        if name == "clone3":
            flags, _, in_child, in_parent, exit_signal = self.read_words(first, 5)
            return CloneOptions(flags, exit_signal, in_parent, in_child)
        if name == "clone":
            return CloneOptions(first & ~255, first & 255, in_parent, in_child)
        return CloneOptions(Clone.VM | Clone.VFORK if name == "vfork" else 0, signal.SIGCHLD)

    def if_it_succeeds(self, then: Callable[[int], object]) -> None:
        """`then` gets the result of the call that the task is entering."""

        def at_return(after: Registers) -> None:
            if not failed(after.result):
                then(after.result)

        self.at_return.append(at_return)

    def change_arguments(self, registers: Registers, values: Mapping[int, int]) -> None:
        """For the call that it is entering. They are put back afterwards, since programs rely on that."""
        before = {index: registers.arguments[index] for index in values}
        registers.set_arguments(values)
        self.set_registers(registers)
        self.at_return.append(lambda after: after.set_arguments(before))

    def call(self, name: str, *arguments: int) -> int:
        """Has it make one system call. It must be stopped outside any call, and be a stub or be `borrowed`."""
        registers = self.registers()
        registers.ip, registers.result, registers.number = self.call_at, CALL_NUMBERS[name], -1
        registers.set_arguments(dict(enumerate((*arguments, 0, 0, 0, 0, 0, 0)[:6])))
        self.set_registers(registers)
        result = _RESTART_RESULTS[0]
        while result in _RESTART_RESULTS:
            self.run_to_syscall()
            self.run_to_syscall()
            result = self.registers().result
        if failed(result):
            raise call_error(name, -result)
        return result

    def abort_sequence(self) -> None:
        """The kernel would abort a restartable sequence that a stop interrupts, but not if the task is borrowed."""
        if (at := self.rseq()[0]) and (section := self.read_words(at + 8, 1)[0]):
            (_, start, length, abort), registers = self.read_words(section, 4), self.registers()
            if start <= registers.ip < start + length:
                registers.ip = abort
                self.set_registers(registers)

    @contextmanager
    def borrowed(self) -> Iterator[None]:
        """Lets the tracer make calls in a program's thread, and leaves it as it was."""
        registers, mask = self.registers(), self.mask()
        self.set_mask(ALL_SIGNALS)
        try:
            yield
        finally:
            self.put_back(registers, mask)

    @contextmanager
    def borrowed_at(self, after: Registers) -> Iterator[None]:
        """As `borrowed`, at the return of a call. It needs no stub, since that call's instruction serves."""
        self.call_at = after.ip - len(x86_64.SYSCALL)
        try:
            with self.borrowed():
                yield
        finally:
            self.call_at = x86_64.STUB_CALL_AT

    def put_back(self, registers: Registers, mask: bytes) -> None:
        """Leaves it stopped where signals are delivered, since only from there is an interrupted call restarted."""
        self.interrupt()
        self._run_until(_CONT, lambda event, _: event == Event.STOP)
        self.set_registers(registers)
        self.set_mask(mask)
