"""A machine's lease: it may stay on for as long as it serves a job, or a steady controller is managing it.

Merely hearing a controller is not enough. One that dies as it takes over, again and again, may never get to release an
idle machine. Nor does one that wakes from a long pause only to learn that it is no longer the leader.
"""

from ebbtide.protocol.agent_settings import Timeouts

STEADY_S = 3.0  # a leader that has been heard for this long has had the time to release the machine
NEW_LEADER_GRACE_S = 8.0  # a new leader gets this long to become steady; a series of them adds it only once


class Lease:
    """The time at which the machine powers off, and the rules for moving that time."""

    def __init__(self, timeouts: Timeouts, now: float, age_s: float) -> None:
        """`age_s` is how long ago the machine was launched. It is negative if the machine's clock is behind."""
        self._timeouts = timeouts
        self.ends_at = self._due_at = now + max(timeouts.unclaimed_s - max(age_s, 0.0), timeouts.first_contact_s)
        self._has_thawed = False  # since it was last renewed
        self._leader: int | None = None
        self._heard_since = self._heard_at = now

    def renew(self, now: float) -> None:
        self.ends_at = self._due_at = now + self._timeouts.abandoned_s
        self._has_thawed = False

    def thawed(self, now: float) -> None:
        """The machine was frozen. It gets time to find a controller, but only once, or it could stay on for ever."""
        if not self._has_thawed:
            self._has_thawed = True
            self.hold(now)

    def renew_as_of(self, then: float) -> None:
        """For word of a job's progress that is no longer fresh."""
        self._due_at = max(self._due_at, then + self._timeouts.abandoned_s)
        self.ends_at = max(self.ends_at, self._due_at)

    def runs_low(self, now: float) -> bool:
        return self.ends_at - now < self._timeouts.abandoned_s / 2 and now - self._heard_at > STEADY_S

    def hold(self, now: float) -> None:
        """Extends the lease by just as long as it takes to find a controller."""
        self._due_at = max(self._due_at, now + self._timeouts.first_contact_s)
        self.ends_at = max(self.ends_at, self._due_at)

    def heard(self, now: float, leader: int, renews: bool) -> None:
        """Takes orders from a controller. `renews` is as in `Orders`."""
        if leader != self._leader or now - self._heard_at > self._timeouts.first_contact_s:
            self._leader, self._heard_since = leader, now
        self._heard_at = now
        if now - self._heard_since < STEADY_S:
            self.ends_at = max(self.ends_at, min(now, self._due_at) + NEW_LEADER_GRACE_S)
        elif renews:
            self.renew(now)
        else:
            self._has_thawed = False
            self.hold(now)
