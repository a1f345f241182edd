"""A restored process keeps the start time in its `stat` in /proc, by which psutil tells it from a later namesake."""

from ebbtide.snapshot import procfs
from ebbtide.snapshot.clocks import TICK_NS
from ebbtide.snapshot.tree import Tree

_FIELD = 22


def of(tree: Tree, pid: int, kernels: str = "") -> int:
    """In ticks of the rank's boot clock."""
    earlier = pid in tree.tasks and tree.tasks[pid].process.start_ticks
    return earlier or int(kernels or procfs.stat(pid)[_FIELD]) + tree.offsets.boot_ns // TICK_NS


def corrected(tree: Tree, pid: int, stat: str) -> str:
    start, _, rest = stat.rpartition(")")
    fields = rest.split(" ")
    fields[_FIELD - 2] = str(of(tree, pid, fields[_FIELD - 2]))
    return f"{start}){' '.join(fields)}"
