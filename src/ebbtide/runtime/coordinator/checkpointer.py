"""Decides when to take a checkpoint, and collects the workers' parts of the one in progress.

Once the ranks are captured at a boundary, each member stores its own and sends a `Part`. When all parts are in, the
coordinator stores a manifest, and offers the checkpoint to the controller to record.

A checkpoint that is given up gets no manifest. Every member still sends one `Part`, since the output in it has left the
blocks for good. The next checkpoint publishes that output.
"""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from ebbtide.arithmetic.libraries import OPTIONAL, unused_by_both
from ebbtide.base.trouble import Kind, Trouble
from ebbtide.job import values
from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef
from ebbtide.protocol.control import SAVE_EVERY_S, Directive
from ebbtide.protocol.peer import (
    ONE_TIME_KINDS,
    GiveUpSave,
    Go,
    PaceUpload,
    Part,
    SaveOrder,
    Unpublished,
)
from ebbtide.runtime.actions import DiscardRolledBack, FetchManifest, Note, Send, Sweep, WriteMarker
from ebbtide.runtime.coordinator.rounds import EpochLayout
from ebbtide.runtime.coordinator.unrecorded import Unrecorded
from ebbtide.store.checkpoint import Draft, Extent, Manifest, Piece
from ebbtide.store.trees import SavedTree
from ebbtide.transport.pacing import UploadPriority

COPY_SHARE = 0.005  # the share of a worker's core that copying and storing its ranks' states may take
# The share for saving its ranks whole, which costs milliseconds however small their states are. A cluster that is sped
# up cannot shorten that cost, so there the share grows with the speed, as far as the second figure.
IMAGES_SHARE, MOST_IMAGES_SHARE = 0.02, 0.1
STORE_SHARE = 1 / 3  # the share of the time for which a job may keep the store busy
NOTICE_SHARE = 0.4  # workers are warned this share of the interval ahead, to get memory for their copies
LONGEST_WAIT_S = 120.0  # the longest that a checkpoint waits for a lengthy handoff to end
LEAVERS_CRAWL_S = 30.0  # a departing worker waits for its upload, and its machine may be about to be preempted
REBALANCE_ITERATIONS = 6  # about as many as a rebalance takes
CLEAR_SHARE = 1 / 4  # at most this share of the interval is kept free of rebalances on each side of a copy
INLINE_BYTES = 16 << 20  # the most data of one checkpoint that passes through the coordinator; more counts as large


@dataclass
class _Save:
    """The checkpoint in progress."""

    iteration: int
    final: bool
    stopped: bool
    unstored: set[int]
    model: bytes
    began: float
    unused_libraries: tuple[str, ...] = tuple(OPTIONAL)
    is_given_up: bool = False
    paid_off_s: float = 0.0  # after this long, the processor time that it took is within every worker's shares
    priority: UploadPriority | None = None  # as the workers were last told
    priority_since: float = 0.0
    crawled_s: float = 0.0
    files_s: float = 0.0
    trees: list[SavedTree] = field(default_factory=list)
    digests: list[str] = field(default_factory=list)
    pieces: list[Piece] = field(default_factory=list)
    extents: list[Extent] = field(default_factory=list)


class Checkpointer:
    """Makes one checkpoint at a time. Each builds on the one before, and so publishes that one's output too."""

    def __init__(self, attempt: int, speed: float) -> None:
        self.base: Manifest | None = None  # the checkpoint that this attempt began from, or the last that it took
        self.due_at = 0.0
        self.copied_at, self.store_s = -math.inf, 0.0  # when the last checkpoint began, and how long it took to store
        self.unpublished = Unpublished()
        self.unrecorded = Unrecorded()
        self.has_final_states = False  # `base` holds the states after the job's last iteration
        self.result_ordered = False  # the checkpoint with the result has been ordered
        self.trouble: Trouble | None = None  # why the store is delaying a call
        self.interval_s = SAVE_EVERY_S / speed
        self._gap_s = 0.0  # from the last checkpoint to `due_at`
        self._postponed_at = self._move_over_at = -math.inf
        self._attempt, self._speed = attempt, speed
        self._to_restore: list[Piece] = []  # the pieces of a small checkpoint, until the workers are sent them
        self._room_made_at: int | None = None  # the directive's `keep_from` when the store was last found full
        self._save: _Save | None = None
        self._kept: dict[int, Manifest] = {}  # by iteration, the checkpoints that it knows and that may still be needed
        self._swept_streams: set[str] | None = None  # the files' contents that the last sweep spared
        self._has_spared = False  # it also spared those of checkpoints that clients were reading

    @property
    def idle(self) -> bool:
        return self._save is None

    @property
    def output_links(self) -> bytes:
        return self.base.output_links if self.base else b""

    @property
    def may_begin(self) -> bool:
        return self.idle and self.unrecorded.has_room

    @property
    def all_recorded(self) -> bool:
        return self.idle and self.unrecorded.offer is None

    @property
    def unstored(self) -> set[int]:
        """Workers whose part is not stored yet, and so cannot be released."""
        return self._save.unstored if self._save else set()

    def follow(self, directive: Directive) -> list[Sweep]:
        """Once the controller has recorded a checkpoint, older ones can be deleted."""
        self.interval_s = directive.save_every_s / self._speed
        return [self._sweep(directive, tuple(directive.held))] if self.unrecorded.recorded(directive.saved) else []

    def _sweep(self, directive: Directive, held: tuple[CheckpointRef, ...] = ()) -> Sweep:
        """Looks for contents of files to delete only if some may have been replaced, since that lists them all."""
        keep_from = directive.keep_from
        self._kept = {iteration: manifest for iteration, manifest in self._kept.items() if iteration >= keep_from}
        if (oldest := self._kept.get(keep_from)) is None:
            return Sweep(keep_from, held=held)
        before, self._swept_streams = self._swept_streams, oldest.streams
        replaced = bool(self._swept_streams) if before is None else not before <= self._swept_streams
        spared, self._has_spared = self._has_spared, bool(held)
        return Sweep(keep_from, oldest if replaced or spared else None, directive.keeps_output, held)

    def delayed(self, cause: Trouble) -> None:
        self.trouble = cause

    def make_room(self, directive: Directive) -> list[DiscardRolledBack | Sweep]:
        """Deletes what it may if the store is full. The controller then gives up the older checkpoint too."""
        is_full = self.trouble and self.trouble.kind is Kind.STORE_FULL
        if not is_full or directive.keep_from == self._room_made_at:
            return []
        self._room_made_at, sweep = directive.keep_from, self._sweep(directive)
        return [sweep] if directive.keeps_output else [DiscardRolledBack(directive.restore), sweep]

    def inherit(self, base: Manifest | None, due_at: float, unpublished: Unpublished) -> None:
        """Continues the previous coordinator's schedule."""
        self.base, self.due_at, self.unpublished = base, due_at, unpublished

    def fetch(self, ref: CheckpointRef) -> FetchManifest:
        self.has_final_states = ref.stopped
        return FetchManifest(ref, INLINE_BYTES)

    def fetched(self, manifest: Manifest, pieces: list[Piece]) -> None:
        self.base, self._to_restore, self.trouble = manifest, pieces, None

    def start(self, now: float, go: Go, layout: EpochLayout) -> list[Send]:
        """Sends the attempt's first `Go`. After a restore it says where each member's blocks are stored."""
        self.due_at = now + self.interval_s
        if self.base is None:
            return [Send(layout.members, go)]
        shares: dict[int, tuple[list[Extent], list[Piece]]] = {task: ([], []) for task in layout.members}
        for extent in self.base.extents:
            shares[layout.epoch.owners[extent.block]][0].append(extent)
        for piece in self._to_restore:
            shares[layout.epoch.owners[piece.block]][1].append(piece)
        self._to_restore = []
        go = replace(go, stopped=self.has_final_states, new_constants=self.base.term == ORIGIN_TERM)
        return [
            Send([task], replace(go, restore=where, pieces=pieces, trees=self.base.trees))
            for task, (where, pieces) in shares.items()
        ]

    def due(self, now: float, resizing: bool, worker_bytes: float, lengthy: bool = False) -> bool:
        """Whether a periodic checkpoint is due.

        A large one is postponed during a resize, for one interval at most, since it would compete for bandwidth and
        delay the release of workers. It is postponed for longer during a `lengthy` handoff.
        """
        if (resizing or lengthy) and worker_bytes > INLINE_BYTES:
            self._postponed_at = now
            if lengthy:
                self._move_over_at = now + NOTICE_SHARE * self.interval_s
        return now >= self._next_at()

    def near(self, now: float) -> bool:
        """Whether a checkpoint is so near that workers should get memory ready for their copies."""
        return self.idle and now + NOTICE_SHARE * self.interval_s > self._next_at()

    def holds_rebalance(self, now: float, worker_bytes: float, iteration_s: float) -> bool:
        """Whether a rebalance should wait, because a large copy has just been made or is about to be."""
        clear_s = min(REBALANCE_ITERATIONS * iteration_s, CLEAR_SHARE * max(self.interval_s, self._gap_s))
        last_at = self.due_at - self._gap_s
        return worker_bytes > INLINE_BYTES and min(abs(now - last_at), abs(now - self._next_at())) < clear_s

    def _next_at(self) -> float:
        wanted_at = max(self.due_at, self._postponed_at + NOTICE_SHARE * self.interval_s)
        for_move_s = min(self._move_over_at - self.due_at, LONGEST_WAIT_S)
        return min(wanted_at, self.due_at + max(self.interval_s, self._gap_s, for_move_s))

    def begin(
        self, now: float, iteration: int, members: list[int], model: bytes, stopped: bool, final: bool = False
    ) -> SaveOrder:
        """Begins a checkpoint. `stopped` says that the iterations are over, and `final` that it holds the result."""
        self.result_ordered = final
        self._save = _Save(iteration, final, stopped, set(members), model, now)
        return SaveOrder(INLINE_BYTES // len(members))

    def share_out(self, save: SaveOrder, layout: EpochLayout, keep_from: int) -> dict[int, SaveOrder]:
        """Each member's order. It names the last images of that member's ranks, so that only changes are stored."""
        previous: dict[int, list[Extent]] = {task: [] for task in layout.members}
        for extent in self.base.extents if self.base and self.base.term != ORIGIN_TERM else ():
            if extent.kind == "image":
                previous[layout.epoch.owners[extent.block]].append(extent)
        return {task: replace(save, previous=images, keep_from=keep_from) for task, images in previous.items()}

    def pace_upload(self, now: float, awaited: bool, moving: bool, leaving: bool, job_bytes: float) -> list[Send]:
        """Tells the workers, on any change, how much of the network a large upload may take.

        It yields to the job's messages, nearly stops while blocks are `moving`, and hurries if it is `awaited`.
        """
        save = self._save
        if save is None or job_bytes <= INLINE_BYTES:
            return []
        if save.priority == "minimal":
            save.crawled_s += now - save.priority_since
        crawls = moving and not (leaving and save.crawled_s > LEAVERS_CRAWL_S)
        priority: UploadPriority = "full" if awaited else "minimal" if crawls else "background"
        told, save.priority, save.priority_since = save.priority, priority, now
        return [] if told == priority else [Send(sorted(save.unstored), PaceUpload(priority))]

    def has_stored(self, iteration: int) -> bool:
        return self.base is not None and self.base.iteration == iteration

    def give_up(self, before: int) -> list[Note | Send]:
        """Gives up a checkpoint that still awaits parts, if every member has copied it and run on to `before`."""
        save = self._save
        if save is None or save.is_given_up or not save.unstored or save.iteration >= before:
            return []
        save.is_given_up = True
        return [
            Note("gave_up_save", {"iteration": save.iteration}),
            Send(sorted(save.unstored), GiveUpSave(save.iteration)),
        ]

    def add(self, task: int, part: Part) -> Draft | None:
        """Takes a worker's part. Returns the draft of the whole checkpoint once all parts are in."""
        save = self._save
        assert save and part.iteration == save.iteration
        save.unstored.remove(task)
        save.pieces += part.pieces
        save.extents += part.extents
        save.trees += part.trees
        save.digests += part.digests
        images_share = min(IMAGES_SHARE * self._speed, MOST_IMAGES_SHARE)
        save.paid_off_s = max(save.paid_off_s, part.cpu_s * part.state_share / COPY_SHARE, part.cpu_s / images_share)
        save.files_s = max(save.files_s, part.files_s)
        save.unused_libraries = unused_by_both(save.unused_libraries, part.unused_libraries)
        return None if save.unstored else self._draft(save)

    def _draft(self, save: _Save) -> Draft | None:
        pieces, save.pieces = [*self.unpublished.pieces, *save.pieces], []
        save.extents[:0] = self.unpublished.extents
        if save.is_given_up:
            extents = [extent for extent in save.extents if extent.kind in ONE_TIME_KINDS]
            self.unpublished = Unpublished(extents, [piece for piece in pieces if piece.kind in ONE_TIME_KINDS])
            self._save = self.trouble = None
            return None
        self.unpublished = Unpublished()
        if self.base and self.has_final_states:
            save.extents += (extent for extent in self.base.blocks if extent.kind != "image")
        facts = save.final, save.stopped, save.unused_libraries
        draft = Draft(save.iteration, self._attempt, pieces, save.extents, self.base, save.model, *facts)
        return replace(
            draft, trees=save.trees, program_digest=values.digest(sorted(save.digests)) if save.digests else ""
        )

    def marker_written(self, closed: bool) -> None:
        self.unrecorded.marker_written(closed)
        if self.idle:
            self.trouble = None  # the marker was the call that the store had delayed

    def committed(self, now: float, ref: CheckpointRef, manifest: Manifest) -> list[WriteMarker]:
        """The manifest is stored. The next checkpoint is timed by what this one cost."""
        save = self._save
        assert save
        # After an outage the time taken says nothing about the store's load, and much work is unsaved.
        # Nor does the time for new files count: a longer gap would only bring more of them.
        store_s = 0.0 if self.trouble else now - save.began - save.crawled_s - save.files_s
        self._gap_s = max(self.interval_s, save.paid_off_s, store_s / STORE_SHARE)
        self.due_at, self.copied_at, self.store_s = save.began + self._gap_s, save.began, store_s
        self._save, self.base, self.trouble, self.has_final_states = None, manifest, None, ref.stopped
        if (replaced := self.unrecorded.newest) and not ref.final:
            self._kept.pop(replaced.iteration, None)
        self._kept.setdefault(ref.iteration, manifest)
        return self.unrecorded.add(ref)
