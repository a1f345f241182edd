"""Gives an empty process the mappings and pages of a saved one."""

import bisect
import functools
import itertools
import mmap
import os
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from ebbtide.snapshot import pages, runs, stub, table, vdso, x86_64
from ebbtide.snapshot.head import Head, Mapping, Process
from ebbtide.snapshot.image import PAGE_BYTES, Image, Numbers
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.runs import NOWHERE
from ebbtide.snapshot.sample import Sample
from ebbtide.snapshot.stub import Call
from ebbtide.snapshot.tree import Tree

_MAP_DROPPABLE, _MAP_GROWSDOWN = 8, 0x100
_MLOCK_ONFAULT = 1
_MOVE_TO = 3  # MREMAP_MAYMOVE | MREMAP_FIXED
_WORTH_HUGE_PAGES_BYTES = 16 << 20  # more than an interpreter's own heap; see `base/memory.py`


class Pages(NamedTuple):
    """Some that are to be written to a process."""

    numbers: Numbers
    slots: Numbers
    contents: memoryview

    def only(self, chosen: runs.Mask) -> "Pages":
        return Pages(self.numbers[chosen], self.slots[chosen], self.contents)


class Inheritance(NamedTuple):
    """What a process has from a mould."""

    sample: Sample
    starts: set[int]  # of its saved mappings that are there already, with the sample's pages in them


class Progress(NamedTuple):
    """What `fill` has yet to do for a process."""

    present: set[int]  # the starts of the mappings that it has
    lacking: list[Pages]


def closest_relative(head: Head, index: int) -> Process | None:
    """The one with which a process shares most pages, if it shares any."""
    own = runs.split(head.processes[index].runs)

    def count_shared(other: Process) -> int:
        return int(np.count_nonzero((runs.look_up(own[0], *runs.split(other.runs)) == own[1]) & (own[1] != NOWHERE)))

    closest = max((head.processes[other] for other in head.relatives(index)), key=count_shared, default=None)
    return closest if closest and count_shared(closest) else None


def prepare(
    tree: Tree, task: Task, head: Head, process: Process, image: Image, origin: Inheritance | Process | None
) -> Progress:
    """Gives a new fork of `origin` the memory that is no file's, so that its own forks can share that in turn."""
    saved, kept = Pages(*runs.split(process.runs), image.pages), []
    plain = [mapping for mapping in process.mappings if mapping.source is None]
    if isinstance(origin, Inheritance):
        sizes = zip(process.mappings, _bytes_within(process.mappings, [saved]), strict=True)
        kept = [(one.start, one.end) for one, size in sizes if one.start in origin.starts and not _is_huge(one, size)]
    elif origin:
        kept = _inherited(plain, origin)
    _clear_and_place_vdso(tree, task, head, process, kept)
    if any(each.no_huge_pages for each in head.processes):
        task.call("prctl", table.Prctl.SET_THP_DISABLE, bool(process.no_huge_pages))
    if isinstance(origin, Inheritance):
        lacking = _reconcile(task, saved, image, origin.sample, kept)
    elif origin:
        numbers, slots = runs.split(origin.runs)
        _discard(task, numbers, saved.numbers, kept)
        is_shared = runs.are_within(saved.numbers, kept) & (runs.look_up(saved.numbers, numbers, slots) == saved.slots)
        lacking = [saved.only(~is_shared)]
    else:
        lacking = [saved]
    present, ranges = {start for start, _ in kept}, [(mapping.start, mapping.end) for mapping in plain]
    parts = [(each, runs.are_within(each.numbers, ranges)) for each in lacking]
    fill(task, plain, present, [each.only(is_plain) for each, is_plain in parts], {})
    return Progress(present, [each.only(~is_plain) for each, is_plain in parts])


def _inherited(mappings: list[Mapping], relative: Process) -> list[tuple[int, int]]:
    """Those that lie within the relative's memory of the same kind."""

    def kind(mapping: Mapping) -> str:
        return (
            mapping.permissions if mapping.source is None and table.RARE_FLAGS.isdisjoint(mapping.flags.split()) else ""
        )

    theirs = [
        (*span, each)
        for each, alike in itertools.groupby(relative.mappings, kind)
        for span in pages.merged((mapping.start, mapping.end) for mapping in alike)
    ]
    around = ((one, theirs[bisect.bisect_left(theirs, (one.start + 1,)) - 1]) for one in mappings if kind(one))
    return [
        (one.start, one.end)
        for one, (start, end, each) in around
        if start <= one.start < one.end <= end and each == kind(one)
    ]


def _discard(task: Task, inherited: Numbers, wanted: Numbers, kept: list[tuple[int, int]]) -> None:
    unwanted = inherited[runs.are_within(inherited, kept) & (runs.look_up(inherited, wanted, wanted) == NOWHERE)]
    stretches = (runs.join(unwanted, unwanted) * PAGE_BYTES).tolist()
    stub.run(task, [("madvise", start, size, mmap.MADV_DONTNEED) for start, _, size in stretches])


def open_flags(mapping: Mapping) -> int:
    return os.O_RDWR if mapping.permissions[3] == "s" and "mw" in mapping.flags else os.O_RDONLY


def clear(task: Task, kept: list[tuple[int, int]], vdso_at: int) -> None:
    """Unmaps all but the stub and these ranges, and moves the vdso."""
    parts = vdso.parts(task.tid)
    calls = stub.unmapping_calls([*kept, *((part.start, part.end) for part in parts)])
    now = next(part.start for part in parts if part.name == vdso.NAME)
    between = x86_64.SPARE_VDSO_AT - (1 << 20)  # the two places may overlap
    for (start, end), part in itertools.product([(now, between), (between, vdso_at)], parts):
        size = part.end - part.start
        calls.append(("mremap", start + part.start - now, size, size, _MOVE_TO, end + part.start - now))
    stub.run(task, calls)


def fill(
    task: Task,
    mappings: list[Mapping],
    present: set[int],
    lacking: Sequence[Pages],
    paths: dict[object, bytes],
) -> None:
    """Makes the mappings whose starts are not `present`, and writes pages. `paths` are by source."""
    before, after, opened = list[Call](), list[Call](), None
    for mapping, written_bytes in zip(mappings, _bytes_within(mappings, lacking), strict=True):
        span, protection = (mapping.start, mapping.end - mapping.start), _protection(mapping.permissions)
        if is_unlocked := written_bytes and protection != stub.READ_WRITE:
            after.append(("mprotect", *span, protection))
        if mapping.start not in present:
            if mapping.source and opened != (opening := ("open", paths[mapping.source], open_flags(mapping))):
                before += [("close", 0), opening] if opened else [opening]
                opened = opening
            before.append(mapping_call(mapping, bool(is_unlocked)))
        elif is_unlocked:
            before.append(("mprotect", *span, stub.READ_WRITE))
        before += [("madvise", *span, advice) for advice in _advice(mapping.flags, _is_huge(mapping, written_bytes))]
        if "lo" in mapping.flags:  # locking at once would fail at a guard page, or beyond a file's end
            after.append(("mlock2", *span, _MLOCK_ONFAULT))
    stub.run(task, [*before, ("close", 0)] if opened else before)
    for each in lacking:
        pages.write_memory(task.tid, *each)
    stub.run(task, after)


def _bytes_within(mappings: list[Mapping], lacking: Sequence[Pages]) -> list[int]:
    ranges = [(mapping.start, mapping.end) for mapping in mappings]
    counts = np.sum([runs.count_within(each.numbers, ranges) for each in lacking], axis=0)
    return list((counts * PAGE_BYTES).tolist())


def _reconcile(task: Task, saved: Pages, image: Image, sample: Sample, kept: list[tuple[int, int]]) -> list[Pages]:
    """Discards the inherited pages that the saved process lacked. Returns those that must still be written."""
    numbers, slots, _ = saved
    is_left_out, is_inherited = slots == NOWHERE, runs.are_within(numbers, kept) & sample.outline.covers(numbers)
    if is_left_out.any():  # the image has only the pages that differ
        is_inherited &= is_left_out
    else:
        is_inherited[is_inherited] = sample.outline.agrees(numbers[is_inherited], image.hashes(slots[is_inherited]))
    _discard(task, sample.numbers, numbers, kept)
    own, borrowed = ~is_inherited & ~is_left_out, numbers[~is_inherited & is_left_out]
    return [
        Pages(numbers[own], slots[own], image.pages),
        Pages(borrowed, runs.look_up(borrowed, sample.numbers, sample.slots), sample.pages),
    ]


def _clear_and_place_vdso(tree: Tree, task: Task, head: Head, process: Process, kept: list[tuple[int, int]]) -> None:
    goal = process.vdso_at
    if head.vdso != vdso.code():  # each earlier change of kernel has left a bridge at one of these places
        taken = {process.vdso_at, *(mapping.start for mapping in process.mappings)}
        goal = next(at for at in itertools.count(x86_64.SPARE_VDSO_AT, 1 << 20) if at not in taken)
    clear(task, kept, goal)
    if goal != process.vdso_at:
        task.call("mmap", process.vdso_at, len(head.vdso), stub.READ_WRITE, stub.NEW_MEMORY, -1, 0)
        task.write(process.vdso_at, vdso.bridge(head.vdso, goal))
        task.call("mprotect", process.vdso_at, len(head.vdso), stub.READ_EXECUTE)
    if tree.plain:
        vdso.divert_clocks(task)


@functools.cache
def _protection(permissions: str) -> int:
    read, write, execute, _ = list(permissions)
    return mmap.PROT_READ * (read == "r") | mmap.PROT_WRITE * (write == "w") | mmap.PROT_EXEC * (execute == "x")


def mapping_call(mapping: Mapping, is_unlocked: bool = False) -> Call:
    """Its file is descriptor 0. No memory is reserved: the kernel joins neighbours that it would refuse as a whole."""
    protection = stub.READ_WRITE if is_unlocked else _protection(mapping.permissions)
    start, size, flags = mapping.start, mapping.end - mapping.start, mapping.flags
    how = mmap.MAP_SHARED if mapping.permissions[3] == "s" else _MAP_DROPPABLE if "dp" in flags else mmap.MAP_PRIVATE
    how |= stub.MAP_FIXED_NOREPLACE | stub.MAP_NORESERVE | _MAP_GROWSDOWN * ("gd" in flags)
    if mapping.source:
        return "mmap", start, size, protection, how, 0, mapping.offset
    return "mmap", start, size, protection, how | mmap.MAP_ANONYMOUS, -1, 0


def _is_huge(mapping: Mapping, saved_bytes: int) -> bool:
    """Whether it is to get huge pages. Most of a restore is otherwise the kernel finding small ones."""
    is_large = saved_bytes > _WORTH_HUGE_PAGES_BYTES and saved_bytes > 0.9 * (mapping.end - mapping.start)
    return is_large and mapping.source is None and "nh" not in mapping.flags


@functools.cache
def _advice(flags: str, is_huge: bool) -> list[int]:
    wanted = table.ADVISED_FLAGS.keys() & {*flags.split(), *["hg"] * is_huge}
    if not os.path.isdir("/sys/kernel/mm/transparent_hugepage"):
        wanted -= {"hg", "nh"}
    return [table.ADVISED_FLAGS[flag] for flag in wanted]
