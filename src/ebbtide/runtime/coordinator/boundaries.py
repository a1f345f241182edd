"""Decides what happens at each boundary: nothing, a wave of moves, a checkpoint, edits, or a change of coordinator.

When every member has finished iteration k-1, the coordinator decides about the boundary before k+1. Usually it sends
that iteration's `Go` at once. For a wave or a checkpoint it keeps the `Go` back and holds the ranks: see holds.py.

For a suspension, the ranks stand still until the checkpoint is recorded, so a resumed job repeats no step. The job goes
on if the suspension is called off, or if the controller goes away.

Finishing takes two checkpoints. The first saves the final states. Only then does the job's `result` run, and the second
adds what it returned. An attempt that is restored from the first goes straight to the result. A program has only
the second, which holds its files and output. In a job with fast copies, neither waits for the ranks of an earlier save.
"""

from msgspec import structs

from ebbtide.base.trouble import Kind
from ebbtide.protocol import peer
from ebbtide.protocol.control import Broken
from ebbtide.runtime.actions import Send
from ebbtide.runtime.coordinator.attempt import Attempt
from ebbtide.runtime.coordinator.handoff import Wave
from ebbtide.runtime.coordinator.holds import Hold, Purpose, Stage
from ebbtide.runtime.coordinator.rounds import Round

PROBED_S = 3.5  # by this age of a quiet round, the probes have shown whether every rank waits in MPI
FINAL_TRIES = 3  # to save the ranks whole after the last iteration, before the job settles for their states


class Boundaries:
    """Sends each `Go`, and plans and uses the holds that come before some of them."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt, self._task, self._out = attempt, attempt.order.task, attempt.out
        self._rounds, self._reconfig, self._checkpointer = attempt.rounds, attempt.reconfig, attempt.checkpointer
        self._holds, self._meter, self._limit = attempt.holds, attempt.meter, attempt.limit
        self._final_refusals = 0
        self._all_wait = False  # as `is_owed` was last told

    def schedule_or_hold(self, now: float, iteration: int) -> None:
        if iteration > 0:
            self._plan_hold(now, iteration)
        if self._holds.current is None:
            self._schedule(now, iteration)

    def is_owed(self, now: float, all_wait: bool) -> bool:
        """Whether a quiet program needs a boundary: for a resize, a stop, an edit, or its machine's notice.

        It gets a periodic save only if it waits for input. Otherwise it may have hung, which a stall must undo.
        Ranks that `all_wait` in MPI are not saved unasked, since a resume should go back to before their deadlock.
        """
        attempt, holds, checkpointer, base = self._attempt, self._holds, self._checkpointer, self._checkpointer.base
        self._all_wait = all_wait
        if self._reconfig.pending or attempt.is_suspending(now) or attempt.edits.due(self._rounds.iteration):
            return True
        if self._edit_needs_save(self._rounds.iteration) and checkpointer.may_begin and not holds.unsavable:
            return True
        if all_wait or holds.unsavable or attempt.program.active_until <= (base.iteration if base else 0):
            return False
        is_due = holds.current is not None or (
            (attempt.program.awaits_input or self._is_called_for(now, checkpointer.copied_at, checkpointer.store_s))
            and self._is_checkpoint_due(now, self._rounds.iteration + 2)
        )
        return is_due and self._rounds.age_s(now) > PROBED_S

    def end_without_images_if_full(self) -> None:
        """A job that has never had room for its ranks' images settles for its states and its result."""
        checkpointer, trouble = self._checkpointer, self._checkpointer.trouble
        if trouble and trouble.kind is Kind.STORE_FULL and not (checkpointer.base or checkpointer.result_ordered):
            self._final_refusals = FINAL_TRIES
            self._out += checkpointer.give_up(before=self._rounds.iteration + 1)

    def review_hold(self, now: float, hold: Hold) -> bool:
        """Has the ranks captured once they stand at the boundary, uses the capture, and then lets them go on.

        Returns whether that has let the ranks into their next round.
        """
        reconfig, checkpointer, is_suspending = self._reconfig, self._checkpointer, self._attempt.is_suspending(now)
        stands = self._rounds.iteration == hold.iteration
        if self._is_wanted(hold, is_suspending) or self._awaits_edits(hold):
            may_begin = bool(hold.wave) or checkpointer.all_recorded or not is_suspending
            self._holds.advance(now, stands and may_begin and not reconfig.unacknowledged)
            if hold.stage is Stage.CAPTURED and not hold.wave:
                self._use_capture(now, hold, is_suspending)
            will_stop = is_suspending or self._limit.holds_job
            awaits_record = hold.stage is Stage.SAVING and will_stop and not checkpointer.all_recorded
            hold.was_suspended |= awaits_record
            if hold.stage in (Stage.PLANNED, Stage.CAPTURING) or awaits_record:
                return False
        if hold.wave and hold.stage is Stage.REFUSED:
            reconfig.refused(now, hold.wave, hold.refusal, self._meter)
        elif hold.stage is Stage.REFUSED and is_suspending:
            self._out.append(Send(hold.layout.members, peer.KeepOutput()))
        self._schedule(now, hold.iteration, hold.wave if hold.stage is Stage.CAPTURED else None)
        self._holds.release(now, reconfig.layout)
        if hold.was_suspended:
            self._rounds.restart_clock(now)
        return stands

    def order_closing_checkpoint(self, now: float) -> None:
        """Orders the final states to be saved; or, once they are, the result to be computed and saved."""
        checkpointer, layout, iteration = self._checkpointer, self._reconfig.layout, self._rounds.iteration
        if self._reconfig.unacknowledged:
            return  # no rank is captured until the last moves are cleared
        if checkpointer.has_final_states and not checkpointer.all_recorded and self._attempt.is_suspending(now):
            return  # or `result` would be cut short, and run again
        if not (self._attempt.is_program or self._attempt.program.abort or checkpointer.has_final_states):
            if (hold := self._capture_final_states(now)).stage is not Stage.CAPTURED:
                return
            if hold.images:
                self._save_final_states(now, hold)
                self._holds.release(now, layout)
                return
        save = checkpointer.begin_ending(now, iteration, layout.members, self._meter.model.snapshot(), final=True)
        self._rounds.open(iteration, Round(layout, final=True))
        self._out.append(Send(layout.members, peer.Finish(iteration, save)))
        self._holds.release(now, layout)

    def review_save(self, now: float) -> None:
        """Lets no save tie the job to a worker or a coordinator that is to go."""
        attempt, reconfig, checkpointer = self._attempt, self._reconfig, self._checkpointer
        staying = {*reconfig.layout.members, *reconfig.committed_tasks(), *self._rounds.workers()}
        owners = reconfig.layout.epoch.owners
        self._out += checkpointer.review_uploads(now, staying, reconfig.gone.keys(), owners, reconfig.places)
        if not (ending := attempt.notices.ending_soon(now)):
            return
        if reconfig.awaits_succession:
            self._out += checkpointer.free(now, reconfig.places.keys() - staying, self._rounds.iteration)
        elif ending.isdisjoint(reconfig.layout.members):  # or else the save is the job's best hope
            self._out += checkpointer.free(now, ending - staying, self._rounds.iteration)

    def ask_for_turn(self, now: float) -> None:
        checkpointer = self._checkpointer
        has_notice = self._is_called_for(now, checkpointer.copied_at, checkpointer.store_s)
        checkpointer.ask_for_turn(now, has_notice, self._attempt.has_controller(now))

    def pace_upload(self, now: float) -> None:
        attempt, reconfig, checkpointer = self._attempt, self._reconfig, self._checkpointer
        moving, job_bytes = reconfig.needs_bandwidth, self._meter.sizes.sum()
        awaited = attempt.phase == "finishing" or bool(attempt.directive and attempt.directive.save_now)
        awaited |= attempt.notices.covers([self._task, *checkpointer.unstored, *checkpointer.uploaders]) and not moving
        self._out += checkpointer.pace_upload(now, awaited, moving, reconfig.releases_tasks, job_bytes)

    def consider_rebalance(self, now: float) -> None:
        directive, rounds = self._attempt.directive, self._rounds
        if rounds.iteration <= 0 or not directive or not directive.rebalance or self._reconfig.pending:
            return
        if not self._checkpointer.holds_rebalance(now, self._worker_bytes, rounds.recent_iteration_s):
            self._reconfig.rebalance(now, rounds.iteration, self._meter)

    @property
    def _worker_bytes(self) -> float:
        return float(self._meter.sizes.sum()) / len(self._reconfig.layout.members)

    def _schedule(self, now: float, iteration: int, wave: Wave | None = None) -> None:
        """Sends an iteration's `Go`, which fixes its epoch for good. Ranks have been captured for `wave`."""
        attempt, reconfig, checkpointer, old = self._attempt, self._reconfig, self._checkpointer, self._reconfig.layout
        was_held = self._holds.current is not None
        may_succeed = reconfig.awaits_succession and self._may_succeed(now) and not was_held
        epoch = reconfig.next_epoch(iteration, wave, self._meter, may_succeed) if iteration > 0 else None
        layout = reconfig.layout
        if layout.epoch.coordinator == self._task:
            self._rounds.open(iteration, Round(layout, disturbed=bool(epoch or was_held)))
        tasks = sorted({*old.members, *layout.members}) if epoch else old.members
        serving = self._limit.renews_leases and not attempt.program.is_quiet
        go = peer.Go(iteration, layout.epoch.number, epoch, save_soon=checkpointer.near(now), serving=serving)
        self._out.append(Send(tasks, structs.replace(go, slack_s=attempt.slack_s())))

    def _may_succeed(self, now: float) -> bool:
        """With no controller to record the offer, a wait for that would keep this coordinator's machine on."""
        unrecorded = self._checkpointer.unrecorded
        may_pass_on_offer = unrecorded.offer is None or (unrecorded.has_room and self._attempt.is_controller_away(now))
        return may_pass_on_offer and self._checkpointer.may_pass_on(self._reconfig.layout.members)

    def _plan_hold(self, now: float, iteration: int) -> None:
        """Plans to hold the ranks before `iteration`, if there is a reason. A checkpoint goes before a move."""
        holds, reconfig, is_suspending = self._holds, self._reconfig, self._attempt.is_suspending(now)
        # No save begins while a succession waits for the last to be recorded, or saves in a row would starve it.
        names_successor = reconfig.awaits_succession and not is_suspending
        names_successor = names_successor and self._checkpointer.may_pass_on(reconfig.layout.members)
        if self._attempt.program.abort:
            return
        if not names_successor:
            saves = is_suspending or self._is_checkpoint_due(now, iteration) or self._is_copy_due(now, iteration)
            saves &= holds.may_try(now, Purpose.SAVE)
            may_move = not saves and holds.may_try(now, Purpose.MOVE) and not is_suspending
            wave = reconfig.next_wave(self._meter) if may_move else None
            if wave or saves:
                holds.plan(iteration, reconfig.layout, wave)
        if holds.current is None and self._attempt.edits.due(iteration) and holds.may_try(now, Purpose.EDIT):
            holds.plan(iteration, reconfig.layout, images=False, only_edits=True)

    def _awaits_edits(self, hold: Hold) -> bool:
        """A hold that has lost its own reason still takes the edits that are due at its boundary."""
        edits = self._attempt.edits
        is_due = hold.can_take_edits and bool(edits.due(hold.iteration)) and not self._attempt.program.abort
        return is_due or (edits.are_under_way and hold.stage is Stage.CAPTURING)

    def _is_checkpoint_due(self, now: float, iteration: int) -> bool:
        """Whether to take a checkpoint at the boundary before `iteration`."""
        reconfig, checkpointer = self._reconfig, self._checkpointer
        due = checkpointer.due(now, reconfig.resizing(iteration), self._worker_bytes, reconfig.lengthy)
        has_notice = self._is_called_for(now, checkpointer.copied_at, checkpointer.store_s)
        is_covered = now < checkpointer.copies.covers_until and len(checkpointer.copies.plan.lasting) >= peer.HOLDERS
        due = (due or has_notice) if checkpointer.turns.has_turn else (has_notice and not is_covered)
        machines = (reconfig.places[task].machine for task in reconfig.layout.members)
        due |= checkpointer.copies.needs_save(machines, checkpointer.base.iteration if checkpointer.base else 0)
        may_save = checkpointer.may_begin and not checkpointer.has_stored(iteration)
        return self._attempt.directive is not None and may_save and (due or self._owes_checkpoint(iteration))

    def _owes_checkpoint(self, iteration: int) -> bool:
        """Whether the job needs one in the store, whatever it costs."""
        return self._limit.owes_checkpoint or self._edit_needs_save(iteration)

    def _edit_needs_save(self, iteration: int) -> bool:
        """An edit is no reason to save ranks that may be deadlocked."""
        if self._attempt.program.is_quiet and self._all_wait:
            return False
        base = self._checkpointer.base
        return self._attempt.edits.needs_save(iteration, base.iteration if base else 0)

    def _is_copy_due(self, now: float, iteration: int) -> bool:
        copies = self._checkpointer.copies
        if not self._checkpointer.may_copy or self._checkpointer.has_stored(iteration):
            return False
        return now >= copies.due_at or self._is_called_for(now, copies.began_at, copies.took_s)

    def _is_called_for(self, now: float, last_at: float, takes_s: float) -> bool:
        """Whether a notice of preemption calls for another checkpoint, or another copy."""
        tasks, pending = {self._task, *self._reconfig.layout.members}, self._reconfig.pending
        staying = {*pending.workers, pending.coordinator} if pending else tasks
        return self._attempt.notices.calls_for_save(now, tasks, staying, last_at, takes_s)

    def _is_wanted(self, hold: Hold, is_suspending: bool) -> bool:
        """Whether the reason for which the hold was planned still stands."""
        if self._attempt.program.abort or hold.only_edits:
            return False
        if hold.wave:
            return hold.wave.handoff is self._reconfig.handoff
        may_begin = self._checkpointer.may_begin or self._checkpointer.may_copy
        return is_suspending or may_begin or (hold.stage is Stage.SAVING and self._limit.holds_job)

    def _use_capture(self, now: float, hold: Hold, is_suspending: bool) -> None:
        """A job that is about to stop makes no fast copy."""
        checkpointer, layout = self._checkpointer, hold.layout
        keeps = not checkpointer.idle or (
            checkpointer.copies.is_on and not (is_suspending or self._owes_checkpoint(hold.iteration))
        )
        hold.stage, saves = Stage.SAVING, not keeps or self._is_checkpoint_due(now, hold.iteration)
        self._limit.owes_checkpoint &= not saves
        machines = {task: self._reconfig.places[task].machine for task in layout.members}
        model = self._meter.model.snapshot()
        self._out += checkpointer.begin(now, hold.iteration, layout.epoch, machines, model, keeps, saves)

    def _save_final_states(self, now: float, hold: Hold) -> None:
        checkpointer, layout, hold.stage = self._checkpointer, hold.layout, Stage.SAVING
        self._limit.owes_checkpoint = False
        save = checkpointer.begin_ending(now, hold.iteration, layout.members, self._meter.model.snapshot(), final=False)
        orders = checkpointer.share_out(save, layout.epoch.owners)
        self._out += [Send([task], peer.SaveFinalStates(hold.iteration, order)) for task, order in orders.items()]

    def _capture_final_states(self, now: float) -> Hold:
        """Ranks that cannot be saved whole still give their states. Those are stored only with the result, since a job
        that went on from states alone might lack something."""
        holds, layout, iteration = self._holds, self._reconfig.layout, self._rounds.iteration
        hold = holds.current or holds.plan(iteration, layout, images=self._final_refusals < FINAL_TRIES)
        holds.advance(now, may_capture=True)
        if hold.stage is Stage.REFUSED and hold.images:
            holds.release(now, layout)
            self._final_refusals += 1
            hold = holds.plan(iteration, layout, images=self._final_refusals < FINAL_TRIES)
            holds.advance(now, may_capture=True)
        elif hold.stage is Stage.REFUSED:
            self._attempt.broken = Broken(f"its final states cannot be saved: {hold.refusal}", blame="job")
        return hold
