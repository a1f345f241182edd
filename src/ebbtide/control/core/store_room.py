"""Keeps a new job queued while its checkpoints would take the room that other jobs need for theirs.

A job's size is known only once it has run an iteration, so jobs that are submitted together all start. One that then
turns out not to fit goes back to the queue, before it has saved. Nothing here is recorded: a new leader may start such
a job, and learn its size again.
"""

import math
from collections.abc import Mapping

from ebbtide.base.text import size_text
from ebbtide.control.core.job import Job
from ebbtide.control.core.storage import SPARE_CHECKPOINTS

_AT_ONCE = SPARE_CHECKPOINTS + 1  # a job keeps two checkpoints while it writes the next


class StoreRoom:
    """Counts the room that each job has yet to take, against what was free at the last reading."""

    def __init__(self, active: Mapping[str, Job]) -> None:
        self._active = active
        self._room_bytes = math.inf
        self._owed_bytes = 0
        self._counted: set[str] = set()  # the jobs, by full id, whose sizes are in `_owed_bytes`

    def update(self, now: float, room_bytes: int) -> None:
        """Takes a reading of the room for checkpoints, and judges the queued jobs anew, oldest first."""
        self._room_bytes, self._owed_bytes = room_bytes, 0
        jobs = [job for job in self._active.values() if not job.is_stopped]
        admitted = [job for job in jobs if job.record.saved is not None or job.full_id in self._counted]
        self._counted = set()
        for job in admitted:
            self._count(job)
        for job in sorted(jobs, key=lambda job: not job.has_tasks):
            if job.full_id not in self._counted:
                self._judge(now, job)

    def reported(self, now: float, job: Job) -> None:
        """Judges a job as soon as it has told its size."""
        if job.has_tasks and job.checkpoint_bytes and job.full_id not in self._counted:
            self._judge(now, job)

    def _judge(self, now: float, job: Job) -> None:
        """A job goes ahead if no other is owed any room, since it can then harm only itself."""
        needs, left = _AT_ONCE * job.checkpoint_bytes, self._room_bytes - self._owed_bytes
        if needs > left and self._owed_bytes and job.may_wait_for_room(now):
            what = f"it needs {size_text(needs)} of" if needs else "it waits for room in"
            reason = f"{what} the checkpoint store, where other jobs leave {size_text(int(max(left, 0)))}"
            job.wait_for_room(now, f"{reason}; `ebbtide delete` makes room, and `ebbtide resume` starts it anyway")
            return
        job.wait_for_room(now, None)
        if needs:
            self._count(job)

    def _count(self, job: Job) -> None:
        self._counted.add(job.full_id)
        self._owed_bytes += (_AT_ONCE - len(job.record.checkpoints)) * job.checkpoint_bytes
