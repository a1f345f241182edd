"""The memory and processor time that this process may use: the computer's, within the limits of its control groups.

A container, a systemd unit or a batch system sets such limits, under cgroup v1 or v2, on its own group or one above.
"""

import functools
import math
import os
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from ebbtide.base import control_groups

MEMINFO = Path("/proc/meminfo")
_MEMORY_LIMITS = "memory.limit_in_bytes", "memory.max", "memory.high"  # v1 has the first, and v2 the others
_LIMITS_KEPT_S = 5.0
_HELD = "active_anon", "inactive_anon", "unevictable"  # the kernel frees a group's other pages when it needs them


def memory_bytes() -> int:
    return min([_physical_bytes(), *(limit for _, limit in _memory_limits())])


def available_bytes() -> int:
    """How much more programs could take. The page cache is a part of that."""
    on_the_computer = int(MEMINFO.read_text().partition("MemAvailable:")[2].split()[0]) << 10
    limits = _recent_memory_limits(time.monotonic() // _LIMITS_KEPT_S)
    return min([on_the_computer, *(limit - _held_bytes(group) for group, limit in limits)])


def most_cores() -> float:
    """Infinite if no group has a quota of processor time."""
    shares = [math.inf]
    for group in _groups("cpu"):
        with suppress(OSError, ValueError):  # the file is missing, or says "max"
            quota, period = (group / "cpu.max").read_text().split()
            shares.append(int(quota) / int(period))
        with suppress(OSError):
            if (quota_us := int((group / "cpu.cfs_quota_us").read_text())) > 0:
                shares.append(quota_us / int((group / "cpu.cfs_period_us").read_text()))
    return min(shares)


def _physical_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def _groups(controller: str) -> list[Path]:
    """The folders of this process's group, and of those above it that it can see."""
    if not (group := control_groups.find_group(controller)):
        return []
    return [one for one in (group.folder, *group.folder.parents) if one.is_relative_to(group.mounted_at)]


def _memory_limits() -> Iterator[tuple[Path, int]]:
    for group in _groups("memory"):
        for name in _MEMORY_LIMITS:
            with suppress(OSError, ValueError):  # the file is missing, or says "max"
                if (limit := int((group / name).read_text())) < _physical_bytes():
                    yield group, limit


@functools.lru_cache(1)
def _recent_memory_limits(_period: float) -> list[tuple[Path, int]]:
    """Limits seldom change, and take far longer to find than what is used of them."""
    return list(_memory_limits())


def _held_bytes(group: Path) -> int:
    """Under v1, only the figures that begin with `total_` include the groups below."""
    with suppress(OSError):  # the group has been removed
        figures = dict(line.split() for line in (group / "memory.stat").read_text().splitlines())
        return sum(int(figures.get(f"total_{name}", figures.get(name, 0))) for name in _HELD)
    return 0
