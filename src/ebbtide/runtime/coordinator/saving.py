"""When to take a checkpoint, and the one that is under way."""

import math
from dataclasses import dataclass, field

from msgspec.structs import replace

from ebbtide.net.pace import Urgency
from ebbtide.protocol.control import SAVE_EVERY_S
from ebbtide.protocol.jobs import ORIGIN_TERM, CheckpointRef
from ebbtide.protocol.peer import Epoch, Go, Part, SaveOrder, Urge
from ebbtide.runtime.actions import Announce, FetchManifest, Send
from ebbtide.runtime.coordinator.unrecorded import Unrecorded
from ebbtide.store.checkpoint import Draft, Extent, Manifest, Piece

COPY_SHARE = 0.005  # of a worker's core, that copying and storing may take
STORE_SHARE = 1 / 3  # of the time, for which a job may keep the store busy
NOTICE_SHARE = 0.4  # of the interval, that workers have to get memory for their copies
LONGEST_WAIT_S = 120.0  # for a lengthy move to end
LEAVERS_CRAWL_S = 30.0  # a leaver waits for its upload, and its machine may have had notice
REBALANCE_ITERATIONS = 6  # about as many as one takes
CLEAR_SHARE = 1 / 4  # of the time between checkpoints: the most that is kept free of rebalances on each side of one
INLINE_BYTES = 16 << 20  # the most that passes through the coordinator


@dataclass
class _Save:
    iteration: int
    final: bool
    stopped: bool
    owing: set[int]
    stores_files: bool
    unsaved_files: bool
    gauge: bytes = b""
    began: float = 0.0
    cpu_s: float = 0.0
    urgency: Urgency | None = None  # as last told
    urged_at: float = 0.0
    crawled_s: float = 0.0
    pieces: list[Piece] = field(default_factory=list)
    extents: list[Extent] = field(default_factory=list)


class Saving:
    """Makes one checkpoint at a time. Each builds on the one before, and so publishes that one's output too."""

    def __init__(self, term: int, speed: float) -> None:
        self.base: Manifest | None = None  # the checkpoint that this run has come from, or last took
        self.fetched: list[Piece] = []  # the pieces of a small one, until they are restored
        self.due_at = 0.0
        self.unrecorded = Unrecorded()
        self.has_final_states = False  # `base` holds the states after the job's last iteration
        self.trouble: str | None = None
        self.interval_s = SAVE_EVERY_S / speed
        self._gap_s = 0.0  # from the last one to `due_at`
        self._gave_way_at = self._move_over_at = -math.inf
        self._term = term
        self._save: _Save | None = None

    @property
    def idle(self) -> bool:
        return self._save is None

    @property
    def all_recorded(self) -> bool:
        return self.idle and self.unrecorded.offer is None

    @property
    def owing(self) -> set[int]:
        """Workers whose part is not stored yet, and so cannot be released."""
        return self._save.owing if self._save else set()

    def fetch(self, ref: CheckpointRef) -> FetchManifest:
        self.has_final_states = ref.stopped
        return FetchManifest(ref, INLINE_BYTES)

    def restore(self, go: Go, epoch: Epoch) -> list[Send]:
        """Begins a term: tells each member where its blocks are, and hands them over if they have been read here."""
        assert self.base
        shares: dict[int, tuple[list[Extent], list[Piece]]] = {seat: ([], []) for seat in sorted(set(epoch.owners))}
        for extent in self.base.extents:
            shares[epoch.owners[extent.block]][0].append(extent)
        for piece in self.fetched:
            shares[epoch.owners[piece.block]][1].append(piece)
        self.fetched = []
        go = replace(go, stopped=self.has_final_states, new_constants=self.base.term == ORIGIN_TERM)
        return [Send([seat], replace(go, restore=where, pieces=pieces)) for seat, (where, pieces) in shares.items()]

    def due(self, now: float, resizing: bool, worker_bytes: float, lengthy: bool = False) -> bool:
        """A large one gives way to a resize, for one interval at most: it would crowd the roads and hold leavers.

        It waits longer for a `lengthy` move, during which it could only crawl.
        """
        if (resizing or lengthy) and worker_bytes > INLINE_BYTES:
            self._gave_way_at = now
            if lengthy:
                self._move_over_at = now + NOTICE_SHARE * self.interval_s
        return now >= self._falls_at()

    def near(self, now: float) -> bool:
        """Whether workers should get memory ready. One that has given way leaves them time for that."""
        return self.idle and now + NOTICE_SHARE * self.interval_s > self._falls_at()

    def holds_rebalance(self, now: float, worker_bytes: float, iteration_s: float) -> bool:
        """A rebalance can wait, so none begins just before or after a large copy. The checkpoint keeps its time."""
        clear_s = min(REBALANCE_ITERATIONS * iteration_s, CLEAR_SHARE * max(self.interval_s, self._gap_s))
        last_at = self.due_at - self._gap_s
        return worker_bytes > INLINE_BYTES and min(abs(now - last_at), abs(now - self._falls_at())) < clear_s

    def _falls_at(self) -> float:
        wanted_at = max(self.due_at, self._gave_way_at + NOTICE_SHARE * self.interval_s)
        for_move_s = min(self._move_over_at - self.due_at, LONGEST_WAIT_S)
        return min(wanted_at, self.due_at + max(self.interval_s, self._gap_s, for_move_s))

    def order(
        self, iteration: int, members: list[int], stopped: bool = False, files: bool = False, leavers: bool = False
    ) -> SaveOrder:
        """After the last iteration come two checkpoints: one of the states, and a final one that adds the result.

        With `files`, the members store their files too. `leavers` says that former members may still be storing theirs.
        """
        final = self.has_final_states
        self._save = _Save(iteration, final, stopped, set(members), files, leavers)
        constants = not final and (self.base is None or self.base.term == ORIGIN_TERM)
        return SaveOrder(constants, INLINE_BYTES // len(members), files)

    def urge(self, now: float, awaited: bool, moving: bool, leaving: bool, job_bytes: float) -> list[Send]:
        """A large upload yields to the job's messages, and all but stops for its moves, unless the job waits for it."""
        save = self._save
        if save is None or job_bytes <= INLINE_BYTES:
            return []
        if save.urgency == "crawl" and save.began:
            save.crawled_s += now - max(save.urged_at, save.began)
        crawls = moving and not (leaving and save.crawled_s > LEAVERS_CRAWL_S)
        urgency: Urgency = "hurry" if awaited else "crawl" if crawls else "yield"
        told, save.urgency, save.urged_at = save.urgency, urgency, now
        return [] if told == urgency else [Send(sorted(save.owing), Urge(urgency))]

    def awaits(self, iteration: int) -> bool:
        return self._save is not None and self._save.iteration == iteration

    def reach(self, now: float, gauge: bytes) -> None:
        """Every member is at the checkpoint's boundary."""
        assert self._save
        self._save.began, self._save.gauge = now, gauge

    def withdraw(self) -> None:
        """The job has ended at the checkpoint's boundary, so no worker has copied anything for it."""
        self._save = None

    def add(self, seat: int, part: Part) -> Draft | None:
        """Returns the whole, once this part completes it."""
        save = self._save
        assert save and part.iteration == save.iteration
        save.owing.remove(seat)
        save.pieces += part.pieces
        save.extents += part.extents
        save.cpu_s = max(save.cpu_s, part.cpu_s)
        save.unsaved_files |= part.has_files and not save.stores_files
        if save.owing:
            return None
        pieces, save.pieces = save.pieces, []
        if save.final:
            assert self.base
            save.extents += self.base.blocks
        flags = save.final, save.stopped, save.unsaved_files
        return Draft(save.iteration, self._term, pieces, save.extents, self.base, save.gauge, *flags)

    def announced(self, closed: bool) -> None:
        self.unrecorded.announced(closed)
        if self.idle:
            self.trouble = None  # it was the announcement that the store had delayed

    def committed(self, now: float, ref: CheckpointRef, manifest: Manifest) -> list[Announce]:
        save = self._save
        assert save
        # After an outage the store's time says nothing about its load, and much is unsaved.
        store_s = 0.0 if self.trouble else now - save.began - save.crawled_s
        self._gap_s = max(self.interval_s, save.cpu_s / COPY_SHARE, store_s / STORE_SHARE)
        self.due_at = save.began + self._gap_s
        self._save, self.base, self.trouble, self.has_final_states = None, manifest, None, ref.stopped
        return self.unrecorded.add(ref)
