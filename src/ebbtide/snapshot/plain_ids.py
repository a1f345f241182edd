"""Without namespaces, the tracer keeps a restored rank's process ids.

From its first restore on, a rank knows its tasks only by ids of its own. Old tasks keep theirs, new ones get the next
of the rank's share, and other processes of the host seem not to exist. The lists here name each call that the table
lets pass, and that takes or gives an id.
"""

import os
import re
import signal
import socket
import struct
from collections.abc import Callable
from contextlib import suppress

from ebbtide.snapshot import plain_credentials, seccomp
from ebbtide.snapshot.cpu_time import NOT_FROM_THE_STUB
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.own_kills import READS
from ebbtide.snapshot.ptrace import SIGINFO_BYTES, Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When, has_any
from ebbtide.snapshot.table import Clone, DescriptorKind
from ebbtide.snapshot.tree import NO_ID, Tree
from ebbtide.snapshot.x86_64 import Registers

SIGNAL_EVENT = struct.Struct("Qiii44x")  # a value, a signal, how it is sent, and to which thread
SIGEV_THREAD_ID = 4

_FIRST_IS_AN_ID = """kill tkill rt_sigqueueinfo prlimit64 getpgid getsid pidfd_open get_robust_list sched_getaffinity
sched_setaffinity sched_getparam sched_setparam sched_getscheduler sched_setscheduler sched_getattr sched_setattr
sched_rr_get_interval process_vm_readv process_vm_writev move_pages migrate_pages wait4"""
_TAKES_IDS = {name: [0] for name in _FIRST_IS_AN_ID.split()}
_TAKES_IDS |= {"tgkill": [0, 1], "rt_tgsigqueueinfo": [0, 1], "setpgid": [0, 1]}
# The values of the first argument with which the second is the id of a process or a group.
_TAKES_ID_BY_KIND = {"getpriority": (0, 1), "setpriority": (0, 1), "ioprio_get": (1, 2), "ioprio_set": (1, 2)}
_TAKES_ID_BY_KIND["waitid"] = os.P_PID, os.P_PGID
_TAKES_CLOCK = "clock_getres", "clock_nanosleep", "timer_create"  # and `clock_gettime`, which stops for its CPU time
_GIVES_ID = "getpid", "gettid", "getppid", "getpgrp", "getpgid", "getsid", "setsid", "set_tid_address", "wait4"
_GIVES_SIGNAL = {"waitid": 2, "rt_sigtimedwait": 1}  # which argument points to the siginfo
_F_GETLK, _F_SETOWN, _F_SETOWN_EX, _F_GETOWN_EX, _F_OFD_GETLK = 5, 8, 15, 16, 36
_FCNTL_GIVES_ID_AT = {_F_GETLK: 24, _F_OFD_GETLK: 24, _F_GETOWN_EX: 4}
_SENDER_AT, _SIGNALFD_SENDER_AT = 16, 12
_SI_USER, _SI_TKILL, _CHILD_CODES = 0, -6, range(1, 7)
_ENTRY = struct.Struct("=16sHB")  # of a folder: its inode and offset, its size and its kind; the name follows
_SHOWS_IDS = re.compile(r"/proc/\d+(?:/task/\d+)?/(stat|status|children)")
_DESCRIBES_DESCRIPTOR = re.compile(r"/proc/\d+(?:/task/\d+)?/fdinfo/\d+")
_LISTS_IDS = re.compile(r"/proc(/\d+/task)?")
_STATUS_IDS = re.compile(r"^(Tgid|Pid|PPid|NStgid|NSpid|NSpgid|NSsid):.*", re.M)

STOPS: dict[str, When] = {
    **plain_credentials.STOPS,
    **dict.fromkeys([*_TAKES_IDS, *_TAKES_ID_BY_KIND, *_GIVES_ID, *_GIVES_SIGNAL], ALWAYS),
    **dict.fromkeys(_TAKES_CLOCK, ((has_any(0, 1 << 31),),)),
    **dict.fromkeys(["timer_create", "capget", "getdents64", "signalfd", "signalfd4"], ALWAYS),
    **dict.fromkeys(["getpid", "gettid"], ((NOT_FROM_THE_STUB,),)),
    "getsockopt": [[Test(1, [socket.SOL_SOCKET]), Test(2, [socket.SO_PEERCRED])]],
    "fcntl": [[Test(1, [*_FCNTL_GIVES_ID_AT, _F_SETOWN, _F_SETOWN_EX])]],
}


def on_call(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    arguments = registers.arguments
    _translate_arguments(tree, task, name, registers)
    if name in plain_credentials.STOPS or name in plain_credentials.RECEIVES:
        plain_credentials.on_call(tree, task, name, registers)
    elif name in _GIVES_ID:
        task.at_return.append(lambda after: _translate_result(tree, after))
    elif name in _GIVES_SIGNAL and (address := arguments[_GIVES_SIGNAL[name]]):
        task.if_it_succeeds(lambda _: _translate_signal(tree, task, address, _SENDER_AT))
    elif name == "fcntl" and (offset := _FCNTL_GIVES_ID_AT.get(as_int(arguments[1]))):
        task.if_it_succeeds(lambda _: _translate_in_memory(tree, task, arguments[2] + offset))
    elif name == "getsockopt" and struct.unpack("i", task.read(arguments[4], 4))[0] >= 4:
        task.if_it_succeeds(lambda _: _translate_in_memory(tree, task, arguments[3]))
    elif name.startswith("signalfd"):
        seccomp.stop_from_now_on(task, registers, READS)
    elif name in READS and task.descriptor_name(arguments[0]) == DescriptorKind.SIGNALFD.value:
        _translate_signalfd(tree, task, name, arguments[1])
    elif name == "getdents64" and _LISTS_IDS.fullmatch(task.descriptor_name(arguments[0])):
        _translate_listing(tree, task, registers)


def on_newborn(child: Task) -> None:
    """Before the child or its parent runs on. The kernel has written the host's id where the C library asked."""
    options = child.clone_options()
    if options.flags & Clone.CHILD_SETTID:
        child.write(options.id_in_child_at, struct.pack("i", child.id))
    if options.flags & Clone.PARENT_SETTID and options.flags & Clone.VM:
        child.write(options.id_in_parent_at, struct.pack("i", child.id))


def on_birth(tree: Tree, parent: Task) -> None:
    options = parent.clone_options()
    if options.flags & Clone.PARENT_SETTID and not options.flags & Clone.VM:
        _translate_in_memory(tree, parent, options.id_in_parent_at)
    parent.at_return.append(lambda after: _translate_result(tree, after))


def with_sender(info: bytes, translate: Callable[[int], int], sender_at: int = _SENDER_AT) -> bytes:
    """A signal's description with its sender's id translated, if it was the kernel that filled that in."""
    number, code, sender = struct.unpack_from(f"i4xi{sender_at - 12}xi", info)
    if not sender or not (code in (_SI_USER, _SI_TKILL) or (number == signal.SIGCHLD and code in _CHILD_CODES)):
        return info
    return info[:sender_at] + struct.pack("i", translate(sender)) + info[sender_at + 4 :]


def translate_event(tree: Tree, event: bytes) -> bytes:
    value, number, how, thread = SIGNAL_EVENT.unpack(event)
    return SIGNAL_EVENT.pack(value, number, how, tree.host_id(thread) if how == SIGEV_THREAD_ID else thread)


def shows_ids(path: str) -> bool:
    """For a path of the host's. Of all descriptors, only a pidfd has an id in its `fdinfo`."""
    if _DESCRIBES_DESCRIPTOR.fullmatch(path):
        with suppress(OSError):
            return os.readlink(path.replace("/fdinfo/", "/fd/")).startswith(("anon_inode:[pidfd]", "pidfd:"))
    return bool(_SHOWS_IDS.fullmatch(path))


def translated(tree: Tree, path: str, text: str) -> str:
    """The text of a file in /proc that `shows_ids`, as `ps` reads them."""

    def translate(text: str, count: int = 0) -> str:
        return re.sub(r"(?<![-\d])\d+", lambda number: str(tree.inner_id(int(number[0]))), text, count=count)

    if path.endswith("status") or _DESCRIBES_DESCRIPTOR.fullmatch(path):
        return _STATUS_IDS.sub(lambda line: translate(line[0]), text)
    if path.endswith("stat"):  # the id, the name in brackets, the state, the parent, the group and the session
        start, _, rest = text.rpartition(")")
        return f"{translate(start, 1)}){translate(rest, 3)}"
    return translate(text)


def _translate_arguments(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    def on_host(known: int) -> int:
        """0 and -1 stand for no single process, and a lower number for a group."""
        return known if known in (0, -1) else -tree.host_id(-known) if known < 0 else tree.host_id(known)

    addresses, arguments = registers.arguments, list(map(as_int, registers.arguments))
    changes = {index: on_host(arguments[index]) for index in _TAKES_IDS.get(name, ())}
    if arguments[0] in _TAKES_ID_BY_KIND.get(name, ()):
        changes[1] = on_host(arguments[1])
    elif name in (*_TAKES_CLOCK, "clock_gettime") and arguments[0] < 0:
        changes[0] = ~on_host(~(arguments[0] >> 3)) << 3 | arguments[0] & 7
    elif name == "fcntl" and arguments[1] == _F_SETOWN:
        changes[2] = on_host(arguments[2])
    elif name == "capget" or (name == "fcntl" and arguments[1] == _F_SETOWN_EX):
        index = 2 * (name == "fcntl")
        kind, known = struct.unpack("2i", task.read(addresses[index], 8))
        if known:
            tree.replace_arguments(task, registers, {index: struct.pack("2i", kind, on_host(known))})
    if name == "timer_create" and addresses[1]:
        event = translate_event(tree, task.read(addresses[1], SIGNAL_EVENT.size))
        tree.replace_arguments(task, registers, {1: event})
    if changes:
        task.change_arguments(registers, changes)


def _translate_result(tree: Tree, after: Registers) -> None:
    if after.result > 0:
        after.result = tree.inner_id(after.result)


def _translate_in_memory(tree: Tree, task: Task, address: int) -> None:
    if (on_host := struct.unpack("i", task.read(address, 4))[0]) > 0:
        task.write(address, struct.pack("i", tree.inner_id(on_host)))


def _translate_signal(tree: Tree, task: Task, address: int, sender_at: int) -> None:
    task.write(address, with_sender(task.read(address, sender_at + 4), tree.inner_id, sender_at))


def _translate_signalfd(tree: Tree, task: Task, name: str, address: int) -> None:
    def translate(size: int) -> None:
        for at in range(address, address + size, SIGINFO_BYTES):
            _translate_signal(tree, task, at, _SIGNALFD_SENDER_AT)

    if name != "read":
        raise CannotGoOn(f"the rank has been moved, and now uses {name} on a signalfd; this host allows no namespaces")
    task.if_it_succeeds(translate)


def _translate_listing(tree: Tree, task: Task, registers: Registers) -> None:
    """A process of another rank or user is listed under an id that nothing has, as if it had just ended."""
    _, address, room, *_ = registers.arguments

    def translate(after: Registers) -> None:
        entries, translated = task.read(address, after.result) if after.result > 0 else b"", b""
        while entries:
            place, size, kind = _ENTRY.unpack_from(entries)
            name, entries = entries[_ENTRY.size : size].partition(b"\0")[0], entries[size:]
            if name.isdigit():
                name = b"%d" % (tree.inner_id(int(name)) or NO_ID)
            size = _ENTRY.size + len(name) + 8 & ~7
            translated += (_ENTRY.pack(place, size, kind) + name).ljust(size, b"\0")
        if translated:
            task.write(address, translated)
            after.result = len(translated)

    task.change_arguments(registers, {2: as_int(room) * 3 // 4})  # an entry can grow from 24 bytes to 32
    task.at_return.append(translate)
