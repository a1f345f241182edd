"""Gives an empty process the mappings and pages of a saved one."""

import itertools
import mmap
import os
from collections.abc import Hashable, Iterator
from collections.abc import Mapping as Table

from ebbtide.snapshot import pages, procfs, stub, table, vdso, x86_64
from ebbtide.snapshot.errors import Unfit
from ebbtide.snapshot.head import Head, Mapping, Named, Process, Stored
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.stub import Call
from ebbtide.snapshot.tree import Tree

_MAP_DROPPABLE, _MAP_GROWSDOWN = 8, 0x100
_MLOCK_ONFAULT = 1
_MOVE_TO = 3  # MREMAP_MAYMOVE | MREMAP_FIXED
_WORTH_HUGE_PAGES_BYTES = 16 << 20  # more than an interpreter's own heap; see `base/memory.py`


def restore_memory(
    tree: Tree, task: Task, head: Head, process: Process, numbers: Table[Hashable, int], contents: memoryview
) -> None:
    """`numbers` has the task's descriptor for each source that is not opened by name. Descriptor 0 is free."""
    _clear_and_place_vdso(tree, task, head, process)
    calls: list[Call] = [("prctl", table.Prctl.SET_THP_DISABLE, 1)] * bool(process.no_huge_pages)
    groups = itertools.groupby(process.mappings, lambda each: (each.source, open_flags(each), each.open_file))
    for (source, flags, open_file), mappings in groups:
        if source is None or source in numbers or open_file is not None:
            number = numbers.get(open_file) or numbers.get((source, flags)) or numbers.get(source, -1)
            calls += [call for mapping in mappings for call in _mapping_calls(mapping, number)]
        elif isinstance(source, Named | Stored):
            path = source.path if isinstance(source, Named) else head.stored[source.index].path
            calls.append(("open", tree.path_for_stub(path), flags))
            calls += [*(call for mapping in mappings for call in _mapping_calls(mapping, 0)), ("close", 0)]
        else:
            raise Unfit(f"the rank maps a descriptor that its worker has not given it: {source}")
    stub.run(task, calls)
    pages.write_memory(task.tid, process.runs, contents[process.runs_at :])
    stub.run(task, [call for mapping in process.mappings for call in _protecting_calls(mapping)])


def open_flags(mapping: Mapping) -> int:
    return os.O_RDWR if mapping.permissions[3] == "s" and "mw" in mapping.flags else os.O_RDONLY


def _clear_and_place_vdso(tree: Tree, task: Task, head: Head, process: Process) -> None:
    areas = [area for area in procfs.areas(task.tid) if not stub.overlaps(area.start, area.end)]
    parts = [area for area in areas if area.name.startswith(vdso.PARTS)]
    calls: list[Call] = [
        ("munmap", area.start, area.end - area.start) for area in areas if not area.name.startswith("[v")
    ]
    goal = process.vdso_at
    if head.vdso != vdso.code():  # each earlier change of kernel has left a bridge at one of these places
        taken = {process.vdso_at, *(mapping.start for mapping in process.mappings)}
        goal = next(at for at in itertools.count(x86_64.SPARE_VDSO_AT, 1 << 20) if at not in taken)
    now, between = vdso.address(task.tid), x86_64.SPARE_VDSO_AT - (1 << 20)  # the two places may overlap
    for (start, end), part in itertools.product([(now, between), (between, goal)], parts):
        size = part.end - part.start
        calls.append(("mremap", start + part.start - now, size, size, _MOVE_TO, end + part.start - now))
    stub.run(task, calls)
    if goal != process.vdso_at:
        task.call("mmap", process.vdso_at, len(head.vdso), stub.READ_WRITE, stub.NEW_MEMORY, -1, 0)
        task.write(process.vdso_at, vdso.bridge(head.vdso, goal))
        task.call("mprotect", process.vdso_at, len(head.vdso), stub.READ_EXECUTE)
    if tree.plain:
        vdso.divert_clocks(task)


def _protection(mapping: Mapping) -> int:
    read, write, execute, _ = list(mapping.permissions)
    return mmap.PROT_READ * (read == "r") | mmap.PROT_WRITE * (write == "w") | mmap.PROT_EXEC * (execute == "x")


def _mapping_calls(mapping: Mapping, descriptor: int) -> Iterator[Call]:
    start, size, flags = mapping.start, mapping.end - mapping.start, mapping.flags.split()
    how = mmap.MAP_SHARED if mapping.permissions[3] == "s" else _MAP_DROPPABLE if "dp" in flags else mmap.MAP_PRIVATE
    how |= stub.MAP_FIXED_NOREPLACE | stub.MAP_NORESERVE * ("nr" in flags) | _MAP_GROWSDOWN * ("gd" in flags)
    protection = stub.READ_WRITE if mapping.saved_bytes else _protection(mapping)
    if mapping.source:
        yield "mmap", start, size, protection, how, descriptor, mapping.offset
    else:
        yield "mmap", start, size, protection, how | mmap.MAP_ANONYMOUS, -1, 0
        if mapping.saved_bytes > max(_WORTH_HUGE_PAGES_BYTES, 0.9 * size) and "nh" not in flags:
            flags.append("hg")  # most of a restore is otherwise the kernel finding small pages
    for flag in table.ADVISED_FLAGS.keys() & flags:
        if flag not in ("hg", "nh") or os.path.isdir("/sys/kernel/mm/transparent_hugepage"):
            yield "madvise", start, size, table.ADVISED_FLAGS[flag]


def _protecting_calls(mapping: Mapping) -> Iterator[Call]:
    if mapping.saved_bytes and _protection(mapping) != stub.READ_WRITE:
        yield "mprotect", mapping.start, mapping.end - mapping.start, _protection(mapping)
    if "lo" in mapping.flags:  # locking at once would fail at a guard page, or beyond a file's end
        yield "mlock2", mapping.start, mapping.end - mapping.start, _MLOCK_ONFAULT
