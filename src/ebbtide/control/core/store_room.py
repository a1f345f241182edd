"""Keeps a job queued while its checkpoints would take the room that other jobs need for theirs.

A job's size is known only once it has run an iteration, so jobs that are submitted together all start. A job is judged
when its size first shows, and again whenever it has outgrown the size at which it was admitted. One that does not fit
goes back to the queue as soon as that costs little: when it has just begun, or has just saved.
"""

import math
from collections.abc import Mapping

from ebbtide.base.text import size_text
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import allocation
from ebbtide.control.core.storage import SPARE_CHECKPOINTS

_AT_ONCE = SPARE_CHECKPOINTS + 1  # a job keeps two checkpoints while it writes the next
_GROWTH = 1.25  # a job's checkpoints may grow by this factor before it is judged again


class StoreRoom:
    """Counts the room that each job has yet to take, against what was free at the last reading."""

    def __init__(self, active: Mapping[str, Job]) -> None:
        self._active = active
        self._room_bytes = math.inf
        self._owed_bytes = 0
        self._counted: dict[str, int] = {}  # each job's part of `_owed_bytes`, by its full id

    def update(self, now: float, room_bytes: int) -> None:
        """Takes a reading of the room for checkpoints, and judges the queued jobs anew, oldest first."""
        self._room_bytes, self._owed_bytes = room_bytes, 0
        jobs = [job for job in self._active.values() if not job.is_stopped]
        self._counted = {}
        for job in filter(_is_admitted, jobs):
            self._count(job)
        for job in sorted(jobs, key=lambda job: not job.has_tasks):
            if job.full_id not in self._counted:
                self._judge(now, job)

    def reported(self, now: float, job: Job) -> None:
        """Judges a job as soon as it has told its size, if the store has told its room."""
        if job.has_tasks and job.checkpoint_bytes and self._room_bytes < math.inf:
            if _is_admitted(job):
                self._count(job)
            else:
                self._judge(now, job)

    def _judge(self, now: float, job: Job) -> None:
        """A job goes ahead if no other is owed any room, since it can then harm only itself."""
        for_others = self._owed_bytes - self._counted.get(job.full_id, 0)
        needs, left = _owed_bytes(job), self._room_bytes - for_others
        if needs <= left or not for_others:
            allocation.wait_for_room(job, now, None)
        elif allocation.may_wait_for_room(job, now):
            what = f"it needs {size_text(needs)} of" if needs else "it waits for room in"
            reason = f"{what} the checkpoint store, where other jobs leave {size_text(int(max(left, 0)))}"
            allocation.wait_for_room(
                job, now, f"{reason}; `ebbtide delete` makes room, and `ebbtide resume` starts it anyway"
            )
        self._count(job)

    def _count(self, job: Job) -> None:
        owed = 0 if job.room.wait else _owed_bytes(job)
        self._owed_bytes += owed - self._counted.get(job.full_id, 0)
        self._counted[job.full_id] = owed


def _is_admitted(job: Job) -> bool:
    return 0 < job.checkpoint_bytes <= _GROWTH * job.record.admitted_bytes


def _owed_bytes(job: Job) -> int:
    return max(_AT_ONCE * job.checkpoint_bytes - sum(ref.size_bytes for ref in job.record.checkpoints), 0)
