"""How often jobs may save, in a checkpoint store that keeps deleted data for a while.

Such a store must hold all that is written in that time. So in each such period the fleet may write `_SHARE` of the
room, which is what is free and what is about to be freed. See journal/save-interval.md.
"""

from collections.abc import Iterable

from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, ClusterRecord
from ebbtide.job.spec import CheckpointRef

_SHARE = 0.8
_LEAST_SPARE = 0.1  # of the room must be free already
_LEAST_CHANGE = 0.1  # of the interval, since each change is sent to every job
_BUCKET_S = 10


class SaveBudget:
    """One least interval for all jobs. It is recorded, with the recent deletions, so that a new leader keeps it."""

    def __init__(self, outbox: Outbox, cluster: ClusterRecord) -> None:
        self._outbox = outbox
        self._cluster = cluster
        self._is_counting = bool(cluster.deleted_bytes)
        self.keeps_deleted_s = 0.0  # as the store last said

    @property
    def interval_s(self) -> float:
        """In real seconds; 0 if the store sets no limit."""
        return self._cluster.save_interval_s

    @property
    def freeing_bytes(self) -> int:
        """What has been deleted, and is about to be free."""
        return sum(self._cluster.deleted_bytes.values())

    def count_deleted(self, now: float, checkpoints: Iterable[CheckpointRef]) -> None:
        if self._is_counting:
            deleted, at = self._cluster.deleted_bytes, int(now // _BUCKET_S * _BUCKET_S)
            deleted[at] = deleted.get(at, 0) + sum(ref.size_bytes for ref in checkpoints)

    def update(self, now: float, round_bytes: int, spare_bytes: int, keeps_deleted_s: float) -> None:
        """`round_bytes` is one checkpoint of each running job, and `spare_bytes` the free space beyond the reserve."""
        cluster, self._is_counting = self._cluster, keeps_deleted_s > 0
        self.keeps_deleted_s, had_deleted = keeps_deleted_s, bool(cluster.deleted_bytes)
        cluster.deleted_bytes = {at: n for at, n in cluster.deleted_bytes.items() if n and at > now - keeps_deleted_s}
        # The second bound applies only if the store frees less than it should, or something else fills its disk.
        budget_bytes = _SHARE * min(spare_bytes + self.freeing_bytes, spare_bytes / _LEAST_SPARE)
        # At one save a period, a job has only one deleted checkpoint in the store, for which the reserve has room.
        interval_s = keeps_deleted_s * round_bytes / max(budget_bytes, round_bytes, 1)
        has_changed = abs(interval_s - cluster.save_interval_s) > _LEAST_CHANGE * cluster.save_interval_s
        if has_changed:
            cluster.save_interval_s = interval_s
        if has_changed or had_deleted:
            self._outbox.write(CLUSTER, CLUSTER, cluster)
