"""Finishes the system calls that a stop cuts short, so that the program cannot tell.

A freeze interrupts a call as a signal does, and under ptrace so does a signal that is ignored. The kernel restarts most
calls. But some waits fail with EINTR, a long transfer returns short, and the time left of a sleep is lost at a restore.

Such a call is noted as `Task.unfinished`, and given a result on which the kernel makes it again. The tracer then stops
at its entry, and changes the arguments so that only the rest is done. Where a handler runs, nothing is hidden.

The kernel does not say when a call began, so the filter stops long waits at their start. A socket's timeout is no
argument, and begins again with the call. The tracer therefore interrupts such a call itself once its time is up.
"""

import errno
import socket
import struct
import termios
import time
from contextlib import suppress

from ebbtide.snapshot import clocks, seccomp, transfers
from ebbtide.snapshot.head import Unfinished
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import Test, When, has_any
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import CALL_NAMES, CALL_NUMBERS, STUB_MARK, SYSCALL, Registers, call_code

# Results that only a tracer sees. The kernel makes the call again, or fails it with EINTR if a handler runs.
_AGAIN_IF_ASKED, _AGAIN, _AGAIN_FOR_THE_REST = -512, -514, -516
_INTERRUPTED = -errno.EINTR, _AGAIN_IF_ASKED, _AGAIN, _AGAIN_FOR_THE_REST
_RESTART = CALL_NUMBERS["restart_syscall"]
_WALL_CLOCKS = time.CLOCK_REALTIME, clocks.MONOTONIC, clocks.BOOT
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
# In these the kernel writes back what is left, though that does not count a stop. Each has its unit in nanoseconds.
_COUNTED_DOWN = {"select": (4, 1000), "pselect6": (4, 1), "ppoll": (2, 1)}
# The calls that heed each timeout of the socket that is their first argument.
_TIMED_BY = {
    socket.SO_RCVTIMEO: (*transfers.READS, "recvmmsg", "accept", "accept4", "splice"),
    socket.SO_SNDTIMEO: (*transfers.WRITES, "sendmmsg", "connect", "sendfile"),
}
_SECOND_SOCKET = {"splice": (2, socket.SO_SNDTIMEO), "sendfile": (1, socket.SO_RCVTIMEO)}
_FINISHED_HERE = {*_TIMESPECS, *_MILLISECONDS, *_COUNTED_DOWN, *transfers.CALLS}
_FINISHED_HERE |= {"accept", "accept4", "connect", "semop", "fallocate"}
# These relative sleeps leave no note of what is left. The message library marks its naps.
_UNCOUNTED: dict[str, When] = {
    "nanosleep": [[Test(1, [0])]],
    "clock_nanosleep": [[Test(0, _WALL_CLOCKS), Test(1, [0]), Test(3, [0])]],
    "futex": [[Test(1, [0], 0x7F), has_any(3, 0xFFFFFFFF), Test(5, [STUB_MARK], negated=True)]],
}
_SIGN = 1 << 31
_SETS_A_TIMEOUT: dict[str, When] = {
    "setsockopt": [[Test(1, [socket.SOL_SOCKET]), Test(2, list(_TIMED_BY))]],
    "ioctl": [[Test(1, [termios.TCSETS, termios.TCSETSW, termios.TCSETSF, *range(0x402C542B, 0x402C542E)])]],  # TCSETS2
}
_VTIME_AT = 17 + termios.VTIME  # in the kernel's `termios`
# Any descriptor of any process may lead to the socket or terminal that has a timeout.
_MAY_TIME_OUT: dict[str, When] = {
    name: [[Test(transfers.FLAGS[name], [0], socket.MSG_DONTWAIT)]] if name in transfers.FLAGS else seccomp.ALWAYS
    for names in _TIMED_BY.values()
    for name in names
}


def stops(tree: Tree) -> list[dict[str, When]]:
    waits: dict[str, When] = {
        name: [[has_any(at, _SIGN - 1), Test(at, [0], _SIGN)]] for name, at in _MILLISECONDS.items()
    }
    for name in "rt_sigtimedwait", "epoll_pwait2":
        waits[name] = [[has_any(_TIMESPECS[name], 0xFFFFFFFF)]]
    return [
        waits,
        _SETS_A_TIMEOUT,
        _UNCOUNTED if tree.marks_its_readings else {},
        _MAY_TIME_OUT if tree.has_timeouts else {},
    ]


def on_call(tree: Tree, task: Task, registers: Registers) -> bool:
    """At every call that the filter stops. Returns whether the tracer is done with it."""

    def note_timeout(_: int) -> None:
        if any(task.read(arguments[2] + _VTIME_AT, 1) if name == "ioctl" else task.read(arguments[3], 16)):
            tree.has_timeouts = True
            interrupt_overdue(tree)

    task.entered = (registers.number, *(arguments := registers.arguments)), tree.offsets.now_ns()
    if sets_one := seccomp.holds(_SETS_A_TIMEOUT.get(name := CALL_NAMES[registers.number], ()), arguments):
        task.if_it_succeeds(note_timeout)
    return sets_one or seccomp.holds(_UNCOUNTED.get(name, ()), arguments)


def is_overdue(tree: Tree, task: Task) -> bool:
    """Whether the tracer must interrupt it: its timeout has passed, or it has yet to `heed_timeouts`."""
    return task.is_overdue or _is_heedless(tree, task)


def _is_heedless(tree: Tree, task: Task) -> bool:
    return tree.has_timeouts and not (task.process.heeds_timeouts or task.vforked or task.suspended or task.held)


def heed_timeouts(tree: Tree, task: Task) -> None:
    """At a stop outside any call. Once the rank has set a timeout, the calls that it may end stop at their start."""
    if _is_heedless(tree, task):
        task.process.heeds_timeouts = True
        task.abort_sequence()
        with suppress(OSError):  # it has a filter of its own, or no room for the stub, and so cannot be saved
            seccomp.stop_once_thawed(task, _MAY_TIME_OUT)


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


def interrupt_overdue(tree: Tree) -> None:
    for task in tree.tasks.values():
        if is_overdue(tree, task):
            with suppress(ProcessLookupError):
                task.interrupt()


def on_entry(tree: Tree, task: Task) -> None:
    """At the entry of the first call after an interruption."""
    registers, note, task.unfinished = task.registers(), task.unfinished, None
    if not note or note.settled or (registers.ip, registers.sp) != (note.ip, note.sp):
        return
    name, arguments, offsets = CALL_NAMES[note.number], registers.arguments, tree.offsets
    for descriptor, option in _options_heeded(task, name, arguments, note.done):
        if option not in note.socket_options:
            return _ask_option(task, registers, note, descriptor, option)
    is_last_try, enough = _set_alarm(tree, task, note), note.socket_options.get(socket.SO_RCVLOWAT)

    def go_on_or_settle(after: Registers) -> None:
        task.clear_alarm()
        if note.done and after.result > 0:
            note.done += gain(after.result)
            if name not in transfers.READS:  # their timeouts begin again with each part
                note.began_ns = offsets.now_ns()
            goes_on = note.done != enough and transfers.may_be_cut_short(task, name, arguments, note.done)
        elif note.done or after.result in _INTERRUPTED:
            goes_on = after.result in _INTERRUPTED and not is_last_try
        else:
            return
        if note.done:
            after.number, after.result = note.number, _AGAIN if goes_on else note.done
        elif not goes_on:
            after.result = _result_of_a_timeout(task, name, arguments)
        note.settled, task.unfinished = not goes_on, note
        if goes_on:
            task.interrupt()

    task.at_return.append(go_on_or_settle)
    if note.done:
        gain = transfers.aim_at_the_rest(task, name, registers, note.done, enough)
    if note.deadline_ns is not None and registers.number != _RESTART:
        left_ns = max(0, note.deadline_ns - offsets.now_ns())
        if name in _MILLISECONDS:
            task.change_arguments(registers, {_MILLISECONDS[name]: -(-left_ns // 10**6)})
        elif name in _COUNTED_DOWN:
            index, unit_ns = _COUNTED_DOWN[name]
            task.write(arguments[index], struct.pack("2q", *divmod(-(-left_ns // unit_ns), 10**9 // unit_ns)))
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
    call, entered_ns = task.entered
    began_ns = entered_ns if call == (CALL_NUMBERS[name], *registers.arguments) else offsets.now_ns()
    note = Unfinished(CALL_NUMBERS[name], registers.ip, registers.sp, began_ns=began_ns)
    if name in _COUNTED_DOWN and result == _AGAIN and (address := registers.arguments[_COUNTED_DOWN[name][0]]):
        seconds, part = task.read_words(address, 2)
        note.deadline_ns = min(offsets.now_ns() + seconds * 10**9 + part * _COUNTED_DOWN[name][1], 1 << 62)
        return note if seconds or part else None
    note.socket_options = waits = transfers.terminal_waits(task, name, registers.arguments)
    if waits and not 0 < result < waits[socket.SO_RCVLOWAT]:  # with a VMIN, the time counts only from the first byte
        return note if result == _AGAIN_IF_ASKED and not waits[socket.SO_RCVLOWAT] else None
    if result in (-errno.EINTR, _AGAIN_FOR_THE_REST):
        if (timeout_ns := _timeout_ns(task, name, registers)) is not None:
            is_the_rest = name.endswith("nanosleep") and registers.arguments[_TIMESPECS[name] + 1]
            note.deadline_ns = min((offsets.now_ns() if is_the_rest else began_ns) + timeout_ns, 1 << 62)
        return note
    # Once the kernel has wound a call back to make it again, the result's register holds its number.
    has_moved = (
        name in transfers.CALLS and result > 0 and task.read(registers.ip - len(SYSCALL), len(SYSCALL)) == SYSCALL
    )
    if has_moved and transfers.may_be_cut_short(task, name, registers.arguments, result):
        note.done, note.began_ns = result, began_ns if name in transfers.READS else offsets.now_ns()
        return note
    return None


def _result_of_a_timeout(task: Task, name: str, arguments: tuple[int, ...]) -> int:
    protocol = transfers.protocol(task, arguments[0])
    if name in transfers.READS and not protocol:  # a terminal's
        return 0
    return -(errno.EINPROGRESS if name == "connect" and not protocol.startswith(b"UNIX") else errno.EAGAIN)


def _options_heeded(task: Task, name: str, arguments: tuple[int, ...], done: int) -> list[tuple[int, int]]:
    """Each socket of the call, with an option of it that says how long the call waits."""
    places = [(0, option) for option, names in _TIMED_BY.items() if name in names]
    if name in _SECOND_SOCKET:
        places.append(_SECOND_SOCKET[name])
    if done and transfers.ends_at_low_water(task, name, arguments):
        places.insert(0, (0, socket.SO_RCVLOWAT))
    return [(arguments[index], option) for index, option in places if transfers.protocol(task, arguments[index])]


def _ask_option(task: Task, registers: Registers, note: Unfinished, descriptor: int, option: int) -> None:
    """Turns the call into a `getsockopt`, after which the task makes its own again."""
    at = registers.below_stack(24)

    def take_answer(after: Registers) -> None:
        whole, micro = task.read_words(at, 2)
        note.socket_options[option] = (
            whole if option == socket.SO_RCVLOWAT else min(whole * 10**9 + micro * 1000, 1 << 62)
        )
        note.settled = option == socket.SO_RCVLOWAT and note.done >= whole
        after.number, after.result, task.unfinished = note.number, note.done if note.settled else _AGAIN, note
        task.interrupt()

    task.write_anywhere(at, struct.pack("16xq", 16))
    task.at_return.append(take_answer)
    registers.number = CALL_NUMBERS["getsockopt"]
    task.change_arguments(registers, dict(enumerate([descriptor, socket.SOL_SOCKET, option, at, at + 16])))


def _set_alarm(tree: Tree, task: Task, note: Unfinished) -> bool:
    """Returns whether a socket's timeout has passed already. The call then does only what takes no waiting."""
    if not (timeout_ns := max(note.socket_options.get(option, 0) for option in _TIMED_BY)):
        return False
    note.began_ns = note.began_ns or tree.offsets.now_ns()
    left_ns = note.began_ns + timeout_ns - tree.offsets.now_ns()
    task.set_alarm(left_ns / 1e9, tree.wake)
    return left_ns <= 0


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
    if name == "clock_nanosleep" and (arguments[1] & 1 or as_int(arguments[0]) not in _WALL_CLOCKS):
        return None
    if name.endswith("nanosleep"):  # the kernel has written what is left, if the program asked
        address = arguments[_TIMESPECS[name] + 1] or address
    seconds, nanoseconds = task.read_words(address, 2)
    return seconds * 10**9 + nanoseconds
