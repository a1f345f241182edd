"""Holds a job's ranks at a boundary, for a wave of moves, a checkpoint or edits. See journal/holding-ranks.md.

A `Go` is never taken back, but a rank's snapshot may be refused. So the coordinator first keeps the `Go` back, and has
the ranks drained and captured. It announces the epoch or the checkpoint only once every member has succeeded.

    PLANNED ──every member is at the boundary: `Hold`──> CAPTURING ──every `Held`──> CAPTURED ──> SAVING
                                                             └──a refusal, or time is up──> REFUSED

However a hold ends, the ranks go on in a *placement* with a new number: new segments, links and keys. Its workers open
it while the hold is only planned, so the ranks stand for two round trips: `Hold` and `Still`, `AllStill` and `Held`,
and then `Go` with `Attach`. An image has its open files by name, so no rank is captured while another still runs.

Any hold takes the edits that are due, between `Still` and `AllStill`. Nothing ends a hold while they are under way.
"""

import math
from dataclasses import dataclass, field
from enum import Enum, auto

import numpy as np

from ebbtide.base.shared_files import HeldFile, why_parted
from ebbtide.protocol import peer
from ebbtide.runtime.actions import CoordinatorAction, Note, Send
from ebbtide.runtime.coordinator.edits import Edits
from ebbtide.runtime.coordinator.handoff import Wave
from ebbtide.runtime.coordinator.rounds import EpochLayout

CAPTURE_S = 20.0  # the time allowed for a capture. It doubles after each miss, since a drain may have much to send
READING_S = 120.0  # at least this is allowed once all ranks stand still, since a refusal would not end their reading
OPEN_S = 2.0  # the longest that captured ranks wait for a new worker to open their placement
REFUSED_SHARE = 0.02  # the share of a job's time that refused holds may take
LONGEST_RETRY_S = 60.0
ENDING_S = 5.0  # a rank that takes longer to end, as when a child outlives it, does keep its job from saving


class Purpose(Enum):
    MOVE = "move"
    SAVE = "save"
    EDIT = "edit"


class Stage(Enum):
    """Where a hold is in the diagram above."""

    PLANNED = auto()
    CAPTURING = auto()
    CAPTURED = auto()
    SAVING = auto()
    REFUSED = auto()


@dataclass
class Hold:
    iteration: int  # it is at the boundary before this one
    layout: EpochLayout  # up to that boundary
    wave: Wave | None  # None for a checkpoint
    images: bool  # every rank is to be saved whole
    only_edits: bool = False
    stage: Stage = Stage.PLANNED
    number: int = 0  # that of the placement which is to follow it, once that is being opened
    unanswered: set[int] = field(default_factory=set)
    running: set[int] = field(default_factory=set)  # the members that have not said `Still`
    began: float = 0.0
    answered_at: float = math.inf
    refusal: str = ""
    shares_files: bool = False  # as in `peer.Held`
    held_files: list[HeldFile] = field(default_factory=list)  # likewise
    was_suspended: bool = False  # the ranks have stood still until the checkpoint was recorded

    @property
    def purpose(self) -> Purpose:
        return Purpose.MOVE if self.wave else Purpose.EDIT if self.only_edits else Purpose.SAVE

    @property
    def can_take_edits(self) -> bool:
        return self.stage is Stage.PLANNED or (self.stage is Stage.CAPTURING and bool(self.running))


@dataclass
class _Placement:
    owners: list[int]
    unopened: set[int]
    contacts: dict[int, bytes] = field(default_factory=dict)
    is_chosen: bool = False  # the ranks attach to it as soon as it is open
    edits_at: int | None = None  # the ranks first take the edits that are due before this iteration


class Holds:
    """Owns the one hold in progress, the placement that will follow it, and when to try again after a refusal."""

    def __init__(self, out: list[CoordinatorAction], edits: Edits) -> None:
        self.current: Hold | None = None
        self.placement_number = 0  # the highest that this attempt has used
        self.unsavable: str | None = None  # why the last hold for a checkpoint was refused, if it was
        self._out, self._edits = out, edits
        self._placement: _Placement | None = None  # the newest, until the ranks are told to attach to it
        self._released: Hold | None = None  # the last that detached the ranks
        self._retry_at = dict.fromkeys(Purpose, -math.inf)
        self._refusals = dict.fromkeys(Purpose, 0)  # in a row
        self._capture_s = CAPTURE_S
        self._ending_since = math.inf  # the first refusal by a rank that was ending, since the last capture

    @property
    def are_detached(self) -> bool:
        """Whether ranks may be frozen, so that they must not be told anything."""
        is_held = self.current is not None and self.current.stage is not Stage.PLANNED
        return is_held or (self._placement is not None and self._placement.is_chosen)

    def may_try(self, now: float, purpose: Purpose) -> bool:
        return now >= self._retry_at[purpose]

    def forget_refusals(self, purpose: Purpose) -> None:
        self._retry_at[purpose], self._refusals[purpose] = -math.inf, 0

    def place(self, layout: EpochLayout, edits_at: int | None = None) -> None:
        """Has the ranks attach to a new placement, as soon as it is open.

        Restored ranks take edits only then, since they must first have reopened the files that the edits replace.
        """
        placement = self._open(layout.epoch.owners)
        placement.is_chosen, placement.edits_at = True, edits_at

    def plan(
        self,
        iteration: int,
        layout: EpochLayout,
        wave: Wave | None = None,
        images: bool = True,
        only_edits: bool = False,
    ) -> Hold:
        self.current = hold = Hold(iteration, layout, wave, images and wave is None, only_edits)
        self._open_for(hold)
        return hold

    def advance(self, now: float, may_capture: bool) -> None:
        """Takes the hold as far as it can go. `may_capture` says that every member stands at its boundary."""
        hold = self.current
        if hold is None or (placement := self._open_for(hold)) is None or self._edits.are_under_way:
            return
        limit_s = self._capture_s if hold.running else max(self._capture_s, READING_S)
        if hold.stage is Stage.PLANNED and may_capture:
            hold.stage, hold.began, hold.unanswered = Stage.CAPTURING, now, set(hold.layout.members)
            hold.running = set(hold.layout.members)
            movers = np.flatnonzero(hold.wave.owners != hold.layout.owners).tolist() if hold.wave else []
            self._out.append(Note("hold", {"iteration": hold.iteration, "purpose": hold.purpose.value}))
            self._out.append(Send(hold.layout.members, peer.Hold(hold.number, movers, hold.images, hold.only_edits)))
        elif hold.stage is not Stage.CAPTURING:
            return
        elif not hold.unanswered and not placement.unopened:
            hold.stage, self._ending_since = Stage.CAPTURED, math.inf
            self.forget_refusals(hold.purpose)
            self.unsavable = None if hold.images else self.unsavable
        elif now > hold.answered_at + OPEN_S:
            self._refuse(now, hold, f"tasks {sorted(placement.unopened)} were not ready for their ranks in time")
        elif hold.unanswered and now > hold.began + limit_s:
            late = sorted(hold.unanswered)
            self._refuse(now, hold, f"the ranks of tasks {late} did not come to rest in {limit_s:g} s")
            self._capture_s = 2 * limit_s

    def add(self, now: float, task: int, answer: peer.PlacementOpen | peer.Still | peer.Held) -> bool:
        """Takes a worker's answer. Returns False if it is stale, or if others are still awaited."""
        hold, placement = self.current, self._placement
        if placement is None or answer.number != self.placement_number:
            return False
        if isinstance(answer, peer.PlacementOpen):
            placement.unopened.remove(task)
            placement.contacts[task] = answer.contact
            self._attach_if_open(now)
            return not placement.unopened
        if hold is None or hold.stage is not Stage.CAPTURING:
            return False
        if isinstance(answer, peer.Still):
            hold.running.remove(task)
            if not hold.running:
                self._edits.send(hold.iteration, hold.layout.members)
                self._capture_if_edited(hold)
            return False
        hold.unanswered.remove(task)
        hold.shares_files |= answer.shares_files
        hold.held_files += answer.held_files
        hold.answered_at = math.inf if hold.unanswered else now
        if answer.refusal is not None:
            self._refuse(now, hold, answer.refusal, answer.is_ending)
        elif not hold.unanswered and (cause := why_parted(hold.held_files)):
            self._refuse(now, hold, cause)
        return answer.refusal is not None or not hold.unanswered

    def add_edited(self, now: float, task: int, answer: peer.EditsTaken) -> None:
        self._edits.add(task, answer)
        if (hold := self.current) and hold.stage is Stage.CAPTURING:
            hold.began = now  # the time that the edits have taken is no fault of the ranks
            self._capture_if_edited(hold)
        else:
            self._attach_if_open(now)

    def release(self, now: float, layout: EpochLayout) -> None:
        """Ends the hold. The ranks go on under `layout`, which every worker has been told of."""
        hold, placement, self.current = self.current, self._placement, None
        if hold is None or placement is None or hold.stage is Stage.PLANNED:
            return
        self._released = hold
        # A placement that is opened after the `Go` is open only once all the movers are restored.
        if placement.owners == layout.epoch.owners and not (hold.wave and hold.shares_files):
            placement.is_chosen = True
            self._attach_if_open(now)
        else:
            self.place(layout)

    def _capture_if_edited(self, hold: Hold) -> None:
        if not (self._edits.are_under_way or hold.only_edits):
            self._out.append(Send(hold.layout.members, peer.AllStill(hold.number)))

    def _refuse(self, now: float, hold: Hold, cause: str, is_ending: bool = False) -> None:
        hold.stage, hold.refusal = Stage.REFUSED, cause
        if is_ending:
            self._ending_since = min(self._ending_since, now)
        if hold.purpose is Purpose.SAVE and not (is_ending and now < self._ending_since + ENDING_S):
            self.unsavable = cause
        # Most causes soon pass, so the next boundary tries again. Later tries are spaced out, which lets moves in.
        gap = min(self._refusals[hold.purpose] ** 3, 1 / REFUSED_SHARE)
        self._retry_at[hold.purpose] = now + min((now - hold.began) * gap, LONGEST_RETRY_S)
        self._refusals[hold.purpose] += 1
        self._out.append(
            Note("hold_refused", {"iteration": hold.iteration, "purpose": hold.purpose.value, "cause": cause})
        )

    def _open_for(self, hold: Hold) -> _Placement | None:
        """The placement that is to follow the hold. None while the ranks have yet to attach to the one before."""
        if self._placement and self._placement.is_chosen:
            return None
        if not hold.number:
            self._open(hold.wave.owners.tolist() if hold.wave else hold.layout.epoch.owners)
            hold.number = self.placement_number
        return self._placement

    def _open(self, owners: list[int]) -> _Placement:
        self.placement_number += 1
        self._placement = _Placement(owners, set(owners))
        self._out.append(Send(sorted(set(owners)), peer.OpenPlacement(self.placement_number, owners)))
        return self._placement

    def _attach_if_open(self, now: float) -> None:
        placement = self._placement
        if placement and placement.is_chosen and not placement.unopened:
            if placement.edits_at is not None:
                if not self._edits.are_under_way:  # or the slower workers would answer twice
                    self._edits.send(placement.edits_at, sorted(placement.contacts))
                if self._edits.are_under_way:
                    return
            self._placement = None
            self._out.append(Send(sorted(placement.contacts), peer.Attach(self.placement_number, placement.contacts)))
            if hold := self._released:
                self._out.append(Note("resumed", {"iteration": hold.iteration, "held_s": round(now - hold.began, 6)}))
                if hold.wave:
                    hold.wave.handoff.held_s += now - hold.began
