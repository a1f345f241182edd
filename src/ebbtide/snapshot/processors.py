"""Keeps a rank to its worker's cores, and follows a rank's limits on processor time."""

import os
import resource
import signal
import threading
import time
from contextlib import suppress
from functools import partial

from ebbtide.snapshot import cpu_time, limits
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

_LARGEST_SET_BYTES = 1024
_LOOK_EVERY_S = 0.2
LIMIT_STOPS: dict[str, When] = {
    "setrlimit": [[Test(0, [resource.RLIMIT_CPU])]],
    "prlimit64": [[Test(1, [resource.RLIMIT_CPU])]],
}
STOPS: dict[str, When] = {"sched_setaffinity": ALWAYS}


def on_binding(tree: Tree, task: Task, registers: Registers) -> None:
    """OpenMP binds each new thread to a core that it found at its start, and solvers go by their local rank."""
    size = min(max(as_int(registers.arguments[1]), 0), _LARGEST_SET_BYTES)
    wanted = int.from_bytes(task.read(registers.arguments[2], size), "little")
    allowed = sum(1 << core for core in os.sched_getaffinity(0))
    given = (wanted & allowed if tree.setup.may_divide_cores else 0) or allowed
    if wanted and wanted != given:
        at = registers.below_stack(size := (allowed.bit_length() + 63) // 64 * 8)
        task.write_anywhere(at, given.to_bytes(size, "little"))
        task.change_arguments(registers, {1: size, 2: at})


def on_new_limit(tree: Tree) -> None:
    tree.stops.before_reaping_killed = partial(_blame_the_limit, tree)
    enforce_limits(tree)


def _blame_the_limit(tree: Tree, pid: int) -> None:
    """Only the time that a process has used tells the kernel's SIGKILL at a hard limit from a stranger's."""
    with suppress(OSError):  # a thread has no such clock
        hard = limits.prlimit(pid, resource.RLIMIT_CPU)[1]
        if 0 <= hard <= time.clock_gettime(~pid << 3):  # user and system time, as the limit counts them
            tree.own_kills.expect(pid)


def enforce_limits(tree: Tree) -> None:
    """Does as the kernel would, which counts only the time since the restore. The tracer calls it when it is woken."""
    is_needed = False
    for pid in tree.pids() if tree.restored else ():
        with suppress(OSError):  # it has just ended
            soft, hard = limits.prlimit(pid, resource.RLIMIT_CPU)
            if hard >= 0:
                tree.stops.before_reaping_killed = partial(_blame_the_limit, tree)
            if soft < 0 or not (earlier_ns := tree.tasks[pid].process.earlier_cpu_ns):
                continue
            is_needed, used_s = True, 0 if tree.tasks[pid].held else (cpu_time.used_ns(pid) + earlier_ns) / 1e9
            if 0 <= hard < used_s:
                tree.own_kills.expect(pid)
                os.kill(pid, signal.SIGKILL)
            elif soft < used_s:
                limits.prlimit(pid, resource.RLIMIT_CPU, (soft + 1, hard))
                tree.own_kills.expect_from_worker(signal.SIGXCPU)
                os.kill(pid, signal.SIGXCPU)
    if tree.limit_watch:
        tree.limit_watch.cancel()
    if is_needed:
        tree.limit_watch = threading.Timer(_LOOK_EVERY_S, tree.wake)
        tree.limit_watch.daemon = True
        tree.limit_watch.start()
