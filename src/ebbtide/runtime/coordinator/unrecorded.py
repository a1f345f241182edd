"""The checkpoints that a coordinator has stored and the controller has not recorded yet.

A job goes on making checkpoints while no controller answers. Two of them are kept at most:

    offer    The one in the coordinator's reports. A report may arrive at any later time, so this checkpoint is never
             deleted by the coordinator.
    newest   The latest one made since. No report has named it, so the next checkpoint may replace it.

Both get a marker in the checkpoint store, where a controller looks if the coordinator is gone. `ebbtide.store.markers`
explains why the controller never adopts a checkpoint that is being deleted.
"""

from dataclasses import dataclass

from msgspec import structs

from ebbtide.job.spec import CheckpointRef
from ebbtide.runtime.actions import WriteMarker

MARKER_AFTER_TICKS = 2  # a running controller records an offer sooner than this, and then no marker is needed


@dataclass
class Unrecorded:
    """Decides which checkpoint is offered to the controller, which get markers, and which are deleted."""

    offer: CheckpointRef | None = None
    newest: CheckpointRef | None = None
    markers_in_flight: int = 0
    _ticks: int = 0  # for which the offer has waited
    _closed: bool = False  # a controller has looked for this attempt's markers, so no checkpoint may be deleted

    @property
    def has_room(self) -> bool:
        """Whether another periodic checkpoint can be made without the unrecorded ones piling up."""
        return self.offer is None or not (self._closed or self.markers_in_flight)

    def add(self, ref: CheckpointRef, copy: CheckpointRef | None = None) -> list[WriteMarker]:
        """`copy` is the newest fast copy that was offered. A later attempt may have begun from it, with its files."""
        if self.offer is None:
            self.offer, self._ticks = ref, 0
            return []
        if ref.final:
            # A final checkpoint neither replaces another nor is replaced, so it is offered at once. The offer that it
            # displaces may have no marker, so this one gets its marker without the usual wait.
            if ref.has_failed:
                ref = structs.replace(ref, before=self.newest or self.offer)
            self.offer, self.newest, self._ticks = ref, None, MARKER_AFTER_TICKS
            return self._write_marker(ref, None)
        replaced, self.newest = self.newest, ref
        if replaced and copy and replaced.iteration == copy.iteration:  # deleting the one would delete the other
            replaced = None
        kept = copy if copy and copy.iteration > self.offer.iteration else self.offer
        return self._write_marker(ref, replaced, replaced and kept)

    def tick(self) -> list[WriteMarker]:
        self._ticks += 1
        if self.offer is None or self.newest is not None or self._ticks != MARKER_AFTER_TICKS:
            return []
        return self._write_marker(self.offer, None)

    def marker_written(self, closed: bool) -> None:
        self.markers_in_flight -= 1
        self._closed |= closed

    def recorded(self, saved: CheckpointRef | None) -> bool:
        """Returns whether `saved` shows that the offer is dealt with. If so, the newest is next.

        A controller that has looked for markers may have recorded a later checkpoint than the one on offer.
        """
        if self.offer is None or saved is None or saved.term != self.offer.term or saved.rank < self.offer.rank:
            return False
        self.offer = self.newest if self.newest and self.newest.rank > saved.rank else None
        self.newest = None
        self._ticks = MARKER_AFTER_TICKS  # it has its marker already
        return True

    def _write_marker(
        self, ref: CheckpointRef, replaced: CheckpointRef | None, kept: CheckpointRef | None = None
    ) -> list[WriteMarker]:
        self.markers_in_flight += 1
        return [WriteMarker(ref, replaced, kept)]
