"""Finds the machine that is to blame for connections that are stuck. See journal/leaving-slow-links.md.

A slow link holds up both ends of a connection, so the blame goes to the machine that all of a group's stuck pairs have
in common. If they have none, the whole network is slow, and no machine is better than another.
"""

from ebbtide.protocol.control import MachineReport

SETTLE_S = 3.0  # for which the blame must rest on one machine, since the first pair to be reported shows only two ends
FRESH_S = 30.0  # a pair is blamed on a machine for this long after it was last stuck
MEMORY_S = 1800.0  # and it counts as evidence for this long, so that a job does not try one machine after another


class SlowLinks:
    """Nothing here is recorded. Pairs are known by their addresses, as agents know them."""

    def __init__(self) -> None:
        self.machines: set[str] = set()  # whose links are slow
        self._blamed_since: dict[str, float] = {}  # by machine
        self._stuck_at: dict[str, dict[str, float]] = {}  # by both ends of each pair
        self._is_light: dict[str, bool] = {}  # by address. A link that moves much is full, and not slow

    def heard(self, now: float, report: MachineReport) -> None:
        machine, host = report.machine, report.host
        self._is_light[host] = report.has_light_traffic
        for peer in filter(self._is_light.__contains__, report.stuck_peers):
            self._stuck_at.setdefault(host, {})[peer] = self._stuck_at.setdefault(peer, {})[host] = now
        if host not in self._stuck_at or not self._is_to_blame(now, host):
            self._clear(machine)
        elif now - self._blamed_since.setdefault(machine, now) >= SETTLE_S:
            self.machines.add(machine)

    def forget(self, now: float, machine: str, host: str) -> None:
        self._clear(machine)
        self._is_light.pop(host, None)
        self._stuck_at = {one: peers for one in self._stuck_at if (peers := self._peers(now, one))}

    def _clear(self, machine: str) -> None:
        self._blamed_since.pop(machine, None)
        self.machines.discard(machine)

    def _peers(self, now: float, host: str) -> dict[str, float]:
        return {peer: at for peer, at in self._stuck_at[host].items() if now - at < MEMORY_S}

    def _is_to_blame(self, now: float, host: str) -> bool:
        """Of a lone pair one end is blamed. If that is wrong, the other is in the next pair too."""
        peers = self._peers(now, host)
        is_centre = all(len(self._peers(now, peer)) == 1 for peer in peers)
        yields = len(peers) == 1 and any(self._is_light.get(peer) and peer > host for peer in peers)
        return is_centre and not yields and self._is_light[host] and any(now - at < FRESH_S for at in peers.values())
