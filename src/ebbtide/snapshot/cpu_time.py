"""A restored rank's CPU times go on from where they were, though the kernel starts a new process at zero.

The tracer adds the earlier time to each reading, which takes some 30 µs. A process that polls, as Fortran's `cpu_time`
does in an inner loop, is patched to call the stub instead, which adds the same from a table.
"""

import ctypes
import os
import resource
import struct
import time
from contextlib import suppress
from itertools import pairwise

from ebbtide.snapshot import clocks, procfs, stub, vdso, x86_64
from ebbtide.snapshot.head import Counts, Process
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.ptrace import Task, as_int, failed, syscall
from ebbtide.snapshot.seccomp import ALWAYS, Test, When, has_any
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

NOT_FROM_THE_STUB = Test(2, [x86_64.STUB_MARK], negated=True)
# Linux's other names for the caller's own clocks. In older images the message library reads the thread's and a Python
# job's hooks read the process's, with no mark, and need no correction.
_OWN_THREAD, _OWN_PROCESS = 0xFFFFFFFE, 0xFFFFFFFA
# The first argument that asks for the process's time, the one for the thread's, and the nanoseconds in a unit.
_READINGS = {
    "clock_gettime": (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID, 1),
    "getrusage": (resource.RUSAGE_SELF, resource.RUSAGE_THREAD, 1000),
}
STOPS: dict[str, When] = {
    "clock_gettime": [
        [Test(0, _READINGS["clock_gettime"][:2]), NOT_FROM_THE_STUB],
        [has_any(0, 1 << 31)],  # that of a given process or thread
    ],
    "getrusage": [[NOT_FROM_THE_STUB], [Test(0, [resource.RUSAGE_CHILDREN & 0xFFFFFFFF])]],
    "times": ALWAYS,
    "wait4": [[Test(3, [0], negated=True)]],
    "waitid": [[Test(4, [0], negated=True)]],
}
_COUNTS, _COUNTS_AT = struct.Struct("14q"), 32
_CHILD_AT = 16  # in a `siginfo`
_OF_A_THREAD = 4  # in the id of a CPU clock
# So many readings within this much CPU time count as polling. Their stops then take about 0.6% of the time.
_POLLS, _POLLS_WITHIN_NS = 100, 2 * 10**9
_STOP_WITHIN_S = 0.05


def stops(tree: Tree) -> dict[str, When]:
    spared = [] if tree.marks_its_readings else [Test(0, [_OWN_THREAD, _OWN_PROCESS], negated=True)]
    return STOPS | {"clock_gettime": [[*tests, *spared] for tests in STOPS["clock_gettime"]]}


def used_ns(pid: int) -> int:
    """By a process on this host."""
    syscall("clock_gettime", ~pid << 3 | 2, used := (ctypes.c_long * 2)())
    return int(used[0] * 10**9 + used[1])


def in_usage_ns(usage: bytes) -> int:
    """The user and system time in a `rusage`."""
    used = struct.unpack_from("4q", usage)
    return int(sum(used[::2]) * 10**9 + sum(used[1::2]) * 1000)


def ask_about_ended(tree: Tree, leader: Task, process: Process) -> None:
    """Notes in the image what each child that has not been waited for has used. The leader must be `borrowed`."""
    for child in process.ended_children:
        kernels_id, only_asks = tree.host_id(child.id) if tree.plain else child.id, os.WEXITED | os.WNOWAIT | os.WNOHANG
        usage = stub.ask(leader, _COUNTS_AT + _COUNTS.size, "waitid", os.P_PID, kernels_id, 0, only_asks, stub.DATA_AT)
        cpu_ns, counted = in_usage_ns(usage), Counts(_COUNTS.unpack_from(usage, _COUNTS_AT))
        earlier_ns, earlier = leader.process.earlier_of_ended.get(child.id, (0, Counts()))
        child.cpu_ns, child.counts = cpu_ns + earlier_ns, counted + earlier
        process.children_cpu_ns += cpu_ns
        process.children_counts += counted


def on_call(tree: Tree, task: Task, name: str, arguments: tuple[int, ...]) -> None:
    which = as_int(arguments[0])

    def add_to_times(after: Registers) -> None:
        if failed(after.result):
            return
        after.result += tree.tick_offset
        if arguments[0]:
            own, system, children = task.read_words(arguments[0], 3)
            own += task.process.earlier_cpu_ns // clocks.TICK_NS
            children += task.process.earlier_children_cpu_ns // clocks.TICK_NS
            task.write(arguments[0], struct.pack("3q", own, system, children))

    def add_to_reading(after: Registers) -> None:
        *own, unit_ns = _READINGS[name]
        if not after.result:
            add(task, arguments[1], _earlier_ns(tree, task, name, which), unit_ns)
            if name == "getrusage":
                total = counts(task, which, task.read(arguments[1], _COUNTS_AT + _COUNTS.size))
                task.write(arguments[1] + _COUNTS_AT, _COUNTS.pack(*total.words))
            if which in own and _is_polling(task, name):
                _patch(tree, task, name, after.ip)

    def add_to_childs(after: Registers) -> None:
        child, address, earlier_of = after.result, arguments[3], task.process.earlier_of_ended
        if name == "waitid" and not after.result and arguments[2]:
            child, address = struct.unpack("i", task.read(arguments[2] + _CHILD_AT, 4))[0], arguments[4]
        if earlier := earlier_of.get(child):
            add(task, address, earlier[0], unit_ns=1000)
            total = Counts(_COUNTS.unpack(task.read(address + _COUNTS_AT, _COUNTS.size))) + earlier[1]
            task.write(address + _COUNTS_AT, _COUNTS.pack(*total.words))

    task.at_return.append(add_to_times if name == "times" else add_to_reading if name in _READINGS else add_to_childs)


def add(task: Task, address: int, nanoseconds: int, unit_ns: int = 1) -> None:
    """To a `timespec` or a `timeval`."""
    (seconds, part), per_second = task.read_words(address, 2), 10**9 // unit_ns
    task.write(address, struct.pack("2q", *divmod(seconds * per_second + part + nanoseconds // unit_ns, per_second)))


def counts(task: Task, which: int, usage: bytes) -> Counts:
    """For the kernel's answer to `getrusage`."""
    notes = task.process
    earlier = {resource.RUSAGE_SELF: notes.earlier_counts, resource.RUSAGE_CHILDREN: notes.earlier_children_counts}
    return Counts(_COUNTS.unpack_from(usage, _COUNTS_AT)) + earlier.get(which, task.earlier_counts)


def write_table(tree: Tree, task: Task) -> None:
    """Tells the stub in the task's process what to add to each clock."""
    shifts = {(clock, 0): tree.offsets.of(clock) * tree.plain for clock in clocks.SHIFTED}
    words = {}
    for thread in tree.threads(task.pid):
        kernels_id = thread.tid if tree.plain else thread.id
        words[resource.RUSAGE_THREAD, kernels_id] = thread.earlier_counts.words
        if thread.tid == task.pid:
            words[resource.RUSAGE_SELF, kernels_id] = task.process.earlier_counts.words
        for of_process, of_thread, unit_ns in _READINGS.values():
            shifts[of_thread, kernels_id] = thread.earlier_cpu_ns // unit_ns
            if thread.tid == task.pid:
                shifts[of_process, kernels_id] = task.process.earlier_cpu_ns // unit_ns
    task.write(x86_64.SHIFTS_AT, x86_64.shift_table(shifts))
    task.write(x86_64.COUNTS_AT, x86_64.count_table(words))


def _earlier_ns(tree: Tree, task: Task, name: str, which: int) -> int:
    owner: Task | None = task
    of_thread = which == _READINGS[name][1]
    if which < 0 and name == "getrusage":
        return task.process.earlier_children_cpu_ns
    if which < 0:
        owner = tree.tasks.get(tree.host_id(~(which >> 3))) if ~(which >> 3) else task
        of_thread = bool(which & _OF_A_THREAD)
    return 0 if owner is None else owner.earlier_cpu_ns if of_thread else owner.process.earlier_cpu_ns


def _is_polling(task: Task, name: str) -> bool:
    readings = task.process.cpu_readings_ns.setdefault(name, [])
    readings.append(now_ns := used_ns(task.pid))
    return len(readings) == _POLLS and now_ns - task.process.cpu_readings_ns.pop(name)[0] < _POLLS_WITHIN_NS


def _patch(tree: Tree, task: Task, name: str, return_address: int) -> None:
    """If this cannot be done, the readings merely stay slow."""
    site = return_address - len(x86_64.GETRUSAGE_CALL)
    with suppress(FileExistsError, TimeoutError, PermissionError):
        if name == "getrusage" and not x86_64.begins_getrusage(site, task.read):
            return
        stop_threads([other for other in tree.threads(task.pid) if other is not task])
        with task.borrowed():
            stub.plant(task)
            write_table(tree, task)
            if name == "getrusage":
                _divert_getrusage(task, site)
            elif not any(vdso.is_entering_clock(thread) for thread in tree.threads(task.pid)):
                vdso.divert_clocks(task)


def stop_threads(threads: list[Task]) -> None:
    """No thread may run code while it changes. The tracer lets them go on when it comes to their stops."""
    deadline = time.monotonic() + _STOP_WITHIN_S
    for thread in threads:
        with suppress(ProcessLookupError):
            thread.interrupt()
    while not all(thread.is_stopped() for thread in threads):
        if time.monotonic() > deadline:
            raise TimeoutError
        time.sleep(1e-4)


def _divert_getrusage(task: Task, site: int) -> None:
    """Only one instruction is replaced, since a signal handler may yet return to the next. A jump of that size does
    not reach the stub, so it goes by a new page nearby. Both stay in the rank's later images.
    """
    gaps = (low.end for low, high in pairwise(procfs.areas(task.pid)) if low.end < high.start)
    page = min(gaps, key=lambda gap: abs(gap - site))
    if abs(page - site) < x86_64.NEAR_BYTES:
        task.call("mmap", page, PAGE_BYTES, stub.READ_EXECUTE, stub.NEW_MEMORY, -1, 0)
        task.write_anywhere(page, x86_64.getrusage_detour(page, site))
        task.write_anywhere(site, x86_64.near_jump(site, page))
