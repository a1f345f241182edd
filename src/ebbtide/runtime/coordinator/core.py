"""The coordinator's state machine: events go in, and actions come out. The package's docstring defines the terms.

When every member has finished iteration k-1, the coordinator schedules k+1. It adds a new epoch if a handoff is ready,
and an order to copy the blocks if a checkpoint is due. It reports which tasks it still needs, and the controller frees
no others. If a needed task is lost, the coordinator reports the attempt as broken and does nothing more.

For a suspension, the coordinator holds the next `Go` back, and saves while the blocks stand still. So a resumed job
repeats no step. The job goes on if the suspension is called off, or if the controller goes away.

Ranks that are processes are also held for each wave of moves and each checkpoint: see holds.py. A program has no steps,
so the coordinator ends a round at each tick, unless the last one brought no progress.

Finishing takes two checkpoints. The first saves the final states. Only then does the job's `result` run, and the second
adds what it returned. An attempt that is restored from the first goes straight to the result. A program has only
the second, which holds its files and output.

    waiting ──first directive, as founder──> starting ──> running ──> finishing
       └──Succeed──────────────────────────────────────────┘ └──> succeeded (another coordinator has taken over)
"""

import math

from msgspec import structs

from ebbtide.directory.sharing import find_clash
from ebbtide.job.api import when
from ebbtide.job.spec import ORIGIN_TERM, CheckpointRef, Ending, JobSpec
from ebbtide.protocol import peer
from ebbtide.protocol.control import Broken, Directive, Phase, TaskOrder
from ebbtide.runtime.actions import Commit, Connect, CoordinatorAction, Note, Send
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from ebbtide.runtime.coordinator.claim import JobClaim
from ebbtide.runtime.coordinator.fences import Fences
from ebbtide.runtime.coordinator.file_checks import FileChecks
from ebbtide.runtime.coordinator.handoff import Wave
from ebbtide.runtime.coordinator.holds import Hold, Holds, Purpose, Stage
from ebbtide.runtime.coordinator.limit import Limit
from ebbtide.runtime.coordinator.meter import Meter
from ebbtide.runtime.coordinator.notices import Notices
from ebbtide.runtime.coordinator.program import DEADLOCK_S, DEADLOCK_STATUS, SHORTEST_ROUND_S, ProgramRun
from ebbtide.runtime.coordinator.reconfiguration import Reconfiguration
from ebbtide.runtime.coordinator.reporting import Reporter
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round, Rounds
from ebbtide.runtime.coordinator.succession import Succession
from ebbtide.runtime.coordinator.watchdog import Deadlock, Stall, Watchdog
from ebbtide.runtime.coordinator.waves import shortest_wave_s
from ebbtide.store.checkpoint import Draft, Manifest, Piece
from ebbtide.transport.link import UNANSWERED

CONTROLLER_AWAY_S = 5.0  # with no directive for this long, the controller is taken to be away
HOLD_S = 15.0  # a job that is being suspended stands still for this long with no controller, which covers a takeover
FINAL_TRIES = 3  # to save the ranks whole after the last iteration, before the job settles for their states
CAUSE_S = 2.0  # a rank that aborts also breaks its links, so a broken link waits this long for the better cause


class Coordinator:
    """Owns the attempt's phase, and passes each event to the parts that own the rest of its state."""

    def __init__(self, order: TaskOrder, spec: JobSpec, speed: float, now: float) -> None:
        self.phase: Phase = "waiting"
        self.broken: Broken | None = None  # why the attempt cannot go on, though another may
        self.failed: str | None = None  # the job's own error, which ends the job
        self.loss: str | None = None  # as in `peer.Failed`
        self.checks_files = False  # before it reports that failure, which a missing file of another rank may explain
        self.stale_files: list[str] = []  # as in `peer.Done`
        self._task, self._attempt, self._stall_s = order.task, order.term, spec.stall_s
        self._directive: Directive | None = None
        self._created_at = self._directive_heard_at = now
        self._limit = Limit()
        self._held_at: int | None = None  # the iteration whose `Go` is held back
        self._takes_only_states = spec.variables == "new"  # of the job that it starts from
        self._has_processes, self._is_program = spec.runtime == "processes", spec.program is not None
        self._final_refusals = 0
        self._broken_link: tuple[str, float] | None = None  # between two ranks: the cause, and when it was heard of
        self._out: list[CoordinatorAction] = []

        self.rounds = Rounds(now)
        self.reconfig = Reconfiguration(order.task, self._out, shortest_wave_s(spec))
        self.checkpointer = Checkpointer(order.term, speed)
        self._holds, self._fences, self._program = Holds(self._out), Fences(spec.blocks), ProgramRun()
        self._file_checks = FileChecks(self._out)
        self._meter = Meter(spec, speed)
        self._claim = JobClaim(speed, now)
        self._notices = Notices()
        self._watchdog = Watchdog(now, spec.stall_s)
        self._succession = Succession(self.reconfig, self.checkpointer, self._out)
        self._reporter = Reporter(order, self.rounds, self.reconfig, self.checkpointer, speed, now)

    @property
    def live(self) -> bool:
        """Whether this coordinator is in charge of an attempt that can go on."""
        return self.phase not in ("waiting", "succeeded") and not (self.broken or self.failed)

    @property
    def serving(self) -> bool:
        """Whether the job is making progress within its limits. If not, its machines need a controller to stay on."""
        if not self.live or self.rounds.current is None:
            return False
        iteration_s, *_ = self._meter.model.waits_s
        return self._limit.renews_leases and not self._watchdog.overdue(iteration_s)

    @property
    def runs_on(self) -> bool:
        """Whether the job's code has been, or is being, run beyond the checkpoint that is on offer."""
        offer, rounds = self.checkpointer.unrecorded.offer, self.rounds
        is_at_offer = offer is not None and offer.iteration == rounds.iteration and rounds.current is None
        return self.live and (self.checkpointer.result_ordered or not is_at_offer)

    @property
    def unsavable(self) -> str | None:
        return self._holds.unsavable

    def take_actions(self) -> list[CoordinatorAction]:
        actions = self._out[:]
        self._out.clear()
        return actions

    def on_directive(self, now: float, directive: Directive) -> None:
        known, self._directive_heard_at = self._directive, now
        older = known is not None and (directive.leader, directive.serial) <= (known.leader, known.serial)
        if older or directive.term != self._attempt:
            return
        self._directive = directive
        if directive.save_now and not (known and known.save_now):
            self._holds.forget_refusals(Purpose.SAVE)
        self.reconfig.follow(directive)
        self._claim.follow(directive)
        if self.phase == "waiting" and directive.founder == self._task:
            self.phase = "starting"
            if directive.restore:
                self.rounds.resume_at(directive.restore.iteration)
                self._out.append(self.checkpointer.fetch(directive.restore))
        self._apply_directive(now)
        self._limit.owes_checkpoint |= directive.saves_soon
        if directive.ends_round and self.live and self._is_program:
            self._end_timed_round(now, least_s=0.0)
        self._review(now)

    def on_message(self, now: float, sender: int, message: peer.PeerMessage) -> None:
        if isinstance(message, peer.FileUses):
            self._on_clash(self._file_checks.add(sender, message))
            self._review(now)
            return
        if not self.live:
            self._on_message_while_not_in_charge(now, sender, message)
            return
        match message:
            case peer.Done():
                if not self._on_done(now, sender, message):
                    return
            case peer.Blocked() | peer.Listening():
                self._on_probe_answered(sender, message)
                return
            case peer.AwaitsStore():
                self._watchdog.awaits_store(now)
                return
            case peer.Ready():
                self.reconfig.ready(sender, message.handoff_id)
                return
            case peer.Delayed():
                self.reconfig.extend_deadline(message.handoff_id, now + message.for_s)
                return
            case peer.AtFence():
                self._fences.add(message)
                self._review_fence()
                return
            case peer.Unready():
                self.reconfig.unready(sender, message)
            case peer.PlacementOpen() | peer.Still() | peer.Held():
                if not self._holds.add(now, sender, message):
                    return
            case peer.Cleared():
                self._out.append(Note("cleared", {"iteration": message.iteration, "seat": sender}))
                self.reconfig.cleared(sender, message, self._meter)
                if draft := self.checkpointer.cleared(sender, message):
                    self._commit(draft)
            case peer.Part():
                self._out.append(Note("part", {"iteration": message.iteration, "seat": sender}))
                if draft := self.checkpointer.add(sender, message):
                    self._commit(draft)
            case peer.SaveDelayed():
                self.checkpointer.delayed(message.cause)
                if self.rounds.in_first:
                    self._watchdog.excuse()  # the worker is waiting for the store to give it its blocks
            case peer.Lost():
                self._lose(message.task, f"task {sender} lost its link to task {message.task}: {message.cause}", sender)
            case peer.Damaged():
                self.on_damaged(now, message.cause)
            case peer.Failed() | peer.Crashed() if sender not in self._needed() and not self._is_finishing_member(
                sender
            ):
                # A new worker's failure may be its machine's fault, and the job can do without that worker.
                self.reconfig.exclude(sender, f"failed while joining: {message.cause}")
            case peer.Crashed():
                self._on_crashed(now, sender, message)
            case peer.Failed():
                self.failed, self.loss = message.cause, message.loss
        self._review(now)

    def on_connected(self, task: int) -> None:
        self.reconfig.connected.add(task)
        self._succession.connected(task)

    def on_link_lost(self, now: float, task: int, cause: str) -> None:
        if self.phase == "waiting":
            self._succession.receive(self._task, peer.Lost(task, cause))
        else:
            self._lose(task, f"the coordinator lost its link to task {task}: {cause}", self._task)
            self._review(now)

    def on_manifest(self, now: float, manifest: Manifest, pieces: list[Piece]) -> None:
        self.checkpointer.fetched(manifest, pieces)
        self._meter.restore(manifest.gauge or None)  # states from another job come with no performance model
        if self._has_processes:
            self._refuse_older_files(manifest)
        if not self.failed:
            self._apply_directive(now)
        self._review(now)

    def _refuse_older_files(self, manifest: Manifest) -> None:
        """Up to 0.5.0 a checkpoint held each worker's files. They can be fetched, but cannot be given to ranks."""
        written = [file for file in manifest.files if not file.by_build]
        if manifest.term == ORIGIN_TERM and written and not self._takes_only_states:
            self.failed = (
                f"the saved job has files that cannot be given to processes, such as {written[0].name}. "
                "If its states are enough, submit this job with --variables new"
            )
        elif own := [file for file in written if manifest.term != ORIGIN_TERM and file.term != ORIGIN_TERM]:
            self.failed = self.loss = f"an earlier release saved the job, with files such as {own[0].name}"

    def on_damaged(self, now: float, cause: str) -> None:
        base = self.checkpointer.base
        self.broken = Broken(cause, damaged=True, output=base.output_links if base else b"")
        self._review(now)

    def on_committed(self, now: float, ref: CheckpointRef, manifest: Manifest) -> None:
        # A program's round ends at another place in each attempt, so only its last checkpoint can be compared.
        digest = manifest.digest if ref.final or not self._is_program else None
        facts = {"iteration": ref.iteration, "key": ref.key, "final": ref.final, "digest": digest}
        self._out.append(Note("offer", facts))
        ending = self._program.ending if self._is_program and ref.final else None
        ref = structs.replace(ref, running_s=self._reporter.running_s(now), ending=ending)
        self._out += self.checkpointer.committed(now, ref, manifest)
        self._review(now)

    def on_marker_written(self, closed: bool) -> None:
        self.checkpointer.marker_written(closed)

    def on_store_delayed(self, now: float, cause: str) -> None:
        self.checkpointer.delayed(cause)
        self._review(now)

    def on_computing(self) -> None:
        """An agent has seen one of the job's workers use the processor, in a long hook."""
        self._watchdog.computes()

    def on_notice(self, now: float, notice: peer.Notice) -> None:
        self._notices.add(now, notice.tasks, notice.left_s)

    def on_uplink(self, now: float) -> None:
        """A link to a controller has opened, and that controller needs a report."""
        self._review(now, heartbeat=True)

    def fail(self, now: float, cause: str) -> None:
        self.failed = cause
        self._review(now)

    def tick(self, now: float) -> None:
        """Called every `HEARTBEAT_S`."""
        if self.live:
            self._check_limit(now)
            self._check_progress(now)
        if self.live and self._has_processes and self.rounds.current:
            self._file_checks.review_round(now, self.rounds.age_s(now), self.rounds.current.layout.members)
        if self.live and self._is_program:
            self._end_timed_round(now)
        self._out += self.checkpointer.unrecorded.tick()
        heartbeat = self._reporter.tick(self._directive.report_every if self._directive else 1)
        if heartbeat and self.live and self.phase != "starting":
            self._reporter.read_load(now, self._meter.model)
        self._review(now, heartbeat)

    # Starting an attempt, or taking one over from another coordinator.

    def _apply_directive(self, now: float) -> None:
        directive = self._directive
        if directive is None:
            return
        self._meter.follow(directive)
        for task in directive.lost:
            self._lose(task, f"the process or machine of task {task} is gone", task)
        self._out += self.checkpointer.follow(directive)
        if self.live and self.phase == "starting" and (self.checkpointer.base or not directive.restore):
            self._start(now)

    def _start(self, now: float) -> None:
        """Begins the attempt, if every worker of the assignment listens."""
        reconfig, checkpointer, model = self.reconfig, self.checkpointer, self._meter.model
        assert reconfig.assignment
        workers = reconfig.assignment.workers
        if gone := workers.keys() & reconfig.gone.keys():
            self.broken = Broken(f"task {min(gone)} is lost")
            return
        if not workers.keys() <= reconfig.places.keys():
            return
        first = checkpointer.base.iteration if checkpointer.base else peer.SETUP
        layout = reconfig.start(first, model.plan(workers))
        self._take_charge(now, layout)
        places = {task: reconfig.places[task] for task in layout.members}
        self._out.append(Connect(places, []))
        self._out.append(Send(layout.members, peer.Prepare(0, places, [], {}, [])))
        go = self._claim.with_priority(peer.Go(first, 0, layout.epoch), now, model, len(layout.members))
        go = structs.replace(go, shares_files=bool(self._directive and self._directive.shares_files))
        self._out += checkpointer.start(now, go, layout)
        if self._has_processes:
            self._holds.place(layout)
        if checkpointer.base:
            self._reporter.start_clock(now)
        if checkpointer.has_final_states:
            self._begin_finishing(now)
        else:
            self._schedule_or_hold(now, first + 1)

    def _take_charge(self, now: float, layout: EpochLayout) -> None:
        self.phase = "running"
        self.rounds.start(now, layout)
        _, silence_s, sleep_s = self._meter.model.waits_s
        self._watchdog = Watchdog(now, self._stall_s, silence_s, sleep_s, DEADLOCK_S * self._is_program)

    def _on_message_while_not_in_charge(self, now: float, sender: int, message: peer.PeerMessage) -> None:
        if self.phase == "succeeded":
            # The sender has not yet reached the epoch that names the successor.
            self._out.append(Send([self.reconfig.layout.epoch.coordinator], message))
        elif self.phase != "waiting":
            return
        elif isinstance(message, peer.Succeed):
            self._take_over(now, sender, message)
        else:
            self._succession.receive(sender, message)

    def _take_over(self, now: float, predecessor: int, state: peer.Succeed) -> None:
        early = self._succession.take_over(now, predecessor, state)
        self._reporter.start_clock(now - state.running_s)
        self._meter.restore(state.model)
        self._claim.restore(now + state.eligible_s)
        self._holds.placement_number, self._fences.number = state.placement, state.fence
        self._take_charge(now, self.reconfig.layout)
        self._schedule_or_hold(now, state.epoch.first + 1)
        self._apply_directive(now)
        for sender, message in early:
            self.on_message(now, sender, message)
        self._review(now)

    def _hand_over(self, now: float) -> None:
        running_s = self._reporter.running_s(now)
        assert running_s is not None
        self.phase = "succeeded"
        model, eligible_s = self._meter.model.snapshot(), self._claim.eligible_s(now)
        self._succession.hand_over(now, running_s, model, eligible_s, self._holds.placement_number, self._fences.number)

    # The iterations.

    def _schedule_or_hold(self, now: float, iteration: int) -> None:
        will_stop = self._is_suspending(now) or self._limit.holds_job
        if iteration > 0 and (self._plan_hold(now, iteration) if self._has_processes else will_stop):
            self._held_at = iteration
        else:
            self._schedule(now, iteration)

    def _is_suspending(self, now: float) -> bool:
        directive, silent_s = self._directive, now - self._directive_heard_at
        return directive is not None and directive.save_now and silent_s < HOLD_S + 2 * directive.report_every

    def _review_hold(self, now: float, iteration: int) -> None:
        """Saves once the blocks stand still, or lets them go on if no suspension is to follow."""
        checkpointer, members = self.checkpointer, self.reconfig.layout.members
        stands = self.rounds.iteration == iteration
        will_stop = self._is_suspending(now) or self._limit.holds_job
        if not will_stop or (checkpointer.all_recorded and checkpointer.has_stored(iteration)):
            self._held_at = None
            self._schedule(now, iteration)
            if stands:
                self.rounds.restart_clock(now)
                self._begin_round(now)
        elif stands and checkpointer.all_recorded:
            save = checkpointer.order(iteration, members, leavers=self._leavers(members))
            checkpointer.reach(now, self._meter.model.snapshot())
            self._out += [Note("held", {"iteration": iteration}), Send(members, peer.SaveStates(iteration, save))]

    def _schedule(self, now: float, iteration: int, wave: Wave | None = None) -> None:
        """Sends the `Go` for an iteration while the one before it runs. This fixes the iteration's epoch for good.

        `wave` is the moves for which ranks have been captured.
        """
        reconfig, checkpointer, old = self.reconfig, self.checkpointer, self.reconfig.layout
        was_held = self._holds.current is not None
        epoch = save = None
        if iteration > 0:
            wave = wave if self._has_processes else reconfig.next_wave(self._meter)
            epoch = reconfig.next_epoch(iteration, wave, self._meter, checkpointer.all_recorded and not was_held)
        layout = reconfig.layout
        if layout.epoch.coordinator == self._task:
            if not self._has_processes and self._is_checkpoint_due(now, iteration, old.members):
                self._limit.owes_checkpoint = False
                save = checkpointer.order(iteration, old.members, leavers=self._leavers(old.members))
            self.rounds.open(iteration, Round(layout, disturbed=bool(epoch or save or was_held)))
        tasks = sorted({*old.members, *layout.members}) if epoch else old.members
        save_soon, serving = checkpointer.near(now), self._limit.renews_leases and not self._program.is_quiet
        go = peer.Go(iteration, layout.epoch.number, epoch, save, save_soon=save_soon, serving=serving)
        self._out.append(Send(tasks, self._claim.with_priority(go, now, self._meter.model, len(layout.members))))

    def _is_checkpoint_due(self, now: float, iteration: int, members: list[int]) -> bool:
        """Whether to take a checkpoint at the boundary before `iteration`."""
        reconfig, checkpointer, directive = self.reconfig, self.checkpointer, self._directive
        worker_bytes = self._meter.sizes.sum() / len(members)
        due = checkpointer.due(now, reconfig.resizing(iteration), worker_bytes, reconfig.lengthy)
        tasks, pending = {self._task, *members}, reconfig.pending
        staying = {*pending.workers, pending.coordinator} if pending else tasks
        due |= self._notices.calls_for_save(now, tasks, staying, checkpointer.copied_at, checkpointer.store_s)
        may_save = iteration > 0 and checkpointer.may_begin and not checkpointer.has_stored(iteration)
        return directive is not None and may_save and (due or self._limit.owes_checkpoint)

    def _give_up_late_checkpoint(self, now: float) -> None:
        """Gives up the checkpoint in progress, if that alone ties the job to a machine which is about to end."""
        ending, reconfig = self._notices.ending_soon(now), self.reconfig
        if not ending or not ending.isdisjoint(reconfig.layout.members):
            return
        awaits_succession = self._task in ending and reconfig.handoff and reconfig.handoff.coordinator != self._task
        if awaits_succession or ending & self.checkpointer.unstored:
            self._out += self.checkpointer.give_up(before=self.rounds.iteration)

    def _leavers(self, members: list[int]) -> list[tuple[int, int]]:
        return [(task, at) for at, tasks in self.reconfig.unacknowledged.items() for task in tasks.difference(members)]

    def _on_done(self, now: float, sender: int, done: peer.Done) -> bool:
        """Returns whether the message ended a round."""
        if done.progressed:
            self._watchdog.progressed()
        self._program.add(done)
        self._halt(done.ending)
        self._out += self.rounds.add(sender, done)
        self._meter.describe(done)
        any_ended = False
        while ended := self.rounds.take_complete():
            any_ended = True
            self._end_round(now, ended)
        return any_ended

    def _end_round(self, now: float, ended: Round) -> None:
        reconfig, checkpointer, iteration = self.reconfig, self.checkpointer, self.rounds.iteration
        self._program.is_quiet = iteration != peer.SETUP and not any(done.progressed for done in ended.dones.values())
        if not self._program.is_quiet:
            self._watchdog.next_round()
        self._claim.charge(now, ended)
        if ended.final or iteration == peer.SETUP:
            self._meter.observe_setup(ended, now - self._created_at)
            self._reporter.read_load(now, self._meter.model)
        if ended.final:
            self._out += [Send(ended.layout.members, peer.AllConcluded())] if self._has_processes else []
            return
        self.stale_files = sorted({name for done in ended.dones.values() for name in done.stale_files})
        wall_s = self.rounds.advance(now)
        self._succession.release_predecessor()
        if iteration == peer.SETUP:
            self._reporter.start_clock(now)
        else:
            facts = {"iteration": iteration, "epoch": ended.layout.epoch.number, "wall_s": wall_s}
            self._out.append(Note("iteration", facts))
            reconfig.iteration_ended(iteration, self._meter.observe(ended, wall_s, reconfig.places), self._meter)
            self._meter.model.waits_s = (wall_s, *self._watchdog.longest_gaps_s)
            # The first iteration shows the job's size, which the controller should know before the job saves.
            if iteration == 0 or not ended.goes_on or self._reporter.load_is_stale(now):
                self._reporter.read_load(now, self._meter.model)

        running = iteration + 1
        if not ended.goes_on:
            self._begin_finishing(now)
            reconfig.stop(running, ended.layout)
            if checkpointer.awaits(running):
                checkpointer.cancel()
        elif self._held_at is None:
            self._begin_round(now)

    def _begin_round(self, now: float) -> None:
        """The workers have entered an iteration that is scheduled."""
        reconfig, checkpointer, running = self.reconfig, self.checkpointer, self.rounds.iteration
        if reconfig.layout.epoch.coordinator != self._task:
            self._hand_over(now)
            return
        if checkpointer.awaits(running) and not checkpointer.is_storing:
            checkpointer.reach(now, self._meter.model.snapshot())
        self._schedule_or_hold(now, running + 1)
        if running > 0 and self._may_rebalance(now):
            reconfig.rebalance(now, running, self._meter)

    def _may_rebalance(self, now: float) -> bool:
        if not self._directive or not self._directive.rebalance or self.reconfig.pending:
            return False
        worker_bytes = self._meter.sizes.sum() / len(self.reconfig.layout.members)
        return not self.checkpointer.holds_rebalance(now, worker_bytes, self.rounds.recent_iteration_s)

    def _begin_finishing(self, now: float) -> None:
        self.phase, self._held_at = "finishing", None
        self._holds.release(now, self.reconfig.layout)
        self._reporter.stop_clock(now)
        self.rounds.cancel()

    def _order_closing_checkpoint(self, now: float) -> None:
        """Orders the final states to be saved; or, once they are, the result to be computed and saved."""
        if self.reconfig.unacknowledged:
            return  # wait, so that the job cannot end while a departing worker is storing its files
        if self.checkpointer.has_final_states and not self.checkpointer.all_recorded and self._is_suspending(now):
            return  # or `result` would be cut short, and run again
        layout, iteration = self.reconfig.layout, self.rounds.iteration
        hold = None
        if self._has_processes and not self._is_program and not self.checkpointer.has_final_states:
            if (hold := self._capture_final_states(now)).stage is not Stage.CAPTURED:
                return
            if hold.images:
                self._save_captured(now, hold, stopped=True)
                self._holds.release(now, layout)
                return
        save = self.checkpointer.order(iteration, layout.members, stopped=True, final=self._has_processes)
        self.checkpointer.reach(now, self._meter.model.snapshot())
        if self.checkpointer.result_ordered:
            self.rounds.open(iteration, Round(layout, final=True))
            self._out.append(Send(layout.members, peer.Finish(iteration, save)))
        else:
            self._out.append(Send(layout.members, peer.SaveFinalStates(iteration, save)))
        self._holds.release(now, layout)

    # Holding ranks that are processes.

    def _plan_hold(self, now: float, iteration: int) -> bool:
        """Returns whether the ranks are to be held before `iteration`. A checkpoint goes before a move."""
        holds, reconfig, is_suspending = self._holds, self.reconfig, self._is_suspending(now)
        names_successor = reconfig.awaits_succession and self.checkpointer.all_recorded and not is_suspending
        if self._program.abort or names_successor:
            return False
        saves = is_suspending or self._is_checkpoint_due(now, iteration, reconfig.layout.members)
        saves &= holds.may_try(now, Purpose.SAVE)
        may_move = not saves and holds.may_try(now, Purpose.MOVE) and not is_suspending
        wave = reconfig.next_wave(self._meter) if may_move else None
        if wave or saves:
            holds.plan(iteration, reconfig.layout, wave)
        return holds.current is not None

    def _review_held_ranks(self, now: float, hold: Hold) -> None:
        """Has the ranks captured once they stand at the boundary, uses the capture, and then lets them go on."""
        reconfig, checkpointer, is_suspending = self.reconfig, self.checkpointer, self._is_suspending(now)
        stands = self.rounds.iteration == hold.iteration
        if hold.wave:
            is_wanted, may_begin = hold.wave.handoff is reconfig.handoff, True
        else:
            is_wanted = (
                is_suspending or checkpointer.may_begin or (hold.stage is Stage.SAVING and self._limit.holds_job)
            )
            may_begin = checkpointer.all_recorded or not is_suspending
        if is_wanted := is_wanted and not self._program.abort:
            self._holds.advance(now, stands and may_begin and not reconfig.unacknowledged)
            if hold.stage is Stage.CAPTURED and not hold.wave:
                self._save_captured(now, hold)
            will_stop = is_suspending or self._limit.holds_job
            awaits_record = hold.stage is Stage.SAVING and will_stop and not checkpointer.all_recorded
            hold.was_suspended |= awaits_record
            if hold.stage in (Stage.PLANNED, Stage.CAPTURING) or awaits_record:
                return
        if hold.wave and hold.stage is Stage.REFUSED:
            reconfig.refused(now, hold.wave, hold.refusal, self._meter)
        elif hold.stage is Stage.REFUSED and is_suspending:
            self._out.append(Send(hold.layout.members, peer.KeepOutput()))
        self._held_at = None
        self._schedule(now, hold.iteration, hold.wave if hold.stage is Stage.CAPTURED else None)
        self._holds.release(now, reconfig.layout)
        if hold.was_suspended:
            self.rounds.restart_clock(now)
        if stands:
            self._begin_round(now)

    def _save_captured(self, now: float, hold: Hold, stopped: bool = False) -> None:
        checkpointer, kind = self.checkpointer, peer.SaveFinalStates if stopped else peer.SaveStates
        hold.stage, self._limit.owes_checkpoint = Stage.SAVING, False
        save = checkpointer.order(hold.iteration, hold.layout.members, stopped)
        checkpointer.reach(now, self._meter.model.snapshot())
        orders = checkpointer.share_out(save, hold.layout, self._directive.keep_from if self._directive else 0)
        self._out += [Send([task], kind(hold.iteration, order)) for task, order in orders.items()]

    def _capture_final_states(self, now: float) -> Hold:
        """Ranks that cannot be saved whole still give their states. Those are stored only with the result, since a job
        that went on from states alone might lack something."""
        holds, layout, iteration = self._holds, self.reconfig.layout, self.rounds.iteration
        hold = holds.current or holds.plan(iteration, layout)
        holds.advance(now, may_capture=True)
        if hold.stage is Stage.REFUSED and hold.images:
            holds.release(now, layout)
            self._final_refusals += 1
            hold = holds.plan(iteration, layout, images=self._final_refusals < FINAL_TRIES)
            holds.advance(now, may_capture=True)
        elif hold.stage is Stage.REFUSED:
            self.broken = Broken(f"its final states cannot be saved: {hold.refusal}", blame="job")
        return hold

    def _review_fence(self) -> None:
        if self._holds.are_detached or not self._fences.waiting:
            return
        if message := self._fences.take_complete():
            self._out.append(Send(self.reconfig.layout.members, message))
        else:
            self._halt(self._program.early_end())

    # A program's rounds and its end.

    def _end_timed_round(self, now: float, least_s: float = SHORTEST_ROUND_S) -> None:
        """A quiet program gets a boundary only if one is asked for, so that hanging never looks like progress."""
        current = self.rounds.current
        if self.phase != "running" or current is None or self.rounds.age_s(now) < least_s:
            return
        if not self._program.is_quiet or self.reconfig.pending or self._is_suspending(now):
            self._out.append(Send(current.layout.members, peer.EndRound(self.rounds.iteration)))

    def _halt(self, ending: Ending | None) -> None:
        if ending and self._program.abort is None:
            self._program.abort = ending
            self._out.append(Send(self.reconfig.layout.members, peer.Halt(ending)))

    def _on_probe_answered(self, sender: int, answer: peer.Blocked | peer.Listening) -> None:
        self._watchdog.answered(sender, answer)
        if isinstance(answer, peer.Listening):
            self._program.is_quiet &= not answer.working
        elif answer.waits and self._program.is_quiet and self._program.has_outsider:
            self._halt(self._program.early_end())

    # Failures, and what the controller is told.

    def _commit(self, draft: Draft) -> None:
        """Nothing is saved or published of a run in which a rank has missed another's file."""
        self._on_clash(clash := find_clash(tree.uses for tree in draft.trees))
        self._out += [] if clash else [Commit(draft)]

    def _on_clash(self, clash: str | None) -> None:
        if clash:
            base = self.checkpointer.base
            self.failed, self.broken = None, Broken(clash, output=base.output_links if base else b"", clash=True)

    def _on_crashed(self, now: float, sender: int, crash: peer.Crashed) -> None:
        if crash.is_unfit:
            self.reconfig.unreachable = [sender]
        if crash.is_unfit or crash.is_of_files or crash.blame != "machine":
            self.broken = Broken(crash.cause, blame=crash.blame)
        else:
            self._broken_link = self._broken_link or (crash.cause, now)

    def _check_limit(self, now: float) -> None:
        limit_s = self._directive.limit_s if self._directive else None
        controller_away = now - self._directive_heard_at > CONTROLLER_AWAY_S
        from_start = self._directive is not None and self._directive.limit_from_start
        used_s = now - self._created_at if from_start else self._reporter.running_s(now) or 0.0
        left_s = limit_s - used_s if controller_away and limit_s is not None else math.inf
        self._limit.update(left_s, self._meter.iteration_s, self.checkpointer.store_s)

    def _check_progress(self, now: float) -> None:
        current, iteration = self.rounds.current, self.rounds.iteration
        controller_away = now - self._directive_heard_at > CONTROLLER_AWAY_S
        if self._broken_link and now > self._broken_link[1] + CAUSE_S and not self._program.abort:
            self.broken = Broken(self._broken_link[0])
            return
        if is_held := self._held_at == iteration:
            self._watchdog.rests(members := self.reconfig.layout.members)
            self._out.append(Send(members, peer.Probe(self._watchdog.probe_id, iteration, serving=False)))
        elif current is None and (self.phase == "finishing" or self.checkpointer.trouble or controller_away):
            self._watchdog.next_round()  # a new attempt would not end a wait for the store or the controller
        if self.phase == "starting" and self._directive and self._directive.loading:
            self._watchdog.awaits_store(now)
        share = self._claim.share(len(current.layout.members)) if current else 1.0
        if current and self._directive:  # `stall_s` is meant for the job's fixed size
            share /= math.ceil(self._directive.limits.workers / len(current.layout.members))
        guaranteed = 0.0 if self._claim.eligible_s(now) else share
        finding = self._watchdog.tick(now, current, self._meter.iteration_s, guaranteed)
        if isinstance(finding, Deadlock):
            waits = "\n  ".join(finding.waits)
            if self._is_program:
                cause = f"deadlock: every rank waits, and no message is on its way\n  {waits}"
                self._halt(self._program.early_end() or Ending(DEADLOCK_STATUS, cause))
            else:
                self.failed = f"deadlock in {when(iteration)}: the blocks' calls do not match\n  {waits}"
        elif isinstance(finding, Stall) and is_held:
            self.broken = Broken(f"its blocks were not copied in {self._stall_s:g} s (the job's stall_s)", blame="job")
        elif isinstance(finding, Stall) and (ending := self._program.early_end()):
            # A message may have been sent to that rank, or its own last one may be lost. Only a repeat can tell.
            self.broken = Broken(f"{finding.cause}: {ending.cause}", blame="job")
        elif isinstance(finding, Stall):
            self.broken = Broken(finding.cause, blame=finding.blame)
            if self.phase == "starting" and (assignment := self.reconfig.assignment):
                self.reconfig.unreachable = sorted(assignment.workers.keys() - self.reconfig.places.keys())
        elif finding and current:
            self._out.append(Send(current.layout.members, peer.Probe(self._watchdog.probe_id, iteration, self.serving)))

    def _is_finishing_member(self, task: int) -> bool:
        """A member whose result is in is not needed, but it may still report that its peers wait for it in a call."""
        return self.phase == "finishing" and task in self.reconfig.layout.members

    def _needed(self) -> set[int]:
        """The tasks whose loss ends the attempt. None of them is ever released."""
        if self.phase == "starting":
            return {self._task, *(self.reconfig.assignment.workers if self.reconfig.assignment else ())}
        tasks = {self._task} | self.checkpointer.unstored | self.reconfig.committed_tasks() | self.rounds.workers()
        if not self.checkpointer.result_ordered:
            tasks.update(self.reconfig.layout.members)
        predecessor = self._succession.predecessor
        return tasks if predecessor is None else tasks | {predecessor}

    def _lose(self, task: int, cause: str, witness: int) -> None:
        """`witness` can no longer reach `task`. One of them is excluded, or the attempt breaks if both are needed."""
        if self.phase == "succeeded" and task == self.reconfig.layout.epoch.coordinator:
            self.broken = self.broken or Broken(cause)
        self._on_clash(self._file_checks.add(task, None) if self.checks_files else None)
        if not self.live:
            return
        needed = self._needed()
        if UNANSWERED in cause and self.reconfig.gone.keys().isdisjoint((witness, task)):
            self.reconfig.unreachable = [one for one in (witness, task) if one not in needed] or [witness, task]
        if task in needed and witness in needed:
            self.broken = Broken(cause)
        elif witness in needed or witness not in self.reconfig.gone:
            self.reconfig.exclude(witness if task in needed else task, f"is lost: {cause}")

    def _review(self, now: float, heartbeat: bool = False) -> None:
        """Runs after an event: takes any step that has become possible, releases tasks, and reports what changed."""
        reconfig, checkpointer, directive = self.reconfig, self.checkpointer, self._directive
        if self.live and self._held_at is not None and not self._has_processes:
            self._review_hold(now, self._held_at)
        if self.live:
            if self.phase == "running" and not self.rounds.in_first:
                reconfig.advance(now, self.rounds, self._meter)
                self._give_up_late_checkpoint(now)
            elif self.phase == "finishing" and checkpointer.idle and not checkpointer.result_ordered:
                self._order_closing_checkpoint(now)
            if self.phase == "running" and self._holds.current:
                self._review_held_ranks(now, self._holds.current)
            self._review_fence()
            if directive:
                self._out += checkpointer.make_room(directive)
            awaited = self.phase == "finishing" or bool(directive and directive.save_now)
            awaited |= self._notices.covers([self._task, *checkpointer.unstored]) and not reconfig.needs_bandwidth
            job_bytes = self._meter.sizes.sum()
            self._out += checkpointer.pace_upload(
                now, awaited, reconfig.needs_bandwidth, reconfig.releases_tasks, job_bytes
            )
            self._release_unneeded_tasks()
        blames_job = bool(self.failed or (self.broken and self.broken.blame == "job"))
        has_run = self._has_processes and self.phase in ("running", "finishing")
        self.checks_files = blames_job and has_run and self._file_checks.delays_failure(now, reconfig.layout.members)
        self._out += self._reporter.review(now, self, heartbeat)

    def _release_unneeded_tasks(self) -> None:
        holding = self._needed() | self.reconfig.wanted_tasks()
        if self.phase == "finishing":
            holding |= self._reporter.holding
        if released := self._reporter.hold(holding):
            self.reconfig.retire(released)
            self._out.append(Note("released", {"seats": sorted(released)}))
