"""A model of the links to the controllers. Unlike TCP, they may also lose, delay and repeat messages."""

import msgspec

from ebbtide.transport import uplink

SEARCH_AFTER_S = uplink.SEARCH_AFTER_TICKS * uplink.TICK_S
DROP_AFTER_S = uplink.DROP_AFTER_TICKS * uplink.TICK_S
LATEST_S = 12.0


class Wire:
    """One link. To `PeerConnections` it is an `ebbtide.transport.link.Link`."""

    backlog = 0
    round_trip_s = None

    def __init__(self, uplink, leader_term):
        self.name, self.uplink, self.leader_term = uplink.name, uplink, leader_term
        self.heard_at = leader_term.kernel.now
        self.on_frame = self.on_close = None
        self._open = True
        self._spoiled = {}

    def send(self, frame):
        self.carry(self.leader_term, self.uplink.owner, self.uplink.hear, self, frame)

    def close(self):
        if self._open:
            self._open = False
            self.leader_term.kernel.stream(self.leader_term, self.uplink.owner, self.uplink.lose, self)

    def arrive(self, frame):
        if self._open and self.on_frame:
            self.on_frame(frame)

    def hung_up(self):
        if self._open:
            self.on_close("closed")

    def carry(self, sender, receiver, *delivery):
        """Never spoils two messages running, so that noise alone is not silence."""
        kernel, noise = sender.kernel, self.leader_term.world.noise
        if noise and not self._spoiled.pop(sender, False) and kernel.random.random() < noise:
            fate = kernel.random.choice(("lost", "late", "repeated"))
            self.leader_term.world.marks[f"a control message is {fate}"] += 1
            if fate != "lost":
                kernel.after(kernel.random.random() ** 2 * LATEST_S, kernel.stream, sender, receiver, *delivery)
            if fate != "repeated":
                self._spoiled[sender] = True
                return
        kernel.stream(sender, receiver, *delivery)


class Uplink:
    """While no leader is heard, it dials every controller that believes that it leads. A silent link is dropped."""

    def __init__(self, world, owner, name, kind, on_message, on_open):
        self.world, self.owner, self.name = world, owner, name
        self._kind, self._on_message, self._on_open = kind, on_message, on_open
        self._wires = {}
        self._leader = None

    def send(self, report):
        kernel, frame = self.world.kernel, msgspec.msgpack.encode(report)
        for wire in [wire for wire in self._wires.values() if kernel.now - wire.heard_at > DROP_AFTER_S]:
            self._drop(wire)
        if self._leader is None or kernel.now - self._leader.heard_at > SEARCH_AFTER_S:
            self._search()
        for leader_term, wire in self._wires.items():
            wire.carry(self.owner, leader_term, wire.arrive, frame)

    def hear(self, wire, frame):
        if self._wires.get(wire.leader_term) is wire:
            wire.heard_at, self._leader = self.world.kernel.now, wire
            self._on_message(msgspec.msgpack.decode(frame, type=self._kind))

    def lose(self, wire):
        if self._wires.get(wire.leader_term) is wire:
            self._drop(wire)
            self.owner.after(0.05, self._on_open)

    def reset(self):
        for wire in list(self._wires.values()):
            self.lose(wire)

    def close(self):
        for wire in list(self._wires.values()):
            self._drop(wire)

    def _search(self):
        kernel, self._leader = self.world.kernel, None
        for leader_term in [controller.leader_term for controller in self.world.controllers]:
            if leader_term and leader_term not in self._wires:
                wire = self._wires[leader_term] = Wire(self, leader_term)
                kernel.stream(self.owner, leader_term, leader_term.accept, wire)

    def _drop(self, wire):
        del self._wires[wire.leader_term]
        if wire is self._leader:
            self._leader = None
        self.world.kernel.stream(self.owner, wire.leader_term, wire.hung_up)
