"""Moves a running attempt from one coordinator to another, at a boundary and with no rollback.

The successor first gets a `Prepare`, and connects to every worker. An epoch then names it. Once all earlier iterations
are done, the old coordinator sends its state in a `Succeed`, and from then on only forwards what still reaches it.

The parts that decide about saves and copies are sent whole, with any save that is under way, so none of their fields
can be forgotten. Those whose names end in `_at` are times, which the successor moves to its own machine's clock.
"""

from dataclasses import astuple, is_dataclass

import msgspec

from ebbtide.protocol import peer
from ebbtide.runtime.actions import Connect, Note, Send
from ebbtide.runtime.coordinator.attempt import Attempt
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from ebbtide.runtime.coordinator.limit import Limit
from ebbtide.runtime.coordinator.notices import Notices

_Saving = tuple[Checkpointer, Notices, Limit]


class Succession:
    """Both ends of a change of coordinator. A successor keeps the workers' messages until it is in charge."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt, self._out = attempt, attempt.out
        self._connecting: tuple[int, int, set[int]] | None = None  # who asked, the handoff, and unopened links
        self._early: list[tuple[int, peer.PeerMessage]] = []

    @property
    def _saving(self) -> _Saving:
        return self._attempt.checkpointer, self._attempt.notices, self._attempt.limit

    def receive(self, sender: int, message: peer.PeerMessage) -> None:
        """Takes a message that has come before this coordinator is in charge."""
        if isinstance(message, peer.Prepare):
            self._attempt.reconfig.places |= message.places
            self._connecting = sender, message.handoff_id, set(message.peers)
            self._out.append(Connect(message.places, message.peers))
        else:
            self._early.append((sender, message))

    def connected(self, task: int) -> None:
        if self._connecting:
            asker, handoff_id, unconnected = self._connecting
            unconnected.discard(task)
            if not unconnected:
                self._connecting = None
                self._out.append(Send([asker], peer.Ready(handoff_id)))

    def hand_over(self, now: float, running_s: float) -> None:
        """Sends this coordinator's state to the successor that the newest epoch names."""
        attempt, reconfig = self._attempt, self._attempt.reconfig
        assert reconfig.handoff and reconfig.handoff.assignment
        state = peer.Succeed(
            epoch=reconfig.layout.epoch,
            assignment=reconfig.handoff.assignment.number,
            handoff_id=reconfig.handoff_id,
            retired=sorted(reconfig.gone),
            changes=list(reconfig.changes),
            running_s=running_s,
            model=attempt.meter.model.snapshot(),
            saving=msgspec.msgpack.encode(self._saving),
            sent_at=now,
            bandwidth=astuple(reconfig.bandwidth),
            placement=attempt.holds.placement_number,
            fence=attempt.fences.number,
            unsavable=attempt.holds.unsavable,
            edits_sent=attempt.edits.sent,
            edits_unrecorded=attempt.edits.unrecorded,
            directive=attempt.directive,
        )
        self._out.append(Note("succeeded", {"by": state.epoch.coordinator, "iteration": state.epoch.first}))
        self._out.append(Send([state.epoch.coordinator], state))

    def take_over(self, now: float, predecessor: int, state: peer.Succeed) -> list[tuple[int, peer.PeerMessage]]:
        """Adopts the predecessor's state. Returns the messages that came early, with their senders."""
        attempt = self._attempt
        attempt.predecessor = predecessor
        attempt.reconfig.inherit(predecessor, state)
        for own, inherited in zip(self._saving, msgspec.msgpack.decode(state.saving, type=_Saving), strict=True):
            _move_times(inherited, now - state.sent_at)
            vars(own).update(vars(inherited))
        attempt.checkpointer.unrecorded.markers_in_flight = 0  # the predecessor hears of those
        attempt.holds.unsavable = state.unsavable
        attempt.edits.sent, attempt.edits.unrecorded = state.edits_sent, state.edits_unrecorded
        attempt.meter.restore(state.model)
        attempt.holds.placement_number, attempt.fences.number = state.placement, state.fence
        early, self._early = self._early, []
        return early


def _move_times(state: object, by_s: float) -> None:
    if isinstance(state, dict):
        for value in state.values():
            _move_times(value, by_s)
    elif is_dataclass(state):
        fields = vars(state)
        fields.update({name: value + by_s for name, value in fields.items() if name.endswith("_at")})
        _move_times(fields, by_s)
