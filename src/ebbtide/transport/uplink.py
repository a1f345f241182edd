"""A link from an agent or a coordinator to whichever controller leads.

Only a leader sends on a link, every 2.5 s or sooner. So while no leader is heard, every controller is
dialled at once, until one sends something. A dead or unreachable controller thus delays nobody.

Other links that are open by then are kept until they close or fall silent. The message may have been a deposed leader's
last, and the new leader would take our silence for a failure. Or a standby may hold the link, since it expects to lead.
"""

import asyncio
import logging
import random
from collections.abc import Callable, Sequence

from ebbtide.transport.identity import CONTROLLER, Identity
from ebbtide.transport.link import DialledLink, Link
from ebbtide.transport.network import Network
from ebbtide.transport.sockets import split_address

# Silence is counted in ticks, so that time for which this process was frozen is not held against the controller.
TICK_S = 0.5
SEARCH_AFTER_TICKS = 8  # dial the others, while still listening to the one that has gone quiet
DROP_AFTER_TICKS = 14
_TICKS_A_HEARTBEAT = 5  # each further heartbeat between reports lengthens the leader's silences by 2.5 s
FIRST_RETRY_S = 0.05
LAST_RETRY_S = 1.0
MAX_BACKLOG_BYTES = 4 << 20
REPORT_NOW = b""  # from a new leader, which has read nothing of what came while it stood by

log = logging.getLogger(__name__)


class _Route:
    """The connection to one controller."""

    def __init__(self, address: str) -> None:
        split_address(address)
        self.address = address
        self.link: Link | None = None
        self.open = False
        self.quiet_ticks = 0
        self.retry: asyncio.TimerHandle | None = None
        self.retry_s = FIRST_RETRY_S

    def drop(self) -> None:
        if self.link is not None:
            self.link.close()
        if self.retry is not None:
            self.retry.cancel()
        self.link, self.retry, self.open, self.quiet_ticks = None, None, False, 0


class Uplink:
    """Sends to the leader, and finds the next one when it changes. Create it on the running loop.

    `on_open` is called when a controller has been reached, and should send a full report.
    """

    def __init__(
        self,
        controllers: Sequence[str],
        identity: Identity,
        network: Network,
        label: str,
        on_frame: Callable[[bytes], None],
        on_open: Callable[[], None],
    ) -> None:
        self._identity, self._label, self._on_frame, self._on_open = identity, label, on_frame, on_open
        self._network = network
        self._routes = [_Route(address) for address in controllers]
        self._leader: _Route | None = None
        self.report_every = 1  # heartbeats between two reports. The leader answers every second report
        self.trouble: str | None = None  # why the latest link ended
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(TICK_S, self._tick)
        self._search()

    @property
    def heard(self) -> bool:
        """Whether a leader has spoken lately, on a link that is still open."""
        return self._leader is not None

    def send(self, frame: bytes) -> None:
        """Dropped while no link is open, or while the controller is not reading."""
        for route in self._routes:
            if route.open and route.link is not None and route.link.backlog < MAX_BACKLOG_BYTES:
                route.link.send(frame)

    def close(self) -> None:
        self._timer.cancel()
        self._leader = None
        for route in self._routes:
            route.drop()

    def _search(self) -> None:
        self._leader = None
        for route in self._routes:
            if route.link is None and route.retry is None:
                self._dial(route)

    def _dial(self, route: _Route) -> None:
        route.retry = None
        route.link = DialledLink(
            route.address,
            self._identity,
            self._network,
            server=CONTROLLER,
            target=CONTROLLER,
            label=self._label,
            on_frame=lambda frame: self._received(route, frame),
            on_close=lambda reason: self._lose(route, reason),
            on_open=lambda: self._opened(route),
        )

    def _opened(self, route: _Route) -> None:
        route.open, route.quiet_ticks = True, 0
        self._on_open()

    def _received(self, route: _Route, frame: bytes) -> None:
        if frame == REPORT_NOW:
            self._opened(route)
            return
        route.quiet_ticks = 0
        if self._leader is not route:
            self._leader = route
            for other in self._routes:
                other.retry_s = FIRST_RETRY_S
                if other is not route and not other.open:
                    other.drop()
        self._on_frame(frame)

    def _lose(self, route: _Route, reason: str) -> None:
        self.trouble = f"{route.address}: {reason}"
        route.drop()
        if self._leader not in (None, route):
            return
        # The jitter keeps a fleet from dialling in step.
        route.retry = self._loop.call_later(route.retry_s * random.uniform(0.5, 1), self._dial, route)
        route.retry_s = min(2 * route.retry_s, LAST_RETRY_S)
        if route is self._leader:
            log.info("lost the controller at %s", self.trouble)
            self._search()

    def _tick(self) -> None:
        self._timer = self._loop.call_later(TICK_S, self._tick)
        slack = (self.report_every - 1) * _TICKS_A_HEARTBEAT
        for route in [route for route in self._routes if route.link is not None]:
            route.quiet_ticks += 1
            if route.quiet_ticks >= DROP_AFTER_TICKS + slack:
                self._lose(route, "silent")
            elif route.quiet_ticks >= SEARCH_AFTER_TICKS + slack and route is self._leader:
                self._search()
