"""Saves and restores POSIX timers. The kernel tells the time left, but not what one was set for, or its overruns."""

import struct
import time
from contextlib import suppress

from ebbtide.snapshot import clocks, plain_ids, procfs, stub
from ebbtide.snapshot.errors import Unsavable
from ebbtide.snapshot.head import PosixTimer
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, When
from ebbtide.snapshot.table import Refusal
from ebbtide.snapshot.tree import Tree

ABSOLUTE = 1
STOPS: dict[str, When] = {"timer_settime": ALWAYS}
_SIGEV_NONE, _SI_TIMER = 1, -2
_PR_TIMER_CREATE_RESTORE_IDS, _IDS_AT_ONCE = 77, 2000
_CREATE: stub.Call = "timer_create", clocks.MONOTONIC, 0, stub.ANSWER
_SIGNAL = struct.Struct("i4xi4xii")  # its number and code, the timer's id, and its overruns


def on_setting(task: Task, arguments: tuple[int, ...]) -> None:
    timers = task.process.absolute_timers
    task.if_it_succeeds(lambda _: (timers.add if arguments[1] & ABSOLUTE else timers.discard)(as_int(arguments[0])))


def save(tree: Tree, leader: Task, timer: procfs.Timer) -> PosixTimer:
    if timer.clock not in (time.CLOCK_REALTIME, clocks.MONOTONIC, clocks.BOOT):
        raise Unsavable(f"it is on clock {timer.clock}", Refusal.TIMER)
    if timer.thread and timer.thread not in tree.tasks:
        raise Unsavable("its thread has ended", Refusal.TIMER)
    how = plain_ids.SIGEV_THREAD_ID if timer.thread else _SIGEV_NONE if timer.how == "none" else 0
    receiver = tree.tasks.get(timer.thread, leader)
    event = plain_ids.SIGNAL_EVENT.pack(timer.value, timer.signal, how, timer.thread and receiver.id)

    def read() -> bytes:
        return stub.ask(leader, 32, "timer_gettime", timer.id, stub.DATA_AT)

    interval_ns = clocks.nanoseconds((left := read())[:16])
    if ticks := interval_ns and _take_ticks(receiver, timer):
        left = read()
    due_ns = tree.offsets.now_ns(timer.clock) + clocks.nanoseconds(left[16:]) - ticks * interval_ns
    is_for_a_time_of_day = timer.clock == time.CLOCK_REALTIME and timer.id in leader.process.absolute_timers
    saved = PosixTimer(
        timer.clock, event, left, due_ns if ticks or (is_for_a_time_of_day and any(left[16:])) else None, bool(ticks)
    )
    if ticks:
        arm(tree, leader, timer.id, saved)
    return saved


def restore(tree: Tree, leader: Task, timers: dict[int, PosixTimer]) -> None:
    """Before Linux 6.15 a timer cannot choose its id. The kernel counts them upwards, so those between are used up."""
    unused, may_choose = 0, False
    with suppress(OSError):
        may_choose = bool(timers) and not leader.call("prctl", _PR_TIMER_CREATE_RESTORE_IDS, 1)
    for number, timer in sorted(timers.items()):
        for first in range(number if may_choose else unused, number, _IDS_AT_ONCE):
            ids = range(first, min(first + _IDS_AT_ONCE, number))
            stub.ask_all(leader, [call for each in ids for call in (_CREATE, ("timer_delete", each))])
        event = plain_ids.translate_event(tree, timer.event) if tree.plain else timer.event
        stub.call(leader, "timer_create", timer.clock, event, struct.pack("i", number))
        arm(tree, leader, number, timer)
        unused = number + 1
    if may_choose:
        leader.call("prctl", _PR_TIMER_CREATE_RESTORE_IDS, 0)


def arm(tree: Tree, leader: Task, number: int, timer: PosixTimer) -> None:
    """One that was due in the past sends its signal at once, and counts the periods since then as overruns."""
    if timer.due_ns is None:
        stub.call(leader, "timer_settime", number, 0, timer.left, 0)
    else:
        due = clocks.timespec(max(1, timer.due_ns - tree.offsets.of(timer.clock) * tree.plain))
        stub.call(leader, "timer_settime", number, ABSOLUTE, timer.left[:16] + due, 0)
        leader.process.absolute_timers.add(number)


def is_sent_again(info: bytes, timers: dict[int, PosixTimer]) -> bool:
    """Whether `arm` brings this waiting signal back."""
    _, code, number, _ = _SIGNAL.unpack_from(info)
    return code == _SI_TIMER and number in timers and timers[number].has_run_out


def _take_ticks(receiver: Task, timer: procfs.Timer) -> int:
    """Takes the timer's signal if it is the next of its number, since only then does the kernel count its overruns."""
    waiting = (_SIGNAL.unpack_from(info) for shared in (False, True) for info in receiver.pending_signals(shared))
    if next((each[1:3] for each in waiting if each[0] == timer.signal), None) != (_SI_TIMER, timer.id):
        return 0
    try:
        wanted = struct.pack("Q", 1 << timer.signal - 1)
        return 1 + int(
            _SIGNAL.unpack(stub.ask(receiver, _SIGNAL.size, "rt_sigtimedwait", wanted, stub.DATA_AT, bytes(16), 8))[3]
        )
    except BlockingIOError:  # the timer has been set again since, so the kernel drops the signal
        return 0
