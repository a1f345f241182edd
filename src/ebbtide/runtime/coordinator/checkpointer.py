"""Decides when to take a checkpoint, and collects the workers' parts of the one in progress.

Once the ranks are captured at a boundary, each member stores its own and sends a `Part`. When all parts are in, the
coordinator stores a manifest, and offers the checkpoint to the controller to record.

A checkpoint that is given up gets no manifest. Every member still sends one `Part`, since the output in it has left the
blocks for good. The next checkpoint publishes that output.

A fast copy (copies.py) is collected in the same way. A job that makes copies saves by choosing one of them: once that
copy's manifest is stored, the members store its ranks and send a second `Part`. Later copies need not wait for that.
"""

import math
import sys
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from ebbtide.arithmetic.libraries import OPTIONAL, unused_by_both
from ebbtide.base.trouble import Kind, Trouble
from ebbtide.job import values
from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef
from ebbtide.protocol.control import SAVE_EVERY_S, Directive
from ebbtide.protocol.peer import (
    ONE_TIME_KINDS,
    CopySchedule,
    GiveUpSave,
    Go,
    PaceUpload,
    Part,
    SaveCopy,
    SaveOrder,
    SaveStates,
    Unpublished,
)
from ebbtide.runtime.actions import DiscardRolledBack, FetchManifest, Note, Send, Sweep, WriteMarker
from ebbtide.runtime.coordinator.copies import Copies, best_gap_s
from ebbtide.runtime.coordinator.rounds import EpochLayout
from ebbtide.runtime.coordinator.unrecorded import Unrecorded
from ebbtide.store.checkpoint import Draft
from ebbtide.store.chunks import Span
from ebbtide.store.manifest import Extent, KeptRank, Manifest, Piece
from ebbtide.store.trees import SavedTree
from ebbtide.transport.pacing import UploadPriority

COPY_SHARE = 0.005  # the share of a worker's core that copying and storing its ranks' states may take
# The share for saving its ranks whole, which costs milliseconds however small their states are. A cluster that is sped
# up cannot shorten that cost, so there the share grows with the speed, as far as the second figure.
IMAGES_SHARE, MOST_IMAGES_SHARE = 0.02, 0.1
WANTED_SHARE, THRIFTY_INTERVALS = 0.008, 3  # saving keeps to this smaller share, if a gap of so many intervals suffices
TRIAL_GAP_S = 60.0  # a checkpoint's processor time puts the next off for longer only if the one before cost as much
STORE_SHARE = 1 / 3  # the share of the time for which a job may keep the store busy
COVERED_STORE_SHARE = 0.1  # the same while fast copies cover it, which leaves the store to jobs that are ending
NOTICE_SHARE = 0.4  # workers are warned this share of the interval ahead, to get memory for their copies
LONGEST_WAIT_S = 120.0  # the longest that a checkpoint waits for a lengthy handoff to end
LEAVERS_CRAWL_S = 30.0  # a departing worker waits for its upload, and its machine may be about to be preempted
REBALANCE_ITERATIONS = 6  # about as many as a rebalance takes
CLEAR_SHARE = 1 / 4  # at most this share of the interval is kept free of rebalances on each side of a copy
INLINE_BYTES = 16 << 20  # the most data of one checkpoint that passes through the coordinator; more counts as large


@dataclass
class _Save:
    """A checkpoint or a fast copy in progress."""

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
    cpu_s: float = 0.0  # of the worker that took most
    of_copy: Manifest | None = None  # the fast copy whose ranks it saves
    # The rest is for a fast copy.
    saved_by: EpochLayout | None = None  # its members, if it is to be saved
    kept: list[KeptRank] = field(default_factory=list)
    refusals: dict[str, str] = field(default_factory=dict)
    mapped: dict[str, Span] = field(default_factory=dict)

    @property
    def owing(self) -> Iterable[int]:
        return self.saved_by.members if self.saved_by else self.unstored


class Checkpointer:
    """Makes one checkpoint at a time. Each builds on the one before, and so publishes that one's output too."""

    def __init__(self, attempt: int, speed: float) -> None:
        self.base: Manifest | None = None  # the checkpoint that this attempt began from, or the last that it took
        self.due_at = 0.0
        self.copied_at, self.store_s = -math.inf, 0.0  # when the last checkpoint began, and how long it took to store
        self.unpublished = Unpublished()
        self.unrecorded = Unrecorded()
        self.copies = Copies(speed)
        self.has_final_states = False  # `base` holds the states after the job's last iteration
        self.result_ordered = False  # the checkpoint with the result has been ordered
        self.trouble: Trouble | None = None  # why the store is delaying a call
        self.interval_s = SAVE_EVERY_S / speed
        self._gap_s = 0.0  # from the last checkpoint to `due_at`
        self._paid_off_s = 0.0  # that of the last checkpoint
        self._postponed_at = self._move_over_at = -math.inf
        self._attempt, self._speed = attempt, speed
        self._keep_from = 0  # as in the directive
        self._best_bytes_per_s = 0.0  # at which the store has taken any checkpoint
        self._to_restore: list[Piece] = []  # the pieces of a small checkpoint, until the workers are sent them
        self._room_made_at: int | None = None  # the directive's `keep_from` when the store was last found full
        self._save: _Save | None = None
        self._copy: _Save | None = None
        self._copied_files_s = 0.0  # how long copies have spent on storing files since the last checkpoint
        self._kept: dict[int, Manifest] = {}  # by iteration, the checkpoints that it knows and that may still be needed
        self._swept_streams: set[str] | None = None  # the files' contents that the last sweep spared
        self._has_spared = False  # it also spared those of checkpoints that clients were reading

    @property
    def idle(self) -> bool:
        return self._save is None and self._copy is None

    @property
    def may_copy(self) -> bool:
        return self._copy is None and (self._save is None or self._save.of_copy is not None) and self.copies.may_keep

    @property
    def newest(self) -> Manifest | None:
        """The checkpoint or fast copy whose output and files the next one builds on."""
        return self.copies.schedule.tip or self.base

    @property
    def unsaved_copy(self) -> Manifest | None:
        copy = self.copies.schedule.whole
        return copy if copy and not (self.base and self.base.iteration >= copy.iteration) else None

    @property
    def saved_images(self) -> list[Extent]:
        """Those that the next checkpoint may build on."""
        extents = self.base.extents if self.base and self.base.term != ORIGIN_TERM else ()
        return [extent for extent in extents if extent.kind == "image"]

    @property
    def is_committing(self) -> bool:
        return any(save and not save.unstored for save in (self._save, self._copy))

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
        return {task for save in (self._save, self._copy) if save for task in save.owing}

    def follow(self, directive: Directive) -> list[Sweep]:
        """Once the controller has recorded a checkpoint, older ones can be deleted."""
        self.interval_s, self._keep_from = directive.save_every_s / self._speed, directive.keep_from
        self.copies.follow(directive)
        if not self.copies.schedule.is_store_slow:
            self.copies.judge_store(self.interval_s)
        self._put_off_save()
        return [self._sweep(directive, tuple(directive.held))] if self.unrecorded.recorded(directive.saved) else []

    def _put_off_save(self) -> None:
        """Only a save frees the files that copies have replaced, so it is not put off once those have cost more."""
        schedule = self.copies.schedule
        if self._copied_files_s <= max(self.store_s, self.interval_s):
            later_s = min(max(self.copies.covers_until - self.due_at, 0.0), schedule.extra_gap_s)
            self.due_at, self._gap_s = self.due_at + later_s, self._gap_s + later_s
            schedule.extra_gap_s -= later_s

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

    def delayed(self, cause: Trouble | None) -> None:
        self.trouble = cause

    def make_room(self, directive: Directive) -> list[DiscardRolledBack | Sweep]:
        """Deletes what it may if the store is full. The controller then gives up the older checkpoint too."""
        is_full = self.trouble and self.trouble.kind is Kind.STORE_FULL
        if not is_full or directive.keep_from == self._room_made_at:
            return []
        self._room_made_at, sweep = directive.keep_from, self._sweep(directive)
        copy = directive.copies.restore
        began_from = copy.ref if copy else directive.restore
        return [sweep] if directive.keeps_output else [DiscardRolledBack(began_from), sweep]

    def inherit(self, base: Manifest | None, due_at: float, unpublished: Unpublished) -> None:
        """Continues the previous coordinator's schedule."""
        self.base, self.due_at, self.unpublished = base, due_at, unpublished

    def fetch(self, ref: CheckpointRef) -> FetchManifest:
        self.has_final_states = ref.stopped
        copy = self.copies.plan.restore
        return FetchManifest(ref, 0 if copy and copy.ref != ref else INLINE_BYTES)

    def fetched(self, manifest: Manifest, pieces: list[Piece]) -> None:
        self._to_restore, self.trouble = pieces, None
        if manifest.kept:
            self.copies.schedule = CopySchedule(tip=manifest, is_store_slow=True, whole=manifest)
        else:
            self.base = manifest

    def start(self, now: float, go: Go, layout: EpochLayout, machines: Mapping[int, str]) -> list[Send]:
        """Sends the attempt's first `Go`. After a restore it says where each member's blocks are stored or kept."""
        self.due_at, self.copies.began_at = now + self.interval_s, now
        if (source := self.newest) is None:
            return [Send(layout.members, go)]
        extents, owners = source.extents, layout.epoch.owners
        if self.base and source.kept:  # the saved images list files that the ranks map
            extents = extents + [extent for extent in self.base.extents if extent.kind == "image"]
        shares: dict[int, tuple[list[Extent], list[Piece], list[KeptRank]]] = {
            task: ([], [], []) for task in layout.members
        }
        for extent in extents:
            shares[owners[extent.block]][0].append(extent)
        for piece in self._to_restore:
            shares[owners[piece.block]][1].append(piece)
        for rank in source.kept:
            shares[owners[rank.rank]][2].append(rank)
        self._to_restore = []
        go = replace(go, stopped=self.has_final_states, new_constants=source.term == ORIGIN_TERM)
        go = replace(go, trees=source.trees, mapped=source.mapped)
        sends = []
        for task, (where, pieces, kept) in shares.items():
            keepers = self.copies.sources(machines[task], kept)
            sends.append(Send([task], replace(go, restore=where, pieces=pieces, kept=kept, keepers=keepers)))
        return sends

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
        is_copy_near = self.may_copy and now + NOTICE_SHARE * self.copies.least_gap_s > self.copies.due_at
        return is_copy_near or (self.idle and now + NOTICE_SHARE * self.interval_s > self._next_at())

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

    def begin_copy(
        self, now: float, iteration: int, layout: EpochLayout, machines: Mapping[int, str], model: bytes, saves: bool
    ) -> list[Send]:
        """Begins a fast copy. With `saves`, a checkpoint of the same boundary follows it."""
        self._copy = copy = _Save(iteration, False, False, set(layout.members), model, now)
        copy.saved_by, self.copies.began_at = layout if saves else None, now
        has_images = self.base is not None and self.base.term != ORIGIN_TERM
        copy.mapped = dict(self.newest.mapped) if self.newest and not has_images else {}
        orders = self.copies.orders(machines, saves, with_mapped=not (has_images or copy.mapped))
        save = SaveOrder(INLINE_BYTES // len(machines), keep_from=self._keep_from)
        return [Send([task], SaveStates(iteration, save, keep)) for task, keep in orders.items()]

    def begin_rescue(self, now: float, copy: Manifest, helpers: list[int]) -> list[Note | Send]:
        """Begins to save a copy from its keepers, in place of all that is under way. See rescue.py."""
        actions = self.give_up(before=sys.maxsize)
        self._save, self._copy = _Save(copy.iteration, False, False, set(helpers), copy.gauge, now, of_copy=copy), None
        return [*actions, Note("rescuing_copy", {"iteration": copy.iteration})]

    def abandon_rescue(self) -> None:
        self._save = self.trouble = None

    def share_out(self, save: SaveOrder, layout: EpochLayout) -> dict[int, SaveOrder]:
        """Each member's order. It names the last images of that member's ranks, so that only changes are stored."""
        previous: dict[int, list[Extent]] = {task: [] for task in layout.members}
        for extent in self.saved_images:
            previous[layout.epoch.owners[extent.block]].append(extent)
        return {task: replace(save, previous=images, keep_from=self._keep_from) for task, images in previous.items()}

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

    def ending_s(self, state_bytes: int) -> float:
        """How long storing the final states may take. It is not paced, so the quickest save so far is the guide."""
        return state_bytes / self._best_bytes_per_s if self._best_bytes_per_s and self.copies.is_wanted else 0.0

    def has_stored(self, iteration: int) -> bool:
        return self.newest is not None and self.newest.iteration == iteration

    def give_up(self, before: int, only_saving_of_copy: bool = False) -> list[Note | Send]:
        """Gives up whatever still awaits parts, if every member has copied it and run on to `before`."""
        actions: list[Note | Send] = []
        for save in filter(None, (self._save, self._copy)):
            save.saved_by = None
            is_meant = save.of_copy or not only_saving_of_copy
            if is_meant and save.unstored and not save.is_given_up and save.iteration < before:
                save.is_given_up = True
                actions.append(Note("gave_up_save", {"iteration": save.iteration}))
                actions.append(Send(sorted(save.unstored), GiveUpSave(save.iteration)))
        return actions

    def withhold(self, draft: Draft) -> None:
        """The draft that `add` has just returned will never be committed."""
        if self.is_copy(draft.iteration):
            self._copy = None
        else:
            self._save = None

    def is_copy(self, iteration: int) -> bool:
        """Whether the parts and the manifest of this iteration are, for now, those of a fast copy."""
        return self._copy is not None and self._copy.iteration == iteration

    def add(self, task: int, part: Part) -> Draft | None:
        """Takes a worker's part. Returns the draft of the whole checkpoint once all parts are in."""
        save = self._copy if self.is_copy(part.iteration) else self._save
        assert save and part.iteration == save.iteration
        save.unstored.remove(task)
        save.pieces += part.pieces
        save.extents += part.extents
        save.trees += part.trees
        save.digests += part.digests
        save.kept += part.kept
        save.refusals |= part.refusals
        save.mapped |= part.mapped
        save.cpu_s = max(save.cpu_s, part.cpu_s)
        least_s = part.cpu_s / min(IMAGES_SHARE * self._speed, MOST_IMAGES_SHARE)
        thrifty_s = min(part.cpu_s / (WANTED_SHARE * self._speed), THRIFTY_INTERVALS * self.interval_s)
        save.paid_off_s = max(save.paid_off_s, part.cpu_s * part.state_share / COPY_SHARE, least_s, thrifty_s)
        save.files_s = max(save.files_s, part.files_s)
        save.unused_libraries = unused_by_both(save.unused_libraries, part.unused_libraries)
        if save.unstored:
            return None
        return self._draft_from_copy(save, save.of_copy) if save.of_copy else self._draft(save)

    def _draft_from_copy(self, save: _Save, copy: Manifest) -> Draft | None:
        """The checkpoint has the copy's output and files, and none of those of later copies."""
        if save.is_given_up:
            self._save = self.trouble = None
            return None
        extents = save.extents + [extent for extent in copy.extents if extent.kind == "position"]
        draft = Draft(save.iteration, self._attempt, save.pieces, extents, copy, save.model, False)
        return replace(draft, unused_libraries=save.unused_libraries, trees=copy.trees)

    def _draft(self, save: _Save) -> Draft | None:
        pieces, save.pieces = [*self.unpublished.pieces, *save.pieces], []
        save.extents[:0] = self.unpublished.extents
        if save.is_given_up:
            extents = [extent for extent in save.extents if extent.kind in ONE_TIME_KINDS]
            self.unpublished = Unpublished(extents, [piece for piece in pieces if piece.kind in ONE_TIME_KINDS])
            self._save = None if save is self._save else self._save
            self._copy = self.trouble = None
            return None
        self.unpublished = Unpublished()
        if self.base and self.has_final_states:
            save.extents += (extent for extent in self.base.blocks if extent.kind != "image")
        facts = save.final, save.stopped, save.unused_libraries
        draft = Draft(save.iteration, self._attempt, pieces, save.extents, self.newest, save.model, *facts)
        draft = replace(draft, kept=sorted(save.kept, key=lambda kept: kept.rank), mapped=save.mapped)
        return replace(
            draft, trees=save.trees, program_digest=values.digest(sorted(save.digests)) if save.digests else ""
        )

    def marker_written(self, closed: bool) -> None:
        self.unrecorded.marker_written(closed)
        if self.idle:
            self.trouble = None  # the marker was the call that the store had delayed

    def copy_committed(self, now: float, ref: CheckpointRef, manifest: Manifest) -> list[Note | Send]:
        """The manifest of the fast copy is stored."""
        copy, self._copy, self.copies.schedule.tip = self._copy, None, manifest
        assert copy
        took_s = now - copy.began
        is_whole = self.copies.committed(ref, manifest.kept, copy.cpu_s, took_s - copy.files_s)
        if is_whole:
            self.copies.schedule.whole = manifest
        self._copied_files_s += copy.files_s
        self.trouble = self.trouble if self._save else None
        facts = {"iteration": ref.iteration, "key": ref.key, "whole": is_whole, "refusals": copy.refusals}
        costs = {"bytes": sum(rank.body_bytes for rank in copy.kept), "took_s": took_s, "cpu_s": copy.cpu_s}
        actions: list[Note | Send] = [Note("copy_made", facts | costs)]
        if layout := copy.saved_by:
            self._save = _Save(
                copy.iteration, False, False, set(layout.members), copy.model, copy.began, of_copy=manifest
            )
            self._save.files_s = took_s
            orders = self.share_out(SaveOrder(INLINE_BYTES // len(layout.members)), layout)
            actions += [Send([task], SaveCopy(copy.iteration, order)) for task, order in orders.items()]
        return actions

    def committed(self, now: float, ref: CheckpointRef, manifest: Manifest) -> list[WriteMarker]:
        """The manifest is stored. The next checkpoint is timed by what this one cost."""
        save = self._save
        assert save
        # After an outage the time taken says nothing about the store's load, and much work is unsaved.
        # Nor does the time for new files count: a longer gap would only bring more of them.
        store_s = 0.0 if self.trouble else max(now - save.began - save.crawled_s - save.files_s, 0.0)
        if store_s:
            self._best_bytes_per_s = max(self._best_bytes_per_s, ref.size_bytes / store_s)
        paid_off_s, self._paid_off_s = min(save.paid_off_s, max(self._paid_off_s, TRIAL_GAP_S)), save.paid_off_s
        self._gap_s = max(self.interval_s, paid_off_s, store_s / STORE_SHARE)
        self.due_at, self.copied_at, self.store_s = save.began + self._gap_s, save.began, store_s
        self._save, self.base, self.trouble, self.has_final_states = None, manifest, None, ref.stopped
        self._time_saves_between_copies(save)
        if (replaced := self.unrecorded.newest) and not ref.final:
            self._kept.pop(replaced.iteration, None)
        self._kept.setdefault(ref.iteration, manifest)
        offered = self.copies.schedule.offered
        return self.unrecorded.add(ref, offered.ref if offered else None)

    def _time_saves_between_copies(self, save: _Save) -> None:
        """While copies cover a job, saves guard only against the loss of those, which is far rarer than a crash."""
        copies, schedule = self.copies, self.copies.schedule
        copies.judge_store(max(self.interval_s, self.store_s / STORE_SHARE))
        best_s = best_gap_s(save.cpu_s, copies.plan.between_losses_s)
        schedule.extra_gap_s = max(max(best_s, self.store_s / COVERED_STORE_SHARE) - self._gap_s, 0.0)
        schedule.tip, self._copied_files_s = schedule.tip if save.of_copy else None, 0.0
        self._put_off_save()
