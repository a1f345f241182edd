"""Finishes the system calls that a stop cuts short, so that the program cannot tell.

A freeze interrupts a call as a signal does, and under ptrace so does a signal that is ignored. The kernel restarts most
calls. But some waits fail with EINTR, a long transfer returns short, and the time left of a sleep is lost at a restore.

Such a call is noted as `Task.unfinished`, and given a result on which the kernel makes it again. The tracer then stops
at its entry, and changes the arguments so that only the rest is done. Where a handler runs, nothing is hidden.
"""

import errno
import os
import socket
import time
from contextlib import suppress

from ebbtide.snapshot import clocks, procfs
from ebbtide.snapshot.head import Unfinished
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.table import DEVICES
from ebbtide.snapshot.x86_64 import CALL_NAMES, CALL_NUMBERS, SYSCALL, Registers, call_code

# Results that only a tracer sees. The kernel makes the call again, or fails it with EINTR if a handler runs.
_AGAIN_IF_ASKED, _AGAIN, _AGAIN_FOR_THE_REST = -512, -514, -516
_INTERRUPTED = -errno.EINTR, _AGAIN_IF_ASKED, _AGAIN, _AGAIN_FOR_THE_REST
_RESTART = CALL_NUMBERS["restart_syscall"]
_FUTEX_WAITS = 0, 9  # FUTEX_WAIT and FUTEX_WAIT_BITSET

# Which argument has a wait's timeout.
_TIMESPECS = {
    "nanosleep": 0,
    "clock_nanosleep": 2,
    "rt_sigtimedwait": 2,
    "futex": 3,
    "epoll_pwait2": 3,
    "semtimedop": 3,
}
_MILLISECONDS = {"poll": 2, "epoll_wait": 3, "epoll_pwait": 3}
# Each transfer, and the call that moves one stretch of it.
_TRANSFERS = {
    "read": "read",
    "write": "write",
    "writev": "write",
    "sendto": "sendto",
    "sendmsg": "sendto",
    "recvfrom": "recvfrom",
    "recvmsg": "recvfrom",
    "getrandom": "getrandom",
}
_FLAGS = {"sendto": 3, "recvfrom": 3, "sendmsg": 2, "recvmsg": 2}
_FINISHED_HERE = {*_TIMESPECS, *_MILLISECONDS, *_TRANSFERS, "readv", "accept", "accept4", "semop"}


def on_stop(task: Task, offsets: clocks.Offsets, signal: int = 0) -> None:
    """At a stop where signals are delivered. `signal` is the one that is about to be, if any."""
    registers, note = task.registers(), task.unfinished
    if note and note.settled:
        return
    if note and (registers.ip + len(SYSCALL), registers.sp) == (note.ip, note.sp):  # it was about to be made again
        number = registers.result
        registers.ip, registers.number = note.ip, number
        registers.result = _AGAIN_FOR_THE_REST if number == _RESTART else _AGAIN
    elif not note and not (note := _interruption(task, registers, offsets)):
        return
    task.unfinished = note
    if signal and int(task.status()["SigCgt"], 16) >> signal - 1 & 1:
        note.settled, registers.result = True, note.done or registers.result
    elif registers.result != _AGAIN_FOR_THE_REST:
        registers.result = _AGAIN
    task.set_registers(registers)


def on_entry(task: Task, offsets: clocks.Offsets) -> None:
    """At the entry of the first call after an interruption."""
    registers, note, task.unfinished = task.registers(), task.unfinished, None
    if not note or note.settled or (registers.ip, registers.sp) != (note.ip, note.sp):
        return
    if note.done:
        return _transfer_the_rest(task, registers, note)

    def keep_if_interrupted(after: Registers) -> None:
        if after.result in _INTERRUPTED:
            task.unfinished = note
            task.interrupt()

    task.at_return.append(keep_if_interrupted)
    if note.deadline_ns is not None and registers.number != _RESTART:
        name, left_ns = CALL_NAMES[note.number], max(0, note.deadline_ns - offsets.now_ns())
        if name in _MILLISECONDS:
            task.change_arguments(registers, {_MILLISECONDS[name]: -(-left_ns // 10**6)})
        else:
            task.write_anywhere(registers.below_stack(16), clocks.timespec(left_ns))
            task.change_arguments(registers, {_TIMESPECS[name]: registers.below_stack(16)})


def for_image(task: Task, registers: Registers) -> Registers | None:
    """The registers for a new process, which lacks the kernel's note of a sleep. None if that sleep is unknown."""
    saved = Registers.from_buffer_copy(registers)
    if saved.number >= 0 and saved.result == _AGAIN_FOR_THE_REST:
        if not task.unfinished:
            return None
        saved.number, saved.result = task.unfinished.number, _AGAIN
    return saved


def _interruption(task: Task, registers: Registers, offsets: clocks.Offsets) -> Unfinished | None:
    name, result = CALL_NAMES.get(registers.number, ""), registers.result
    if (registers.number, result) == (_RESTART, _AGAIN_FOR_THE_REST):
        name = _restarted_call(task, registers)
    if name not in _FINISHED_HERE:
        return None
    note = Unfinished(CALL_NUMBERS[name], registers.ip, registers.sp)
    if result in (-errno.EINTR, _AGAIN_FOR_THE_REST):
        if (timeout_ns := _timeout_ns(task, name, registers)) is not None:
            note.deadline_ns = min(offsets.now_ns() + timeout_ns, 1 << 62)
        return note
    # Once the kernel has wound a call back to make it again, the result's register holds its number.
    if name in _TRANSFERS and result > 0 and task.read(registers.ip - len(SYSCALL), len(SYSCALL)) == SYSCALL:
        total = sum(size for _, size in _stretches(task, name, registers))
        if result < total and _waits_for_all(task, name, registers.arguments):
            note.done = result
            return note
    return None


def _restarted_call(task: Task, registers: Registers) -> str:
    """Which sleep the kernel has restarted unseen, after waking the thread for a signal that another thread took.

    Only four calls are restarted so, and they keep their arguments. Empty if those and the code leave a doubt.
    """

    def is_mapped(address: int) -> bool:
        with suppress(OSError):
            return address > 0 and bool(task.read(address, 1))
        return False

    first, second, third, fourth, *_ = registers.arguments
    is_possible = {
        "poll": not as_int(second) or (is_mapped(first) and is_mapped(first + 8 * as_int(second) - 1)),
        "nanosleep": is_mapped(first) and (not second or is_mapped(second)),
        "clock_nanosleep": as_int(first) <= time.CLOCK_TAI and is_mapped(third),
        "futex": is_mapped(first) and second & 0x7F in _FUTEX_WAITS and is_mapped(fourth),
    }
    names = [name for name in is_possible if is_possible[name]]
    if len(names) > 1:
        code = task.read(registers.ip - len(call_code("poll")), len(call_code("poll")))
        names = [name for name in names if code == call_code(name)]
    return names[0] if names else ""


def _timeout_ns(task: Task, name: str, registers: Registers) -> int | None:
    """The most that can be left of a relative wait. The kernel does not say when it began."""
    arguments = registers.arguments
    if name in _MILLISECONDS:
        milliseconds = as_int(arguments[_MILLISECONDS[name]])
        return milliseconds * 10**6 if milliseconds >= 0 else None
    if name not in _TIMESPECS or not (address := arguments[_TIMESPECS[name]]):
        return None
    if name == "futex" and arguments[1] & 0x7F:  # only FUTEX_WAIT is relative
        return None
    on_wall = as_int(arguments[0]) in (time.CLOCK_REALTIME, clocks.MONOTONIC, clocks.BOOT)
    if name == "clock_nanosleep" and (arguments[1] & 1 or not on_wall):
        return None
    if name.endswith("nanosleep"):  # the kernel has written what is left, if the program asked
        address = arguments[_TIMESPECS[name] + 1] or address
    seconds, nanoseconds = task.read_words(address, 2)
    return seconds * 10**9 + nanoseconds


def _stretches(task: Task, name: str, registers: Registers) -> list[tuple[int, int]]:
    first, second, third, *_ = registers.arguments
    if name == "writev":
        return task.read_spans(second, third)
    if name in ("sendmsg", "recvmsg"):
        return task.read_spans(*task.read_words(second + 16, 2))
    return [(first, second) if name == "getrandom" else (second, third)]


def _waits_for_all(task: Task, name: str, arguments: tuple[int, ...]) -> bool:
    """Whether the call, left alone, would have moved all its bytes or met an end."""
    if name == "getrandom":
        return True
    descriptor, flags = as_int(arguments[0]), arguments[_FLAGS[name]] if name in _FLAGS else 0
    try:
        link = os.readlink(f"/proc/{task.tid}/fd/{descriptor}")
        if name == "read":
            return link in DEVICES
        if flags & socket.MSG_DONTWAIT or procfs.position_and_flags(task.tid, descriptor)[1] & os.O_NONBLOCK:
            return False
        if name.startswith("recv"):
            protocol = os.getxattr(f"/proc/{task.tid}/fd/{descriptor}", "system.sockprotoname")
            is_stream = protocol.startswith((b"TCP", b"UNIX-STREAM"))
            return is_stream and flags & (socket.MSG_WAITALL | socket.MSG_PEEK) == socket.MSG_WAITALL
    except FileNotFoundError:  # another thread has closed it
        return False
    return link.startswith(("pipe:", "socket:"))


def _transfer_the_rest(task: Task, registers: Registers, note: Unfinished) -> None:
    name, arguments = CALL_NAMES[note.number], registers.arguments
    stretches, skipped = _stretches(task, name, registers), note.done
    total = sum(size for _, size in stretches)
    while skipped >= stretches[0][1]:
        skipped -= stretches.pop(0)[1]
    address, size = stretches[0][0] + skipped, stretches[0][1] - skipped

    def add_up(after: Registers) -> None:
        goes_on = after.result > 0 or after.result in _INTERRUPTED
        note.done += max(after.result, 0)
        note.settled = note.done == total or not goes_on
        after.number, after.result, task.unfinished = note.number, note.done if note.settled else _AGAIN, note
        if not note.settled:
            task.interrupt()

    task.at_return.append(add_up)
    registers.number = CALL_NUMBERS[_TRANSFERS[name]]
    changes = {0: address, 1: size} if name == "getrandom" else {1: address, 2: size}
    if name in _FLAGS:
        changes |= {3: arguments[_FLAGS[name]], 4: 0, 5: 0}
    task.change_arguments(registers, changes)
