"""Plain mode: where the host allows no namespaces, the tracer translates paths, ids and deadlines in their place.

Paths are translated from the start. Ids and clocks are the host's own until the rank is first restored.
"""

import itertools
import os
import struct
from contextlib import suppress

from ebbtide.snapshot import clocks, procfs, stub, vdso, x86_64
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.path_calls import PATH_CALLS, UNIX_FAMILY, NamedPath
from ebbtide.snapshot.ptrace import ALL_SIGNALS, Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When, has_any
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

_FIRST_IS_AN_ID = """kill tkill rt_sigqueueinfo prlimit64 getpgid getsid pidfd_open get_robust_list sched_getaffinity
sched_setaffinity sched_getparam sched_setparam sched_getscheduler sched_setscheduler sched_getattr
sched_rr_get_interval process_vm_readv process_vm_writev move_pages migrate_pages"""
_TAKES_IDS = {name: [0] for name in _FIRST_IS_AN_ID.split()}
_TAKES_IDS |= {"tgkill": [0, 1], "rt_tgsigqueueinfo": [0, 1], "setpgid": [0, 1], "getpriority": [1], "setpriority": [1]}
_GIVES_ID = "getpid", "gettid", "getppid", "getpgrp", "getpgid", "getsid"

_FUTEX_COMMAND, _FUTEX_REALTIME, _FUTEX_WAIT_BITSET = 0x7F, 0x100, 9
_FUTEX_INHERITING = 6, 7, 8, 11, 12, 13  # their words hold the host's thread ids
_OWN_CPU_CLOCKS = 0xFFFFFFFE, 0xFFFFFFFA  # those of the thread and the process with the id 0
_ABSOLUTE = 1
SIGNAL_EVENT = struct.Struct("Qiii44x")  # a value, a signal, how it is sent, and to which thread
_SENDER_AT = 16  # in a siginfo
_SCRATCH_BYTES = 2 * PAGE_BYTES  # two paths

FROM_THE_START: dict[str, When] = dict.fromkeys([*PATH_CALLS, "getcwd"], ALWAYS)
FROM_THE_START["futex"] = [[Test(1, _FUTEX_INHERITING, _FUTEX_COMMAND)]]
ONCE_RESTORED: dict[str, When] = {
    "futex": [[Test(1, [_FUTEX_WAIT_BITSET], _FUTEX_COMMAND | _FUTEX_REALTIME), has_any(3, 0xFFFFFFFF)]],
    "clock_gettime": [
        [Test(0, clocks.SHIFTED), Test(2, [x86_64.SHIFTED_CLOCK_MARK, x86_64.CPU_CLOCK_MARK], negated=True)],
        [has_any(0, 1 << 31), Test(0, _OWN_CPU_CLOCKS, negated=True)],  # the CPU clock of a given process or thread
    ],
    **{name: [[has_any(1, _ABSOLUTE)]] for name in ("clock_nanosleep", "timer_settime", "timerfd_settime")},
    **dict.fromkeys([*_TAKES_IDS, *_GIVES_ID, "futex_waitv", "timer_create", "exit"], ALWAYS),
}


def on_call(tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath]) -> None:
    arguments = registers.arguments
    if paths:
        _translate_paths(tree, task, name, registers, paths)
    elif name == "getcwd":
        cwd = os.fsencode(tree.view.read_proc_link(f"/proc/{task.tid}/cwd")) + b"\0"
        if len(cwd) <= arguments[1]:
            _answer(task, arguments[0], cwd)
    elif name in _TAKES_IDS or name in _GIVES_ID:
        _translate_ids(tree, task, name, registers)
    elif name == "clock_gettime":
        _translate_clock(tree, task, registers)
    elif name == "timer_create" and arguments[1]:
        _replace(tree, task, registers, {1: translate_event(tree, task.read(arguments[1], SIGNAL_EVENT.size))})
    elif (name == "futex" and arguments[1] & _FUTEX_COMMAND in _FUTEX_INHERITING) or (
        name == "exit" and task.tid in tree.old_ids and holds_robust_mutex(task)
    ):
        if tree.restored:
            raise CannotGoOn(f"the rank has been moved, and now {Refusal.PLAIN_MUTEX.value}")
        tree.refusal = "", Refusal.PLAIN_MUTEX
    elif deadline := _deadline(task, name, arguments):
        index, clock = deadline
        seconds, nanoseconds = task.read_words(arguments[index] + 16 * name.startswith("timer"), 2)
        if tree.offsets.of(clock) and (seconds or nanoseconds) and 0 <= seconds < 1 << 40 and 0 <= nanoseconds < 10**9:
            interval = task.read(arguments[index], 16) if name.startswith("timer") else b""
            shifted = clocks.timespec(max(1, seconds * 10**9 + nanoseconds - tree.offsets.of(clock)))
            _replace(tree, task, registers, {index: interval + shifted})


def on_exec(tree: Tree, task: Task) -> None:
    """A new program needs room for rewritten arguments, and the rank's clocks. The task has returned from `exec`."""
    with task.borrowed():
        stub.plant(task)
    if tree.plain and tree.restored:
        vdso.shift_clocks(task, tree.offsets)


def on_signal(tree: Tree, task: Task) -> None:
    """`pthread_cancel` checks that its signal came from the process's own id."""
    info = bytearray(task.signal_info())
    code, sender = struct.unpack_from("8xi4xi", info)
    if code <= 0 and sender in tree.old_ids:
        struct.pack_into("i", info, _SENDER_AT, tree.old_ids[sender])
        task.set_signal_info(bytes(info))


def translate_event(tree: Tree, event: bytes) -> bytes:
    *same, thread = SIGNAL_EVENT.unpack(event)
    return SIGNAL_EVENT.pack(*same, tree.host_id(thread))


def undo_birth(parent: Task, child: Task, has_stopped: bool, is_thread: bool) -> None:
    """The host has given a new task an id that a restored one remembers. It ends unseen, and its parent tries again."""
    with suppress(ProcessLookupError):
        if not has_stopped:
            child.wait()
        child.set_mask(ALL_SIGNALS)
        child.call("exit", 0)
    parent.run_to_syscall()
    registers = parent.registers()
    registers.wind_back(registers.number)
    parent.set_registers(registers)
    if not is_thread:
        with parent.borrowed(), suppress(ChildProcessError):
            parent.call("wait4", child.tid)


def holds_robust_mutex(task: Task) -> bool:
    head = task.robust_list()
    return bool(head) and task.read_words(head, 1)[0] != head


def _translate_paths(tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath]) -> None:
    view, arguments, first = tree.view, registers.arguments, paths[0]
    if name.startswith("readlink") and first.host.startswith("/proc/") and os.path.islink(first.host):
        own = str(tree.old_ids.get(task.pid, task.pid))
        names = {"/proc/self": own, "/proc/thread-self": f"{own}/task/{tree.old_ids.get(task.tid, task.tid)}"}
        target = os.fsencode(names.get(first.host) or view.read_proc_link(first.host))
        _answer(task, arguments[first.argument + 1], target[: as_int(arguments[first.argument + 2])])
    on_host = {path.argument: path.host for path in paths if path.needs_namespaces}
    rewrite_paths(tree, task, name, registers, paths, on_host)


def rewrite_paths(
    tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath], names: dict[int, str]
) -> None:
    """Makes the call use other names, which are given by argument."""
    view, first, changes = tree.view, paths[0], {}
    for path in paths:
        if path.argument in names:
            ending = "/." if path.text.endswith("/.") else "/" if path.text.endswith("/") else ""
            changes[path.argument] = os.fsencode(names[path.argument] + ending)[:PAGE_BYTES] + b"\0"
    if not changes:
        return
    if name in ("bind", "connect"):
        if view.at_home(first.host):  # an address is short, and the home is the directory of process 1
            changes[1] = os.fsencode(f"/proc/{tree.init.tid}/cwd{first.host[len(view.home) :]}\0")
        changes[1] = UNIX_FAMILY + changes[1]
        task.change_arguments(registers, {2: len(changes[1])})
    if name.startswith("execve"):
        view.note_script(first.host)
    _replace(tree, task, registers, changes)


def _translate_ids(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    def give_old_id(after: Registers) -> None:
        after.result = tree.old_ids.get(after.result, after.result)

    if name in _TAKES_IDS:
        ids = {index: as_int(registers.arguments[index]) for index in _TAKES_IDS[name]}
        task.change_arguments(
            registers, {index: -tree.host_id(-old) if old < -1 else tree.host_id(old) for index, old in ids.items()}
        )
    if name in _GIVES_ID:
        task.at_return.append(give_old_id)


def _translate_clock(tree: Tree, task: Task, registers: Registers) -> None:
    clock, address = as_int(registers.arguments[0]), registers.arguments[1]

    def shift(after: Registers) -> None:
        if not after.result:
            seconds, nanoseconds = task.read_words(address, 2)
            task.write(address, clocks.timespec(seconds * 10**9 + nanoseconds + tree.offsets.of(clock)))

    if clock < 0:
        task.change_arguments(registers, {0: ~tree.host_id(~(clock >> 3)) << 3 | clock & 7})
    elif clock in clocks.SHIFTED:
        task.at_return.append(shift)


def _deadline(task: Task, name: str, arguments: tuple[int, ...]) -> tuple[int, int] | None:
    """Which argument points to an absolute time, and on which clock."""
    first = as_int(arguments[0])
    match name:
        case "futex":
            return 3, clocks.MONOTONIC
        case "futex_waitv" if arguments[3]:
            return 3, as_int(arguments[4])
        case "clock_nanosleep":
            return 2, first
        case "timerfd_settime":
            return 2, int(procfs.fields(f"/proc/{task.tid}/fdinfo/{first}").get("clockid", 0))
        case "timer_settime":
            return 2, next((timer.clock for timer in procfs.timers(task.pid) if timer.id == first), 0)
    return None


def _replace(tree: Tree, task: Task, registers: Registers, contents: dict[int, bytes]) -> None:
    """Points arguments at other contents. Those lie behind the stub, since a thread's stack may be small."""
    if not task.scratch:
        taken = {other.scratch for other in tree.tasks.values()}
        task.scratch = next(at for at in itertools.count(stub.ROOM_AT, _SCRATCH_BYTES) if at not in taken)
        if task.scratch + _SCRATCH_BYTES > x86_64.STUB_AT + x86_64.STUB_BYTES:
            raise CannotGoOn("the rank has over 4,000 threads, and this host allows no namespaces")
    addresses = {index: task.scratch + PAGE_BYTES * place for place, index in enumerate(contents)}
    for index, data in contents.items():
        task.write(addresses[index], data[:PAGE_BYTES])
    task.change_arguments(registers, addresses)


def _answer(task: Task, address: int, text: bytes) -> None:
    """Replaces the text that a call gives, if it succeeds."""

    def replace(after: Registers) -> None:
        if after.result > 0:
            task.write(address, text.ljust(after.result, b"\0"))
            after.result = len(text)

    task.at_return.append(replace)
