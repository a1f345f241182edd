"""Carries out an `mremap` across mappings that would be one in an undisturbed run.

The kernel merges no new mapping with a neighbour that is watched for writes, or that came of a mould, and `mremap`
takes only a range within one mapping. So the call stops from a process's first watch or restore, and one that would
fail for this reason is made for each mapping. See journal/changed-pages.md.
"""

import errno
import mmap
from itertools import pairwise

from ebbtide.snapshot import limits, procfs
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.procfs import Area
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.x86_64 import Registers

CALLS = ["mremap"]  # not from the start, since `realloc` makes many such calls while a program reads its input
MAYMOVE, FIXED, DONTUNMAP = 1, 2, 4
_MOVES_ANY_RANGE = limits.kernel_version() >= (6, 17)  # of unlike mappings and gaps, unless one is watched


def on_call(task: Task, registers: Registers) -> None:
    start, old_bytes, new_bytes, flags, goal = registers.arguments[:5]
    old_bytes, new_bytes = (size + -size % PAGE_BYTES for size in (old_bytes, new_bytes))
    only_moves = 0 < new_bytes <= old_bytes and flags & (FIXED | DONTUNMAP)
    if parts := _parts_to_move(task, start, old_bytes, new_bytes, flags, goal) if only_moves else []:
        task.change_arguments(registers, {2: 0})  # it fails at once, where the kernel might first have moved a part

    def repeat_in_parts(after: Registers) -> None:
        failed_to_grow = after.result == -errno.EFAULT and new_bytes > old_bytes
        edges = _edges(procfs.areas(task.tid), start, start + old_bytes) if failed_to_grow else None
        if edges or parts:
            with task.borrowed_at(after):
                try:
                    if edges:
                        after.result = _grow(task, edges, new_bytes, flags, goal)
                    else:
                        after.result = _move(task, parts, old_bytes, new_bytes, flags, goal)
                except ProcessLookupError:
                    raise
                except OSError as error:
                    after.result = -(error.errno or errno.ENOMEM)

    task.at_return.append(repeat_in_parts)


def _edges(areas: list[Area], start: int, end: int) -> list[int] | None:
    """Where each part of the range begins, and where the last ends. None unless the parts could be one mapping."""
    parts = [area for area in areas if area.start < end and start < area.end]
    is_covered = len(parts) > 1 and parts[0].start <= start and end <= parts[-1].end
    if not is_covered or not all(_continues(*pair) for pair in pairwise(parts)):
        return None
    return [start, *(area.start for area in parts[1:]), end]


def _continues(low: Area, high: Area) -> bool:
    is_alike = (low.end, low.permissions, low.inode) == (high.start, high.permissions, high.inode)
    return is_alike and "p" in low.permissions and (not low.inode[1] or high.offset - low.offset == low.end - low.start)


def _parts_to_move(
    task: Task, start: int, old_bytes: int, new_bytes: int, flags: int, goal: int
) -> list[tuple[int, int]]:
    """Empty if the range lies within one mapping, or if the call would fail in an undisturbed run too."""
    if start % PAGE_BYTES or flags & ~(FIXED | DONTUNMAP) != MAYMOVE or (flags & DONTUNMAP and new_bytes != old_bytes):
        return []
    if goal % PAGE_BYTES or (goal < start + old_bytes and start < goal + new_bytes):
        return []
    areas, end = procfs.areas(task.tid), start + new_bytes
    parts = [(max(area.start, start), min(area.end, end)) for area in areas if area.start < end and start < area.end]
    may_be_unlike = _MOVES_ANY_RANGE and flags & FIXED and new_bytes == old_bytes
    return parts if len(parts) > 1 and parts[0][0] == start and (may_be_unlike or _edges(areas, start, end)) else []


def _move(task: Task, parts: list[tuple[int, int]], old_bytes: int, new_bytes: int, flags: int, goal: int) -> int:
    start, goal = parts[0][0], goal if flags & FIXED else _reserve(task, new_bytes)
    for low, high in parts:
        task.call("mremap", low, high - low, high - low, flags | FIXED, goal + low - start)
    if new_bytes < old_bytes:
        task.call("munmap", start + new_bytes, old_bytes - new_bytes)
    return goal


def _reserve(task: Task, size: int) -> int:
    return task.call("mmap", 0, size, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)


def _grow(task: Task, edges: list[int], new_bytes: int, flags: int, goal: int) -> int:
    """The last part goes first, since only that one can fail for want of memory."""
    start, (*others, (last, end)) = edges[0], pairwise(edges)
    grown = last, end - last, start + new_bytes - last
    if not flags & FIXED:
        try:
            task.call("mremap", *grown)
            return start
        except OSError as error:
            if error.errno != errno.ENOMEM or not flags & MAYMOVE:
                raise
        goal = _reserve(task, new_bytes)
    try:
        task.call("mremap", *grown, MAYMOVE | FIXED, goal + last - start)
    except OSError:
        task.call("munmap", goal, new_bytes)
        raise
    for low, high in others:
        task.call("mremap", low, high - low, high - low, MAYMOVE | FIXED, goal + low - start)
    return goal
