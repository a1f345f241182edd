"""Carries out an `mremap` across mappings that would be one in an undisturbed run.

The kernel merges no new mapping with a neighbour that is watched for writes, or that came of a mould, and `mremap`
grows only a range within one mapping. So the call stops from a process's first watch or restore, and one that fails
for this reason is made again for each mapping. See journal/changed-pages.md.
"""

import errno
import mmap
from itertools import pairwise

from ebbtide.snapshot import procfs
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.snapshot.procfs import Area
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.x86_64 import Registers

CALLS = ["mremap"]  # not from the start, since `realloc` makes many such calls while a program reads its input
MAYMOVE, FIXED = 1, 2


def on_call(task: Task, arguments: tuple[int, ...]) -> None:
    start, old_bytes, new_bytes, flags, goal = arguments[:5]
    old_bytes, new_bytes = (size + -size % PAGE_BYTES for size in (old_bytes, new_bytes))

    def repeat_in_parts(after: Registers) -> None:
        if after.result != -errno.EFAULT or new_bytes <= old_bytes:
            return
        if edges := _edges(procfs.areas(task.tid), start, start + old_bytes):
            with task.borrowed_at(after):
                try:
                    after.result = _grow(task, edges, new_bytes, flags, goal)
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
        goal = task.call("mmap", 0, new_bytes, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1)
    try:
        task.call("mremap", *grown, MAYMOVE | FIXED, goal + last - start)
    except OSError:
        task.call("munmap", goal, new_bytes)
        raise
    for low, high in others:
        task.call("mremap", low, high - low, high - low, MAYMOVE | FIXED, goal + low - start)
    return goal
