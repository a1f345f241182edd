"""Control groups that divide processor time among a machine's jobs, under cgroup v1 or v2.

    the group in which the agent was started     the agent, workers, and ranks on whole cores
        ebbtide-<hash>                           one machine. It weighs as much as one process for each of its cores
            <job>                                the floating ranks of one job

So every limit and account of the first group still covers the ranks. Under v2 our groups are *threaded*: the kernel
then lets their parent keep its processes, lists the ranks in its `cgroup.procs`, and leaves their memory with it.

The kernel removes no group that has a process. So these may be removed at any time, and whoever needs one makes it
again. Whatever started an agent removes them after it. `python -m ebbtide.base.control_groups NAME...` does that too.
"""

import hashlib
import os
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from ebbtide.base.mounts import MOUNTS

OFF_VARIABLE = "EBBTIDE_NO_CONTROL_GROUPS"
OWN_GROUPS = Path("/proc/self/cgroup")
DYING_S = 10.0  # a killed rank leaves its group only once its memory has been freed
USUAL_WEIGHT, LARGEST_WEIGHT = 100, 10_000  # as v2 counts; the first is that of one ordinary process
_SHARES_A_WEIGHT = 1024 / USUAL_WEIGHT  # as v1 counts


class Group(NamedTuple):
    folder: Path
    mounted_at: Path  # the folder of the highest group that this process can see
    is_v1: bool


def find_group(controller: str) -> Group | None:
    """This process's group in the v1 hierarchy that has the controller, or else in that of v2."""
    with suppress(OSError):
        rows = (line.split(":", 2) for line in OWN_GROUPS.read_text().splitlines())
        places = {name: place for _, names, place in rows for name in names.split(",")}
        is_v1 = controller in places
        place = Path(places.get(controller if is_v1 else "", ""))
        is_inside = ".." not in place.parts  # of this process's cgroup namespace
        for line in MOUNTS.read_text(errors="replace").splitlines():
            (*_, root, mounted_at), (kind, *_, options) = line.split()[:5], line.partition(" - ")[2].split()
            is_wanted = kind == "cgroup" and controller in options.split(",") if is_v1 else kind == "cgroup2"
            if is_wanted and is_inside and place.is_relative_to(root):
                return Group(mounted_at / place.relative_to(root), Path(mounted_at), is_v1)
    return None


def own_group() -> Path | None:
    """The folder of this process's group for processor time, if it may make groups there."""
    if os.environ.get(OFF_VARIABLE) or not (group := find_group("cpu")):
        return None
    with suppress(OSError):
        has_cpu = group.is_v1 or "cpu" in (group.folder / "cgroup.controllers").read_text().split()
        return group.folder if has_cpu and os.access(group.folder / "cgroup.procs", os.W_OK) else None
    return None


def machine_name(directory: str | Path) -> str:
    """Of the group of the agent that works in this directory."""
    return f"ebbtide-{hashlib.sha256(os.fsencode(os.path.realpath(directory))).hexdigest()[:16]}"


def machine_group(name: str) -> Path | None:
    return (own := own_group()) and own / name


def make(group: Path, weight: float) -> None:
    """Does no harm to a group that exists."""
    is_new = not group.exists()
    group.mkdir(exist_ok=True)
    if _is_v2(group):
        (group / "cgroup.type").write_text("threaded")
        (group.parent / "cgroup.subtree_control").write_text("+cpu")
    if is_new:
        weigh(group, weight)


def weigh(group: Path, weight: float) -> None:
    weight = min(max(weight, 1), LARGEST_WEIGHT)
    file, amount = ("cpu.weight", weight) if _is_v2(group) else ("cpu.shares", weight * _SHARES_A_WEIGHT)
    (group / file).write_text(str(round(amount)))


def set_idle(group: Path, is_idle: bool) -> bool:
    """A CPU that runs only idle groups counts as free, so any other thread that wakes is sent there, and goes first.

    An idle group weighs 0.3, and cannot be weighed. Returns whether it now is one, which needs Linux 5.15.
    """
    with suppress(FileNotFoundError, PermissionError):  # which of the two depends on the version of cgroup
        (group / "cpu.idle").write_text(str(int(is_idle)))
        return is_idle
    return False


def members(group: Path) -> set[int]:
    """The ids of its threads."""
    with suppress(OSError):  # the group has been removed
        return set(map(int, (group / ("cgroup.threads" if _is_v2(group) else "tasks")).read_text().split()))
    return set()


def move(pids: Iterable[int], group: Path) -> None:
    """All of a process's threads move, and its later children are born there."""
    for pid in pids:
        with suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(pid))


def remove_empty(machine: Path) -> None:
    """After the last machine's group, the parent is as it was before the first."""
    for group in machine.glob("*/"):
        with suppress(OSError):
            group.rmdir()
    with suppress(OSError):
        machine.rmdir()
        if _is_v2(machine.parent) and not any(machine.parent.glob("*/")):
            (machine.parent / "cgroup.subtree_control").write_text("-cpu")


def remove_after_kill(name: str) -> None:
    """Waits for the machine's ranks to die."""
    machine, deadline = machine_group(name), time.monotonic() + DYING_S
    while machine and machine.exists() and time.monotonic() < deadline:
        remove_empty(machine)
        time.sleep(0.02 * machine.exists())


def _is_v2(group: Path) -> bool:
    return (group / "cgroup.controllers").exists()


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        remove_after_kill(argument)
