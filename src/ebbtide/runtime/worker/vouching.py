"""Passes on to the agent a coordinator's word that its job is getting somewhere, unless that word is out of date.

A link that was cut delivers what it held all at once, perhaps long after the term has broken. Believed, that would keep
an abandoned machine on for another 90 s.
"""

from collections.abc import Callable

from ebbtide.protocol.control import VOUCH_EVERY_S

HELD_S = 1.5 * VOUCH_EVERY_S
BURST_S = 2.0


class Vouching:
    def __init__(self, serving: Callable[[], None], now: float) -> None:
        self._serving = serving
        self._heard_at = self._doubted_until = now

    def computed(self, for_s: float) -> None:
        """The worker was not listening, so this silence says nothing of the link."""
        self._heard_at += for_s

    def heard(self, now: float) -> None:
        if now - self._heard_at > HELD_S:
            self._doubted_until = now + BURST_S
        self._heard_at = now
        if now >= self._doubted_until:
            self._serving()
