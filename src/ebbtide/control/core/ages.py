"""The age of a request id or an ended job, which decides when it expires. See journal/cluster-clock.md.

While a controller runs, a steady clock measures time. Between two controllers only a wall clock does, and that may
have been set forward. Expiry cannot be undone, so the time between controllers does not count.
"""

from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, ClusterRecord

_SHORT_GAP_S = 60.0  # a takeover or a restart, which is not worth a record
_MOST_GAPS = 50


class Ages:
    """Records the gap before this leader term, and leaves every gap out of the ages that it gives."""

    def __init__(self, outbox: Outbox, cluster: ClusterRecord, now: float, last_led_at: float) -> None:
        self._gaps = gaps = cluster.gaps
        if not last_led_at:
            cluster.ages_from = now
            outbox.write(CLUSTER, CLUSTER, cluster)
        self._ages_from = cluster.ages_from
        if last_led_at and now - last_led_at > _SHORT_GAP_S:
            gaps.append((last_led_at, now - last_led_at))
            if len(gaps) > _MOST_GAPS:  # what happened between the oldest two is then kept for longer
                gaps[:2] = [(gaps[1][0], gaps[0][1] + gaps[1][1])]
            outbox.write(CLUSTER, CLUSTER, cluster)

    def age_s(self, now: float, then: float) -> float:
        """A time can lie within a gap, if the records have been restored from a backup."""
        then = max(then, self._ages_from)
        uncounted_s = (
            length_s if began_at + _SHORT_GAP_S > then else max(began_at + length_s - then, 0.0)
            for began_at, length_s in self._gaps
        )
        return now - then - sum(uncounted_s)
