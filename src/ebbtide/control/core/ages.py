"""The age of a request id or an ended job, which decides when it expires. See journal/cluster-clock.md.

While a controller runs, a steady clock measures time. Between two controllers only a wall clock does, and that may
have been set forward. Expiry cannot be undone, so the time between controllers does not count. Nor does
a pause of the leader, in which nobody could fetch a result.
"""

from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, ClusterRecord

_SHORT_GAP_S = 3.0  # a quick takeover, which is not worth a record
_UNRECORDED_S = 60.0  # a leader may have served for this long after the last time that it recorded
_MOST_GAPS = 50


class Ages:
    """Records the gap before this leader term, and leaves every gap out of the ages that it gives."""

    def __init__(self, outbox: Outbox, cluster: ClusterRecord, now: float, last_led_at: float) -> None:
        self._outbox, self._cluster, self._gaps = outbox, cluster, cluster.gaps
        if not last_led_at:
            cluster.ages_from = now
            outbox.write(CLUSTER, CLUSTER, cluster)
        self._ages_from = cluster.ages_from
        if last_led_at:
            self.add_gap(now, last_led_at)

    def add_gap(self, now: float, since: float) -> None:
        """No controller has served in this time."""
        if now - since <= _SHORT_GAP_S:
            return
        gaps = self._gaps
        gaps.append((since, now - since))
        if len(gaps) > _MOST_GAPS:  # the shortest joins the next, so what happened between them is kept for longer
            n = min(range(_MOST_GAPS), key=lambda n: gaps[n][1])
            gaps[n : n + 2] = [(gaps[n + 1][0], gaps[n][1] + gaps[n + 1][1])]
        self._outbox.write(CLUSTER, CLUSTER, self._cluster)

    def age_s(self, now: float, then: float) -> float:
        """A time can lie within a gap, if the records have been restored from a backup."""
        then = max(then, self._ages_from)
        uncounted_s = (
            length_s if began_at + min(length_s, _UNRECORDED_S) > then else max(began_at + length_s - then, 0.0)
            for began_at, length_s in self._gaps
        )
        return now - then - sum(uncounted_s)
