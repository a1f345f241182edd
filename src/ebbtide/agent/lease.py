"""How long a machine may stay on: for as long as it serves a job, or a controller is looking after it.

Hearing a controller does not show that. One that dies as it takes over, again and again, may never get to release an
idle machine. Nor does one that wakes from a long pause only to learn that it is deposed.
"""

from ebbtide.agent.settings import Timeouts

STEADY_S = 3.0  # a leader that has been heard for this long has had the time to release the machine
REPRIEVE_S = 8.0  # a new one gets this long to become steady. However many come and go, it is added only once


class Lease:
    def __init__(self, timeouts: Timeouts, now: float, age_s: float) -> None:
        """`age_s` is how long ago the machine was launched."""
        self._timeouts = timeouts
        self.ends_at = self._due_at = now + max(timeouts.unclaimed_s - age_s, timeouts.first_contact_s)
        self._leader: int | None = None
        self._heard_since = self._heard_at = now

    def renew(self, now: float) -> None:
        self.ends_at = self._due_at = now + self._timeouts.abandoned_s

    def hold(self, now: float) -> None:
        """Stay on for just as long as it takes to find a controller."""
        self._due_at = max(self._due_at, now + self._timeouts.first_contact_s)
        self.ends_at = max(self.ends_at, self._due_at)

    def heard(self, now: float, leader: int, renews: bool) -> None:
        if leader != self._leader or now - self._heard_at > self._timeouts.first_contact_s:
            self._leader, self._heard_since = leader, now
        self._heard_at = now
        if now - self._heard_since < STEADY_S:
            self.ends_at = max(self.ends_at, min(now, self._due_at) + REPRIEVE_S)
        elif renews:
            self.renew(now)
        else:
            self.hold(now)
