"""A restored process's counters in /proc go on from where they were, though the kernel has started them at zero.

It also keeps its start time, by which psutil tells it from a later namesake. The files of counters that are not
corrected stop the rank by name.
"""

import re
from collections import Counter
from contextlib import suppress

from ebbtide.snapshot import procfs
from ebbtide.snapshot.clocks import TICK_NS
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.head import Counts
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.tree import Tree

_COUNTERS = re.compile(r"/proc/(\d+)(?:/task/(\d+))?/(stat|status|io|sched|schedstat)")
_LINE = re.compile(r"^(\w+):(\s+)(\d+)", re.M)
_START_FIELD = 22  # of `stat`, as proc(5) numbers them
_MINOR_FAULTS, _MAJOR_FAULTS, _WAITS, _PREEMPTIONS = 4, 5, 12, 13  # in `Counts.words`


def start_ticks(tree: Tree, pid: int, kernels: str = "") -> int:
    """On the rank's boot clock."""
    earlier = pid in tree.tasks and tree.tasks[pid].process.start_ticks
    return earlier or int(kernels or procfs.stat(pid)[_START_FIELD]) + tree.offsets.boot_ns // TICK_NS


def peaks(leader: Task, status: dict[str, str]) -> dict[str, int]:
    """In KiB, for an image."""
    earlier = leader.process.earlier_peaks
    return {name: max(procfs.size(status[name]) >> 10, earlier.get(name, 0)) for name in ("VmPeak", "VmHWM")}


def io(leader: Task) -> dict[str, int]:
    """For an image."""
    counted = Counter(leader.process.earlier_io)
    with suppress(FileNotFoundError, PermissionError):  # the kernel does not count them, or hides them
        counted.update({name: int(count) for name, count in procfs.fields(f"/proc/{leader.pid}/io").items()})
    return dict(counted)


def must_be_corrected(tree: Tree, host: str) -> bool:
    """For a path of the host's that the rank is about to open. Raises `CannotGoOn` if it must be, and cannot."""
    found = _COUNTERS.fullmatch(host)
    if not (found and (task := tree.tasks.get(int(found[1]))) and task.process.start_ticks):
        return False
    if found[3].startswith("sched") or (found[3] == "io" and found[2]):
        name = f"/proc/PID{'/task/TID' * bool(found[2])}/{found[3]}"
        raise CannotGoOn(f"the rank has been moved, and now opens {name}, whose counters have started again at zero")
    return True


def corrected(tree: Tree, host: str, text: str) -> str:
    if not (found := _COUNTERS.fullmatch(host)):
        return text
    task = tree.tasks.get(int(found[2] or found[1]))
    if found[3] == "stat":
        return _in_stat(tree, task.pid if task else int(found[1]), task, bool(found[2]), text)
    return _in_lines(task, text) if task else text


def _in_stat(tree: Tree, pid: int, task: Task | None, is_a_threads: bool, text: str) -> str:
    start, _, rest = text.rpartition(")")
    fields = dict(enumerate(rest.split(" "), 2))
    fields[_START_FIELD] = str(start_ticks(tree, pid, fields[_START_FIELD]))
    if task:
        own, notes = task if is_a_threads else task.process, task.process
        earlier = _as_fields(own.earlier_cpu_ns, own.earlier_counts, (14, 10, 12))
        earlier |= _as_fields(notes.earlier_children_cpu_ns, notes.earlier_children_counts, (16, 11, 13))
        fields |= {field: str(int(fields[field]) + count) for field, count in earlier.items()}
    return f"{start}){' '.join(fields.values())}"


def _as_fields(cpu_ns: int, counts: Counts, fields: tuple[int, int, int]) -> dict[int, int]:
    return dict(zip(fields, (cpu_ns // TICK_NS, counts.words[_MINOR_FAULTS], counts.words[_MAJOR_FAULTS]), strict=True))


def _in_lines(task: Task, text: str) -> str:
    """Of `status` or `io`. Even a process's `status` counts the switches of only one thread."""
    words, notes = task.earlier_counts.words, task.process
    added = {"voluntary_ctxt_switches": words[_WAITS], "nonvoluntary_ctxt_switches": words[_PREEMPTIONS]}
    added |= notes.earlier_io

    def correct(line: re.Match[str]) -> str:
        name, space, count = line.groups()
        if name in notes.earlier_peaks:
            return f"{name}:\t{max(int(count), notes.earlier_peaks[name]):8}"
        return f"{name}:{space}{int(count) + added[name]}" if name in added else line[0]

    return _LINE.sub(correct, text)
