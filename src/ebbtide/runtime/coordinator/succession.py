"""Passes the charge of a term from one coordinator to the next."""

from dataclasses import astuple

from ebbtide.protocol import peer
from ebbtide.runtime.actions import Connect, CoordinatorAction, Note, Send
from ebbtide.runtime.coordinator.saving import Saving
from ebbtide.runtime.coordinator.steering import Steering
from ebbtide.runtime.coordinator.waves import Roads


class Succession:
    """A successor connects to the workers beforehand, and keeps what they send until it is in charge."""

    def __init__(self, steering: Steering, saving: Saving, out: list[CoordinatorAction]) -> None:
        self._steering, self._saving, self._out = steering, saving, out
        self._warming: tuple[int, int, set[int]] | None = None  # who asked, the plan, and the links not yet open
        self._early: list[tuple[int, peer.PeerMessage]] = []

    def hear(self, sender: int, message: peer.PeerMessage) -> None:
        if isinstance(message, peer.Prepare):
            self._steering.places |= message.places
            self._warming = sender, message.plan, set(message.peers)
            self._out.append(Connect(message.places, message.peers))
        else:
            self._early.append((sender, message))

    def connected(self, seat: int) -> None:
        if self._warming:
            asker, plan, unconnected = self._warming
            unconnected.discard(seat)
            if not unconnected:
                self._warming = None
                self._out.append(Send([asker], peer.Ready(plan)))

    def bequeath(self, now: float, running_since: float, gauge: bytes, eligible_s: float) -> None:
        steering = self._steering
        assert steering.handoff and steering.handoff.assignment
        word = peer.Succeed(
            epoch=steering.layout.epoch,
            assignment=steering.handoff.assignment.number,
            plan=steering.plan,
            retired=sorted(steering.gone),
            changes=list(steering.changes),
            running_s=now - running_since,
            gauge=gauge,
            base=self._saving.base,
            save_in_s=self._saving.due_at - now,
            roads=astuple(steering.roads),
            eligible_s=eligible_s,
        )
        self._out.append(Note("succeeded", {"by": word.epoch.coordinator, "iteration": word.epoch.first}))
        self._out.append(Send([word.epoch.coordinator], word))

    def inherit(self, now: float, predecessor: int, word: peer.Succeed) -> list[tuple[int, peer.PeerMessage]]:
        """Returns the messages that have waited for this, with their senders."""
        steering = self._steering
        steering.settled, steering.plan = word.assignment, word.plan
        steering.gone |= dict.fromkeys([*word.retired, predecessor], "has been let go")
        steering.changes += word.changes
        steering.roads = Roads(*word.roads)
        self._saving.base, self._saving.due_at = word.base, now + word.save_in_s
        self._out.append(Note("settled", {"assignment": word.assignment, "declined": None}))
        early, self._early = self._early, []
        return early
