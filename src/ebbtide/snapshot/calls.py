"""What the tracer does when the filter stops a system call."""

import errno
import os
import resource
import struct
import time

from ebbtide.snapshot import file_calls, plain, printing, seccomp, table, x86_64
from ebbtide.snapshot.path_calls import PATH_CALLS, named_paths
from ebbtide.snapshot.ptrace import Task, as_int, failed
from ebbtide.snapshot.seccomp import ALWAYS, Test, When, has_any
from ebbtide.snapshot.table import Refusal, Treatment
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

_REPEATED_OPTIONS = {"membarrier": table.REPEATED_MEMBARRIER, "arch_prctl": x86_64.REPEATED_ARCH_PRCTL}
_HARMLESS_OPTIONS = {"prctl": set(map(int, table.Prctl)), "arch_prctl": x86_64.HARMLESS_ARCH_PRCTL}
# The first argument that asks for the process's time, and for the thread's.
_CPU_TIMES = {
    "clock_gettime": (time.CLOCK_PROCESS_CPUTIME_ID, time.CLOCK_THREAD_CPUTIME_ID),
    "getrusage": (resource.RUSAGE_SELF, resource.RUSAGE_THREAD),
}
_CPU_TIME_STOPS: dict[str, When] = {
    "clock_gettime": [
        [Test(0, [time.CLOCK_PROCESS_CPUTIME_ID]), Test(2, [x86_64.CPU_CLOCK_MARK], negated=True)],
        [Test(0, [time.CLOCK_THREAD_CPUTIME_ID])],
    ],
    "getrusage": [[Test(0, _CPU_TIMES["getrusage"])]],
}
_STATS = {"stat": 1, "lstat": 1, "fstat": 1, "newfstatat": 2, "statx": 4}  # where the result goes
_RARE_FLAGS: dict[str, When] = {
    "mmap": [[has_any(3, table.RARE_MMAP_FLAGS)]],
    "madvise": [[Test(2, table.RARE_ADVICE)]],
    **dict.fromkeys(table.RARE_FLAG_CALLS, ALWAYS),
}
_WRITE = x86_64.CALL_NUMBERS["write"]
_STATX_INODE_AT, _STATX_DEVICE_AT = 32, 136
# The tracer meets these over a bad descriptor, pointer or path, on which the call itself then fails.
_CALLERS_FAULT = errno.ENOENT, errno.EFAULT, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP


def filter_for(tree: Tree) -> bytes:
    stops: list[dict[str, When]] = [file_calls.CHANGES, _RARE_FLAGS, {"flock": ALWAYS}]
    if tree.prints_freely:
        stops.append(printing.STOPS)
    if tree.rewrites_paths:
        stops.append(dict.fromkeys(PATH_CALLS, ALWAYS))
    if tree.watches_reads:
        stops.append(file_calls.READS)
    if tree.restored:
        stops.append(_CPU_TIME_STOPS)
    if tree.setup.before_process_end:
        stops.append({"exit_group": ALWAYS})
    if tree.old_inodes:
        stops.append(dict.fromkeys(_STATS, ALWAYS))
    if tree.plain:
        stops += [plain.FROM_THE_START, plain.ONCE_RESTORED if tree.restored else {}]
    return seccomp.program(*stops)


def on_call(tree: Tree, task: Task) -> None:
    registers = task.registers()
    try:
        if registers.number == _WRITE and not os.readlink(
            f"/proc/{task.tid}/fd/{as_int(registers.arguments[0])}"
        ).startswith("/"):
            return  # to a pipe or socket, which is the commonest stop by far
        _serve(tree, task, x86_64.CALL_NAMES[registers.number], registers)
    except OSError as error:
        if error.errno not in _CALLERS_FAULT:
            raise


def _serve(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    arguments, treatment = registers.arguments, table.treatment(name)
    if treatment in (Treatment.REFUSED, Treatment.REFUSED_IN_PROCESS, Treatment.BY_OPTION):
        return _note_effect(tree, task, name, as_int(arguments[0]), as_int(arguments[1]))
    if name in printing.REDIRECTIONS and tree.prints_freely and task.pid not in tree.redirected:
        return printing.stop_all_writes(tree, task, registers)
    if name == "exit_group" and tree.setup.before_process_end:
        return tree.setup.before_process_end(task.pid)
    if name in _RARE_FLAGS and (name != "mmap" or arguments[3] & table.RARE_MMAP_FLAGS):
        tree.may_have_rare_flags = True
    tree.may_hold_flock |= name == "flock"
    paths = named_paths(tree.view, task, name, arguments)
    if len(paths) == 2 and not paths[0].host.startswith("/proc/"):
        first, second = (tree.view.mount_of(path.host) for path in paths)
        if first != second:  # the same on every host, whatever its mode and its file systems
            registers.number, registers.result = -1, -errno.EXDEV
            return task.set_registers(registers)
    for event in file_calls.events(tree, task, name, arguments, paths):
        tree.tell(event, task)
    if name in _STATS and tree.old_inodes:
        task.at_return.append(lambda after: _show_old_inode(tree, task, name, arguments[_STATS[name]], after.result))
    elif name in _CPU_TIMES and as_int(arguments[0]) in _CPU_TIMES[name]:
        task.at_return.append(lambda after: _add_earlier_cpu_time(tree, task, name, arguments, after.result))
    if tree.plain:
        plain.on_call(tree, task, name, registers, paths)
    elif redirected := {path.argument: tree.view.inside(path.host) for path in paths if path.is_redirected}:
        plain.rewrite_paths(tree, task, name, registers, paths, redirected)


def _note_effect(tree: Tree, task: Task, name: str, option: int, value: int) -> None:
    repeated, harmless = option in _REPEATED_OPTIONS.get(name, ()), option in _HARMLESS_OPTIONS.get(name, ())

    def note(after: Registers) -> None:
        if failed(after.result):
            return
        refusal = f"{name}({option:#x})" if name.endswith("prctl") else name, Refusal.CALL
        if repeated:
            tree.repeated_calls.add((name, option, value))
        elif table.treatment(name) is Treatment.REFUSED:
            tree.refusal = tree.refusal or refusal
        else:
            for thread in (other for other in tree.tasks.values() if other.pid == task.pid):
                thread.refusal = thread.refusal or refusal

    if repeated or not (harmless or name == "membarrier"):
        task.at_return.append(note)


def _show_old_inode(tree: Tree, task: Task, name: str, address: int, result: int) -> None:
    """A restored file has a new inode, and SQLite for one would refuse to write to it."""
    if result:
        return
    if name == "statx":
        device = os.makedev(*struct.unpack("2I", task.read(address + _STATX_DEVICE_AT, 8)))
        device, number = tree.old_inode((device, struct.unpack("Q", task.read(address + _STATX_INODE_AT, 8))[0]))
        task.write(address + _STATX_DEVICE_AT, struct.pack("2I", os.major(device), os.minor(device)))
        task.write(address + _STATX_INODE_AT, struct.pack("Q", number))
    else:
        device, number = struct.unpack("2Q", task.read(address, 16))
        task.write(address, struct.pack("2Q", *tree.old_inode((device, number))))


def _add_earlier_cpu_time(tree: Tree, task: Task, name: str, arguments: tuple[int, ...], result: int) -> None:
    if result:
        return
    of_thread = as_int(arguments[0]) == _CPU_TIMES[name][1]
    earlier_ns = task.earlier_cpu_ns if of_thread else tree.earlier_cpu_ns.get(task.pid, 0)
    tree.cpu_clock_stops[task.pid] += name == "clock_gettime" and not of_thread
    per_second = 10**9 if name == "clock_gettime" else 10**6
    seconds, part = task.read_words(arguments[1], 2)
    total = seconds * per_second + part + earlier_ns * per_second // 10**9
    task.write(arguments[1], struct.pack("2q", *divmod(total, per_second)))
