"""Links that a standby accepts while the leader is silent, so that a takeover does not begin with the handshakes.

Peers look for a successor long before the lease ends. A standby is idle until then, and a new leader is at its busiest.
"""

from collections.abc import Callable

from ebbtide.transport.link import Link
from ebbtide.transport.uplink import REPORT_NOW


class EarlyLinks:
    """Drops all that comes on them. If this controller does not come to lead, the peers hang up on its silence."""

    def __init__(self) -> None:
        self._links: set[Link] = set()

    def hold(self, link: Link) -> None:
        self._links.add(link)
        link.on_close = lambda _: self._links.discard(link)

    def hand_over(self, connect: Callable[[Link], None]) -> None:
        while self._links:
            connect(link := self._links.pop())
            link.send(REPORT_NOW)

    def close(self) -> None:
        while self._links:
            self._links.pop().close()
