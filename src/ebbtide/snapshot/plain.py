"""Plain mode: where the host allows no namespaces, the tracer translates paths, ids and deadlines in their place.

Paths are translated from the start. Ids and clocks are the host's own until the rank is first restored.
The ids are left to `plain_ids`.
"""

import errno
import itertools
import os
import re
import socket
import struct
from contextlib import suppress

from ebbtide.snapshot import (
    clocks,
    cpu_time,
    plain_ids,
    proc_copies,
    proc_counters,
    procfs,
    robust_mutexes,
    seccomp,
    stub,
    vdso,
)
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.path_calls import PATH_CALLS, UNIX_FAMILY, NamedPath, named_paths, open_flags
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When, has_any
from ebbtide.snapshot.socket_addresses import socket_address
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.view import AT_CWD
from ebbtide.snapshot.x86_64 import Registers

_FUTEX_COMMAND, _FUTEX_REALTIME, _FUTEX_WAIT_BITSET = 0x7F, 0x100, 9
_FUTEX_INHERITING = 6, 7, 8, 11, 12, 13  # their words hold the host's thread ids
_ABSOLUTE = 1
_AT_EXECFN = 31
_MOVED_WITH_A_MUTEX = f"the rank has been moved, and now {Refusal.PLAIN_MUTEX.value}"
_INTERPRETER = re.compile(rb"#![ \t]*([^ \t\n\0]+)[ \t]*([^\n\0]*)")
_SCRIPT_LINE_BYTES, _MOST_INTERPRETERS = 255, 5

FROM_THE_START: dict[str, When] = dict.fromkeys([*PATH_CALLS, "getcwd"], ALWAYS)
_SENDS = "sendto", "sendmsg"  # they stop in a process that has a Unix socket for datagrams, which may be sent to a path
_FOR_DATAGRAMS: When = [[Test(0, [socket.AF_UNIX]), Test(1, [socket.SOCK_DGRAM], 0xF)]]
FROM_THE_START |= {"socket": _FOR_DATAGRAMS, "socketpair": _FOR_DATAGRAMS}
FROM_THE_START["futex"] = [[Test(1, _FUTEX_INHERITING, _FUTEX_COMMAND)]]
ONCE_RESTORED: dict[str, When] = {
    "futex": [[Test(1, [_FUTEX_WAIT_BITSET], _FUTEX_COMMAND | _FUTEX_REALTIME), has_any(3, 0xFFFFFFFF)]],
    "clock_gettime": [[Test(0, clocks.SHIFTED), cpu_time.NOT_FROM_THE_STUB]],
    **{name: [[has_any(1, _ABSOLUTE)]] for name in ("clock_nanosleep", "timer_settime", "timerfd_settime")},
    **dict.fromkeys(["futex_waitv", "exit", "exit_group"], ALWAYS),
}


def on_call(tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath]) -> None:
    arguments = registers.arguments
    if tree.restored and not paths:
        plain_ids.on_call(tree, task, name, registers)
    if tree.restored and name.startswith("execve") and robust_mutexes.held_by(task):  # the call may yet fail
        raise CannotGoOn(_MOVED_WITH_A_MUTEX)
    if paths:
        _translate_paths(tree, task, name, registers, paths)
    elif name == "getcwd":
        _answer_getcwd(task, tree.view.read_proc_link(f"/proc/{task.tid}/cwd"), *arguments[:2])
    elif name in ("socket", "socketpair"):
        seccomp.stop_from_now_on(task, registers, _SENDS)
    elif name in _SENDS:
        _translate_receiver(tree, task, name, registers)
    elif name == "clock_gettime" and (offset_ns := tree.offsets.of(as_int(arguments[0]))):
        task.if_it_succeeds(lambda _: cpu_time.add(task, arguments[1], offset_ns))
    elif tree.restored and name.startswith("exit"):
        robust_mutexes.before_end([task] if name == "exit" else tree.threads(task.pid))
    elif name == "futex" and arguments[1] & _FUTEX_COMMAND in _FUTEX_INHERITING:
        if tree.restored:
            raise CannotGoOn(_MOVED_WITH_A_MUTEX)
        tree.refusal = "", Refusal.PLAIN_MUTEX
    elif deadline := _deadline(task, name, arguments):
        index, clock = deadline
        seconds, nanoseconds = task.read_words(arguments[index] + 16 * name.startswith("timer"), 2)
        if tree.offsets.of(clock) and (seconds or nanoseconds) and 0 <= seconds < 1 << 40 and 0 <= nanoseconds < 10**9:
            interval = task.read(arguments[index], 16) if name.startswith("timer") else b""
            shifted = clocks.timespec(max(1, seconds * 10**9 + nanoseconds - tree.offsets.of(clock)))
            tree.replace_arguments(task, registers, {index: interval + shifted})


def before_exec(task: Task, given: str, rewritten: bytes) -> bytes:
    """The path to execute. The kernel passes it to the program, so it must leave room to put the given one back."""
    rewritten = rewritten.rjust(len(os.fsencode(given)), b"/")
    task.script_names = rewritten, os.fsencode(given)
    return rewritten


def on_exec(tree: Tree, task: Task) -> None:
    """A new program needs room for rewritten arguments, and the rank's clocks. The task has returned from `exec`."""
    with task.borrowed():
        stub.plant(task)
    if task.script_names:
        (rewritten, given), task.script_names = task.script_names, None
        count, _, *later = task.read_words(task.registers().sp, 4)
        vector = dict(struct.iter_unpack("2Q", procfs.read_bytes(f"/proc/{task.tid}/auxv")))
        # A script's name also follows its interpreter, and perhaps one option.
        for address in [vector[_AT_EXECFN], *later[: count - 1]] if given else ():
            if os.fsencode(task.read_string(address)) == rewritten:
                task.write(address, given.ljust(len(rewritten), b"\0"))
    if tree.translates_ids:
        cpu_time.write_table(tree, task)
        vdso.divert_clocks(task)


def _translate_paths(tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath]) -> None:
    view, arguments, first = tree.view, registers.arguments, paths[0]
    if name.startswith("readlink") and first.host.startswith("/proc/") and os.path.islink(first.host):
        own = str(tree.inner_id(task.pid))
        names = {"/proc/self": own, "/proc/thread-self": f"{own}/task/{task.id}"}
        target = os.fsencode(names.get(first.host) or view.read_proc_link(first.host))
        _answer(task, arguments[first.argument + 1], target[: as_int(arguments[first.argument + 2])])
    on_host = {path.argument: path.host for path in paths if path.needs_namespaces}
    if open_flags(name, arguments) is not None:
        differs = proc_copies.shows_host_paths(tree, first.host) or (
            tree.restored and (proc_counters.must_be_corrected(tree, first.host) or plain_ids.shows_ids(first.host))
        )
        if differs and (copy := proc_copies.to_open(tree, task, first.host)):
            on_host[first.argument] = copy
    if name != "execve" or not start_interpreter(tree, task, registers, first):
        rewrite_paths(tree, task, name, registers, paths, on_host)


def start_interpreter(tree: Tree, task: Task, registers: Registers, script: NamedPath) -> bool:
    """Does the kernel's work for a script whose interpreter the kernel would not find. False for any other program."""
    program, words, is_out_of_reach = interpreter_of(tree, task, script.host, script.text)
    if not is_out_of_reach:
        return False
    given, argv = list[int](), registers.arguments[1]
    while argv and (pointer := task.read_words(argv + 8 * len(given), 1)[0]):
        given.append(pointer)
    texts, count = b"\0".join([*words, b""]), len(words) + len(given[1:]) + 1
    at = registers.below_stack(8 * count + len(texts)) & -8
    added = itertools.accumulate((len(word) + 1 for word in words[:-1]), initial=at + 8 * count)
    task.write_anywhere(at, struct.pack(f"{count}q", *added, *given[1:], 0) + texts)
    task.change_arguments(registers, {1: at})
    path = before_exec(task, script.text, os.fsencode(program if tree.plain else tree.view.inside(program)))
    tree.replace_arguments(task, registers, {0: path + b"\0"})
    return True


def interpreter_of(tree: Tree, task: Task, program: str, name: str) -> tuple[str, list[bytes], bool]:
    """Follows scripts' first lines. Returns the host's path of what runs in the end, the words that replace the
    program's `name`, and whether the kernel would go astray.
    """
    words, is_out_of_reach = [os.fsencode(name)], False
    for _ in range(_MOST_INTERPRETERS):
        if not (line := _INTERPRETER.match(_first_bytes(program))):
            break
        words[:0] = filter(None, [line[1], line[2].rstrip(b" \t")])
        program, differs, is_redirected = tree.view.resolve(task, AT_CWD, os.fsdecode(line[1]), True)
        is_out_of_reach |= is_redirected or (differs and tree.plain)
    return program, words, is_out_of_reach


def _first_bytes(program: str) -> bytes:
    if os.path.isfile(program) and os.access(program, os.X_OK):
        with suppress(PermissionError), open(program, "rb", buffering=0) as file:
            return file.read(_SCRIPT_LINE_BYTES)
    return b""


def _translate_receiver(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    arguments = registers.arguments
    address, size = arguments[4:] if name == "sendto" else task.read_words(arguments[1], 2)
    receivers = named_paths(tree.view, task, "connect", (0, address, size)) if address else []
    for path in (each.host for each in receivers if each.needs_namespaces):
        on_host = UNIX_FAMILY + socket_address(tree, path)
        tree.replace_arguments(task, registers, {4: on_host})
        if name == "sendto":
            task.change_arguments(registers, {5: len(on_host)})
        else:
            message = struct.pack("2q", task.scratch, len(on_host)) + task.read(arguments[1] + 16, 40)
            tree.replace_arguments(task, registers, {4: on_host, 1: message})


def _answer_getcwd(task: Task, cwd: str, address: int, room: int) -> None:
    """The kernel judges the room by this host's path."""

    def replace(after: Registers) -> None:
        if after.result > 0 or after.result == -errno.ERANGE:
            text, kernels_size, after.result = os.fsencode(cwd) + b"\0", after.result, -errno.ERANGE
            if len(text) <= room % (1 << 64):
                task.write(address, text.ljust(kernels_size, b"\0"))
                after.result = len(text)

    task.at_return.append(replace)


def rewrite_paths(
    tree: Tree, task: Task, name: str, registers: Registers, paths: list[NamedPath], names: dict[int, str]
) -> None:
    """Makes the call use other names, which are given by argument."""
    first, changes = paths[0], {}
    for path in paths:
        if path.argument in names:
            changes[path.argument] = os.fsencode(names[path.argument] + _ending(name, path.text))[:PAGE_BYTES] + b"\0"
    if not changes:
        return
    if name in ("bind", "connect"):
        if not first.text.endswith(("/", "/.")):
            changes[1] = socket_address(tree, first.host) + b"\0"
        changes[1] = UNIX_FAMILY + changes[1]
        task.change_arguments(registers, {2: len(changes[1])})
    if name.startswith("execve"):
        changes[first.argument] = before_exec(task, first.text, changes[first.argument][:-1]) + b"\0"
    tree.replace_arguments(task, registers, changes)


def _ending(name: str, text: str) -> str:
    """What a rewritten path keeps of the given one's end. A slash asks for a folder, and a dot cannot be removed."""
    last = text.rstrip("/").rpartition("/")[2]
    if last == "." or (last == ".." and name.startswith("rename")):
        return "/."
    return "/" if text.endswith("/") else ""


def _deadline(task: Task, name: str, arguments: tuple[int, ...]) -> tuple[int, int] | None:
    """Which argument points to an absolute time, and on which clock."""
    first = as_int(arguments[0])
    match name:
        case "futex":
            return 3, clocks.MONOTONIC
        case "futex_waitv" if arguments[3]:
            return 3, as_int(arguments[4])
        case "clock_nanosleep" if arguments[1] & _ABSOLUTE:
            return 2, first
        case "timerfd_settime":
            return 2, int(procfs.fields(f"/proc/{task.tid}/fdinfo/{first}").get("clockid", 0))
        case "timer_settime" if arguments[1] & _ABSOLUTE:
            return 2, next((timer.clock for timer in procfs.timers(task.pid) if timer.id == first), 0)
    return None


def _answer(task: Task, address: int, text: bytes) -> None:
    """Replaces the text that a call gives, if it succeeds."""

    def replace(after: Registers) -> None:
        if after.result > 0:
            task.write(address, text.ljust(after.result, b"\0"))
            after.result = len(text)

    task.at_return.append(replace)
