"""Moves a running attempt from one coordinator to another, at a boundary and with no rollback.

The successor first gets a `Prepare`, and connects to every worker. An epoch then names it. Once all earlier iterations
are done, the old coordinator sends its state in a `Succeed`, and from then on only forwards what still reaches it.
"""

from dataclasses import astuple

from ebbtide.protocol import peer
from ebbtide.runtime.actions import Connect, CoordinatorAction, Note, Send
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from ebbtide.runtime.coordinator.reconfiguration import Reconfiguration


class Succession:
    """Both ends of a change of coordinator. A successor keeps the workers' messages until it is in charge."""

    def __init__(self, reconfig: Reconfiguration, checkpointer: Checkpointer, out: list[CoordinatorAction]) -> None:
        self.predecessor: int | None = None  # the old coordinator, while workers may still send to it
        self._reconfig, self._checkpointer, self._out = reconfig, checkpointer, out
        self._connecting: tuple[int, int, set[int]] | None = None  # who asked, the handoff, and unopened links
        self._early: list[tuple[int, peer.PeerMessage]] = []

    def receive(self, sender: int, message: peer.PeerMessage) -> None:
        """Takes a message that has come before this coordinator is in charge."""
        if isinstance(message, peer.Prepare):
            self._reconfig.add_places(message.places)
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

    def hand_over(
        self, now: float, running_s: float, model: bytes, eligible_s: float, placement: int, fence: int
    ) -> None:
        """Sends this coordinator's state to the successor that the newest epoch names."""
        reconfig = self._reconfig
        assert reconfig.handoff and reconfig.handoff.assignment
        state = peer.Succeed(
            epoch=reconfig.layout.epoch,
            assignment=reconfig.handoff.assignment.number,
            handoff_id=reconfig.handoff_id,
            retired=sorted(reconfig.gone),
            changes=list(reconfig.changes),
            running_s=running_s,
            model=model,
            base=self._checkpointer.base,
            save_in_s=self._checkpointer.due_at - now,
            bandwidth=astuple(reconfig.bandwidth),
            eligible_s=eligible_s,
            placement=placement,
            fence=fence,
            files_left=self._checkpointer.files.left,
            unpublished=self._checkpointer.unpublished,
        )
        self._out.append(Note("succeeded", {"by": state.epoch.coordinator, "iteration": state.epoch.first}))
        self._out.append(Send([state.epoch.coordinator], state))

    def take_over(self, now: float, predecessor: int, state: peer.Succeed) -> list[tuple[int, peer.PeerMessage]]:
        """Adopts the predecessor's state. Returns the messages that came early, with their senders."""
        self.predecessor = predecessor
        self._reconfig.inherit(predecessor, state)
        self._checkpointer.inherit(state.base, now + state.save_in_s, state.files_left, state.unpublished)
        early, self._early = self._early, []
        return early

    def release_predecessor(self) -> None:
        """Every worker has finished an iteration under this coordinator, so none sends to the old one any more."""
        self.predecessor = None
