"""The checkpoints that a coordinator has stored and the controller has not recorded yet.

A job goes on making checkpoints while no controller answers. Two of them are kept at most:

    offer    The one in the coordinator's reports. A report may arrive at any later time, so this checkpoint is never
             deleted by the coordinator.
    newest   The latest one made since. No report has named it, so the next checkpoint may replace it.

Both are announced in the checkpoint store, where a controller looks if the coordinator is gone.
`ebbtide.store.offers` explains why the controller never adopts a checkpoint that is being deleted.
"""

from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.runtime.actions import Announce

PATIENT_TICKS = 2  # a controller that is there records an offer well within this, and then it needs no announcement


class Unrecorded:
    """Decides which checkpoint is offered to the controller, and which are announced or deleted."""

    def __init__(self) -> None:
        self.offer: CheckpointRef | None = None
        self.newest: CheckpointRef | None = None
        self._ticks = 0  # for which the offer has waited
        self._announcing = 0
        self._closed = False  # a controller has looked for this term's announcements, so none may be deleted

    @property
    def has_room(self) -> bool:
        """Whether another periodic checkpoint may be made without the space that they take growing for ever."""
        return self.offer is None or not (self._closed or self._announcing)

    def add(self, ref: CheckpointRef) -> list[Announce]:
        if self.offer is None:
            self.offer, self._ticks = ref, 0
            return []
        if ref.final:
            # It replaces nothing and is never replaced, so it can be offered out of turn. The offer that it displaces
            # may not have been announced, so it does not wait for the controller as well.
            self.offer, self.newest, self._ticks = ref, None, PATIENT_TICKS
            return self._announce(ref, None)
        replaced, self.newest = self.newest, ref
        return self._announce(ref, replaced)

    def tick(self) -> list[Announce]:
        self._ticks += 1
        if self.offer is None or self.newest is not None or self._ticks != PATIENT_TICKS:
            return []
        return self._announce(self.offer, None)

    def announced(self, closed: bool) -> None:
        self._announcing -= 1
        self._closed |= closed

    def recorded(self, saved: CheckpointRef | None) -> bool:
        """Whether this is the news that the controller has recorded the offer. The newest is offered next."""
        if self.offer is None or saved != self.offer:
            return False
        self.offer, self.newest = self.newest, None
        self._ticks = PATIENT_TICKS  # it has been announced already
        return True

    def _announce(self, ref: CheckpointRef, replaced: CheckpointRef | None) -> list[Announce]:
        self._announcing += 1
        return [Announce(ref, replaced)]
