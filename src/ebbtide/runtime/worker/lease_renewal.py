"""Renews the machine's lease when a worker hears from a live coordinator, unless that message is stale.

A link that was cut delivers its backlog all at once, perhaps long after the attempt has ended. Renewing the lease for
such a message would keep an abandoned machine on for another 90 s.
"""

from collections.abc import Callable

from ebbtide.protocol.control import LEASE_RENEWAL_S

HELD_S = 1.5 * LEASE_RENEWAL_S  # after a longer silence, the link may have been cut
BURST_S = 2.0  # and its backlog may then take this long to arrive


class LeaseRenewal:
    """Calls `serving` for each message from a live coordinator, except just after a long silence."""

    def __init__(self, serving: Callable[[], None], now: float) -> None:
        self._serving = serving
        self._heard_at = self._doubted_until = now

    def heard(self, now: float) -> None:
        if now - self._heard_at > HELD_S:
            self._doubted_until = now + BURST_S
        self._heard_at = now
        if now >= self._doubted_until:
            self._serving()
