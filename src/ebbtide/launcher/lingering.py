"""Waits for the processes that a rank leaves behind.

Under `mpiexec` they run on, so `gzip result &` finishes its file. Here the job's files are stored once its ranks have
ended. So the rank ends only when those processes have, or can do no more, or have had their time.
"""

import asyncio
import os
import time
from collections.abc import Callable
from dataclasses import dataclass

from ebbtide.snapshot.leftovers import Leftover

QUIET_S = 10.0  # processes that only sleep and wake for this long are taken for ones that never end, such as a monitor
LONGEST_WAIT_S = 300.0
_FIRST_GAP_S, _LONGEST_GAP_S = 0.002, 0.05
_LOOKS_AT_WORK = 3  # processes are at work if this many looks in a row find one running


@dataclass(frozen=True)
class CutOff:
    """Processes that might still have done something, and must be killed all the same."""

    processes: list[Leftover]
    were_at_work: bool

    @property
    def may_spoil_files(self) -> bool:
        return self.were_at_work or any(one.written for one in self.processes)

    def __str__(self) -> str:
        names = ", ".join(sorted({one.name for one in self.processes} - {""})) or "a process"
        files = sorted({os.path.basename(path) for one in self.processes for path in one.written})
        cut = f", so {', '.join(map(repr, files))} may be incomplete" if files else ""
        return f"ended and left {names} running, which had to be killed{cut}. Have it wait for that, or end it"


async def wait(find: Callable[[], list[Leftover]]) -> CutOff | None:
    began = worked_at = time.monotonic()
    earlier, running_looks, gap_s = list[Leftover](), 0, _FIRST_GAP_S
    while not _can_do_no_more(left := find(), earlier):
        now, earlier = time.monotonic(), left
        running_looks = running_looks + 1 if any(one.is_running for one in left) else 0
        if running_looks >= _LOOKS_AT_WORK:
            worked_at = now
        if now > min(worked_at + QUIET_S, began + LONGEST_WAIT_S):
            return CutOff(left, were_at_work=now <= worked_at + QUIET_S)
        await asyncio.sleep(gap_s := min(2 * gap_s, _LONGEST_GAP_S))
    return None


def _can_do_no_more(left: list[Leftover], earlier: list[Leftover]) -> bool:
    """All wait for each other, and none woke between two looks. Or each is the `sleep` of a shell that has gone."""
    return not left or (left == earlier and (all(one.is_dormant for one in left) or all(map(_only_sleeps, left))))


def _only_sleeps(process: Leftover) -> bool:
    return process.name == "sleep" and not process.is_running
