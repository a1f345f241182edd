"""Where a file in /proc would show a rank the host's paths, ids or counters, the rank opens a corrected copy.

As the kernel does with its own text, the tracer writes the copy anew whenever it is read from its start. The copy is
deleted at once, and its last name says which file it shows, in the rank's ids.
"""

import errno
import fcntl
import os
import re
import tempfile
from collections.abc import Collection
from contextlib import suppress
from functools import partial

from ebbtide.base.beneath import held
from ebbtide.snapshot import plain_ids, proc_counters, procfs, seccomp
from ebbtide.snapshot.head import Head, Nameless, RegularFile
from ebbtide.snapshot.path_calls import NamedPath
from ebbtide.snapshot.ptrace import Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.x86_64 import Registers

OPENS = "open", "openat"
_READS = "read", "readv", "pread64", "preadv", "preadv2"
USES: dict[str, When] = {
    **dict.fromkeys([*_READS, "dup", "dup2", "dup3"], ALWAYS),
    "fcntl": [[Test(1, [fcntl.F_DUPFD, fcntl.F_DUPFD_CLOEXEC])]],
}
_NAME = re.compile(r".*/(:proc:\d+(?::task:\d+)?:[\w:]+)\.\w+ \(deleted\)")
_ID = re.compile(r"(?<=/proc/)\d+|(?<=/task/)\d+")
_MAPS = re.compile(r"/proc/(\d+)(?:/task/\d+)?/(?:maps|smaps|numa_maps)")
_MAPPED_FILE = re.compile(r"^([0-9a-f]+-[0-9a-f]+(?: \S+){4} +)(/.*)", re.M)
_NUMA_FILE = re.compile(r"(?<= file=)/\S*")
# A filter stays for good. So a copy gets one of these descriptors, which the process's later files are unlikely to get.
_HIGH = range(768, 1024)
_MOST_DESCRIPTORS = 16  # that get a filter each, since the kernel limits the length of a process's filters


def on_open(tree: Tree, task: Task, registers: Registers, path: NamedPath) -> None:
    """With namespaces. Without them, `plain` rewrites the path."""
    if proc_counters.must_be_corrected(tree, path.host) and (copy := to_open(tree, task, path.host)):
        name = os.fsencode(tree.view.inside(copy)) + b"\0"
        task.write_anywhere(at := registers.below_stack(len(name)), name)
        task.change_arguments(registers, {path.argument: at})


def shows_host_paths(tree: Tree, host: str) -> bool:
    """Whether this path of the host's lists the mapped files of one of the rank's processes, by the host's names."""
    return bool(tree.plain and (found := _MAPS.fullmatch(host)) and int(found[1]) in tree.tasks)


def to_open(tree: Tree, task: Task, host: str) -> str | None:
    """The path of a copy that lasts until the task's present call returns. None if the process has ended."""

    def inner_id(number: re.Match[str]) -> str:
        return str(other.id if (other := tree.tasks.get(int(number[0]))) else tree.inner_id(int(number[0])))

    if (text := _text(tree, task, path := _ID.sub(inner_id, host))) is None:
        return None
    with tempfile.NamedTemporaryFile(prefix=path.replace("/", ":") + ".", dir=tree.view.home, delete=False) as copy:
        copy.write(text)
        tree.give(copy.fileno())
    task.at_return.append(partial(_renumber, task))
    task.at_return.append(lambda _: os.unlink(copy.name))
    return copy.name


def label(name: str) -> str:
    """What a descriptor's name must begin with to show the same file. Empty if this is not the name of a copy."""
    return f"{found[1]}." if (found := _NAME.fullmatch(name)) else ""


def on_use(tree: Tree, task: Task, name: str, registers: Registers) -> None:
    descriptor, _, _, offset, *_ = registers.arguments
    if not (path := label(task.descriptor_name(descriptor))[:-1].replace(":", "/")):
        return None
    if name not in _READS:
        return task.if_it_succeeds(partial(_stop_uses, task))
    if offset if name.startswith("p") and offset >= 0 else procfs.position_and_flags(task.tid, as_int(descriptor))[0]:
        return None
    if (text := _text(tree, task, path)) is None:
        registers.number, registers.result = -1, -errno.ESRCH
        return task.set_registers(registers)
    with held(f"/proc/{task.tid}/fd/{as_int(descriptor)}") as file:
        if label(os.readlink(file)):
            with open(file, "r+b") as copy:  # emptying it first would make ext4 flush it
                copy.truncate(copy.write(text))


def stops(descriptors: Collection[int]) -> dict[str, When]:
    tests = [
        [Test(0, [_HIGH.start], 2**32 - len(_HIGH))]
        if each in _HIGH
        else [Test(0, [each])] * (each < _MOST_DESCRIPTORS)
        for each in sorted({_HIGH.start if each in _HIGH else min(each, _MOST_DESCRIPTORS) for each in descriptors})
    ]
    return {name: [[*only, *others] for only in tests] for name, (others,) in USES.items() if tests}


def held_in(head: Head) -> set[int]:
    copies = [Nameless(index) for index, file in enumerate(head.nameless) if file.label]
    held = ((each.number, head.open_files[each.file].state) for one in head.processes for each in one.descriptors)
    return {number for number, state in held if isinstance(state, RegularFile) and state.source in copies}


def _renumber(task: Task, after: Registers) -> None:
    """But not a standard stream, which a program may have closed in order to get that number."""
    if (low := after.result) > 2:
        with suppress(OSError), task.borrowed_at(after):  # its limit is lower
            closes = procfs.position_and_flags(task.tid, low)[1] & os.O_CLOEXEC
            after.result = task.call("fcntl", low, fcntl.F_DUPFD_CLOEXEC if closes else fcntl.F_DUPFD, _HIGH.start)
            task.call("close", low)
    if after.result >= 0:
        _stop_uses(task, after.result)


def _stop_uses(task: Task, descriptor: int) -> None:
    with suppress(OSError):  # it has a filter of its own, or no room for the stub
        seccomp.stop_once_thawed(task, stops([descriptor]))


def _text(tree: Tree, task: Task, path: str) -> bytes | None:
    host = _ID.sub(lambda number: str(tree.host_id(int(number[0]))), path)
    with suppress(FileNotFoundError, ProcessLookupError):
        text = proc_counters.corrected(tree, host, procfs.read(host if tree.plain else f"/proc/{task.tid}/root{path}"))
        if shows_host_paths(tree, host):
            text = _with_the_ranks_paths(tree, text)
        shows_ids = tree.plain and plain_ids.shows_ids(host)
        return os.fsencode(plain_ids.translated(tree, host, text) if shows_ids else text)
    return None


def _with_the_ranks_paths(tree: Tree, maps: str) -> str:
    """`numa_maps` writes some characters of a path as octal numbers."""

    def inside(host: str) -> str:
        return tree.view.inside(os.fsdecode(tree.stand_ins.get(host, host)))

    def escaped_inside(escaped: re.Match[str]) -> str:
        host = re.sub(r"\\([0-7]{3})", lambda octal: chr(int(octal[1], 8)), escaped[0])
        return re.sub(r"[\n\t= ]", lambda character: f"\\{ord(character[0]):03o}", inside(host))

    if _MAPPED_FILE.search(maps):
        return _MAPPED_FILE.sub(lambda line: line[1] + inside(line[2]), maps)
    return _NUMA_FILE.sub(escaped_inside, maps)
