"""Which host runs which machine. No I/O and no clock."""

from collections.abc import Iterable
from dataclasses import dataclass, field


@dataclass
class Host:
    """What the cloud knows of one host."""

    incarnation: str
    room: int
    connected: bool = True
    wanted: set[str] = field(default_factory=set)  # the machines that it should run
    ending: set[str] = field(default_factory=set)  # unwanted, and not yet known to be gone: they still take room

    @property
    def free(self) -> int:
        return self.room - len(self.wanted) - len(self.ending) if self.connected else 0


class Placement:
    """Spreads booted machines over the hosts.

    A silent host keeps its machines however long it is silent, since only the host can tell whether they still run.
    """

    def __init__(self) -> None:
        self.hosts: dict[str, Host] = {}
        self.homes: dict[str, str] = {}  # machine to host, while it is wanted
        self._waiting: dict[str, None] = {}  # booted, in order, with no host free
        self._ran_on: dict[str, str] = {}  # machine to host, even once it has ended
        self._last: set[str] = set()

    def sign_up(self, name: str, incarnation: str, room: int) -> list[str]:
        """Returns the machines that it has lost by restarting."""
        known = self.hosts.get(name)
        if known and known.incarnation == incarnation:
            known.connected = True
            return []
        self.hosts[name] = Host(incarnation, room)
        lost = sorted(known.wanted) if known else []
        for machine in lost:
            del self.homes[machine]
        return lost

    def disconnect(self, name: str) -> None:
        self.hosts[name].connected = False

    def ceiling(self) -> int:
        """The most machines that can be held, given the hosts."""
        return sum(host.room if host.connected else len(host.wanted) for host in self.hosts.values())

    def pass_over(self, machines: Iterable[str]) -> None:
        """From now on, the hosts of just these machines are taken last."""
        self._last = {self._ran_on[machine] for machine in machines if machine in self._ran_on}

    def boot(self, machine: str) -> None:
        self._waiting[machine] = None

    def assign(self) -> set[str]:
        """Spread waiting machines over the hosts. Returns the hosts that have been given any."""
        given = set()
        for machine in list(self._waiting):
            free = [name for name, host in self.hosts.items() if host.free > 0]
            if not free:
                break
            free = [name for name in free if name not in self._last] or free
            name = min(free, key=lambda name: len(self.hosts[name].wanted) / self.hosts[name].room)
            del self._waiting[machine]
            self.hosts[name].wanted.add(machine)
            self.homes[machine] = self._ran_on[machine] = name
            given.add(name)
        return given

    def end(self, machine: str) -> str | None:
        """Returns the host that must be told."""
        self._waiting.pop(machine, None)
        name = self.homes.pop(machine, None)
        if name is not None:
            self.hosts[name].wanted.remove(machine)
            self.hosts[name].ending.add(machine)
            self.hosts[name] = self.hosts.pop(name)  # to the back, or a slow machine's host would run its replacement
        return name

    def on_report(self, name: str, present: set[str]) -> None:
        """The host has processes of just these machines."""
        self.hosts[name].ending &= present
