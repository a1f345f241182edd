"""The coordinator's state machine: events in, actions out.

It follows each iteration as a `Round`. When every member has finished k-1 it names k+1, with a new epoch if `Steering`
has one ready, and with an order to copy the blocks if `Saving` is due. It tells the controller which seats it still
needs, and that word alone frees them. If a seat that it cannot do without is lost, it reports the term broken and does
nothing more.

Finishing takes two checkpoints. The first saves the final states. Only then does the job's `result` run, and the second
adds what it returned. A term that is restored from the first goes straight to the result.

    waiting ──first directive, as founder──> starting ──> running ──> finishing
       └──Succeed──────────────────────────────────────────┘ └──> succeeded
"""

from collections import deque

from ebbtide.job.collectives import when
from ebbtide.protocol import peer
from ebbtide.protocol.control import Broken, Directive, SeatOrder
from ebbtide.protocol.jobs import CheckpointRef, JobSpec
from ebbtide.runtime.actions import Commit, Connect, CoordinatorAction, DiscardRolledBack, Note, Send, Sweep
from ebbtide.runtime.coordinator.claim import JobClaim
from ebbtide.runtime.coordinator.meter import Meter
from ebbtide.runtime.coordinator.reporting import Reporter, Standing
from ebbtide.runtime.coordinator.rounds import Layout, Round
from ebbtide.runtime.coordinator.saving import Saving
from ebbtide.runtime.coordinator.steering import Steering
from ebbtide.runtime.coordinator.succession import Succession
from ebbtide.runtime.coordinator.watchdog import Deadlock, Stall, Watchdog
from ebbtide.store.blobs import means_full
from ebbtide.store.checkpoint import Manifest, Piece

UNLED_S = 5.0  # with no directive for this long, the controller is taken to be away


class Coordinator(Standing):
    def __init__(self, order: SeatOrder, spec: JobSpec, speed: float, now: float) -> None:
        super().__init__()
        self._order, self._seat, self._spec, self._speed = order, order.seat, spec, speed
        self._out: list[CoordinatorAction] = []
        self.steering = Steering(order.seat, self._out)
        self.saving = Saving(order.term, speed)
        self._reporter = Reporter(order, self.steering, self.saving, self._out, now)
        self._succession = Succession(self.steering, self.saving, self._out)
        self._meter = Meter(spec, speed, None)
        self._watchdog = Watchdog(now, spec.stall_s)
        self._claim = JobClaim(speed, now)
        self._directive: Directive | None = None
        self._directed_at = now
        self._rounds: dict[int, Round] = {}
        self._first = 0  # our first round: until it is done, the workers may not hold their blocks
        self._round_began = now
        # The last few iterations' times. One alone can seem very short, if word of the one before it came late.
        self._recent_s: deque[float] = deque(maxlen=3)
        self._result_ordered = False
        self._room_made_at: int | None = None  # the `keep_from` when it last found the store full
        self._predecessor: int | None = None  # held until every worker has turned to us
        self._ticks, self._beats = 0, 1

    @property
    def serving(self) -> bool:
        """Whether the job is getting anywhere. If not, and no controller is left, its machines are a leak."""
        current = self._rounds.get(self.iteration)
        if not self.live or current is None:
            return False
        return not self._watchdog.overdue(self._meter.iteration_s)

    def take_actions(self) -> list[CoordinatorAction]:
        actions = self._out[:]
        self._out.clear()
        return actions

    def on_directive(self, now: float, directive: Directive) -> None:
        known, self._directed_at = self._directive, now
        older = known is not None and (directive.leader, directive.serial) <= (known.leader, known.serial)
        if older or directive.term != self._order.term:
            return
        self._directive, self._beats = directive, directive.beats
        self.steering.hear(directive)
        if self.phase == "waiting" and directive.founder == self._seat:
            self.phase = "starting"
            if directive.restore:
                self.iteration = directive.restore.iteration
                self._out.append(self.saving.fetch(directive.restore))
        self._obey(now)
        self._review(now)

    def on_message(self, now: float, sender: int, message: peer.PeerMessage) -> None:
        if not self.live:
            self._on_message_out_of_charge(now, sender, message)
            return
        match message:
            case peer.Done():
                if not self._on_done(now, sender, message):
                    return
            case peer.Blocked():
                self._watchdog.answered(sender, message)
                return
            case peer.Ready():
                self.steering.ready(sender, message.plan)
                return
            case peer.Delayed():
                self.steering.delay(message.plan, now + message.for_s + 4 * self._meter.iteration_s)
                return
            case peer.Cleared():
                self._out.append(Note("cleared", {"iteration": message.iteration, "seat": sender}))
                self.steering.cleared(sender, message, self._meter)
            case peer.Part():
                self._out.append(Note("part", {"iteration": message.iteration, "seat": sender}))
                if draft := self.saving.add(sender, message):
                    self._out.append(Commit(draft))
            case peer.SaveDelayed():
                self.saving.trouble = message.cause
                if self.iteration == self._first:
                    self._watchdog.excuse()  # it waits for the store to give it its blocks
            case peer.Lost():
                self._lose(message.seat, f"seat {sender} lost its link to seat {message.seat}: {message.cause}", sender)
            case peer.Damaged():
                self.on_damaged(now, message.cause)
            case peer.Failed() if sender not in self._needed() and not self._is_finishing_member(sender):
                # A newcomer's trouble may be its machine's, and the job can do without it.
                self.steering.gone.setdefault(sender, f"failed while joining: {message.cause}")
            case peer.Failed():
                self.failed = message.cause
        self._review(now)

    def on_connected(self, seat: int) -> None:
        self._succession.connected(seat)

    def on_link_lost(self, now: float, seat: int, cause: str) -> None:
        if self.phase == "waiting":
            self._succession.hear(self._seat, peer.Lost(seat, cause))
        else:
            self._lose(seat, f"the coordinator lost its link to seat {seat}: {cause}", self._seat)
            self._review(now)

    def on_manifest(self, now: float, manifest: Manifest, pieces: list[Piece]) -> None:
        self.saving.base, self.saving.fetched, self.saving.trouble = manifest, pieces, None
        self._meter = Meter(self._spec, self._speed, manifest.gauge or None)  # another job's state has no gauge
        self._obey(now)
        self._review(now)

    def on_damaged(self, now: float, cause: str) -> None:
        self.broken = Broken(cause, damaged=True, output=self.saving.base.output_links if self.saving.base else b"")
        self._review(now)

    def on_committed(self, now: float, ref: CheckpointRef, manifest: Manifest) -> None:
        facts = {"iteration": ref.iteration, "key": ref.key, "final": ref.final, "digest": manifest.digest}
        self._out.append(Note("offer", facts))
        self._out += self.saving.committed(now, ref, manifest)
        self._review(now)

    def on_announced(self, closed: bool) -> None:
        self.saving.announced(closed)

    def on_store_delayed(self, now: float, cause: str) -> None:
        self.saving.trouble = cause
        self._review(now)

    def fail(self, now: float, cause: str) -> None:
        self.failed = cause
        self._review(now)

    def tick(self, now: float) -> None:
        """Called every `BEAT_S`."""
        if self.live:
            self._watch(now)
        self._out += self.saving.unrecorded.tick()
        self._ticks += 1
        beat = self._ticks % self._beats == 0
        if beat and self.live and self.phase != "starting":
            self._reporter.read_load(now, self._meter.gauge)
        self._review(now, beat)

    def on_uplink(self, now: float) -> None:
        self._review(now, beat=True)

    # Taking charge, and giving it up.

    def _obey(self, now: float) -> None:
        directive = self._directive
        if directive is None:
            return
        self._claim.directive = directive
        self._meter.gauge.limits, self._meter.gauge.even = directive.limits, not directive.rebalance
        self.saving.interval_s = directive.save_every_s / self._speed
        for seat in directive.lost:
            self._lose(seat, f"the process or machine of seat {seat} is gone", seat)
        if self.saving.unrecorded.recorded(directive.saved):
            self._out.append(Sweep(directive.keep_from))
        if self.live and self.phase == "starting" and (self.saving.base or not directive.restore):
            self._start(now)

    def _make_room(self) -> None:
        """The store is full. The controller then gives up the job's older checkpoint, and `keep_from` rises."""
        directive = self._directive
        if directive is not None and directive.keep_from != self._room_made_at:
            self._room_made_at = directive.keep_from
            self._out += [] if directive.keeps_output else [DiscardRolledBack(directive.restore)]
            self._out.append(Sweep(directive.keep_from))

    def _start(self, now: float) -> None:
        steering, base = self.steering, self.saving.base
        assignment = steering.assignment
        assert assignment
        if gone := assignment.workers.keys() & steering.gone.keys():
            self.broken = Broken(f"seat {min(gone)} is lost")
            return
        if not assignment.workers.keys() <= steering.places.keys():
            return
        if assignment.coordinator == self._seat:
            steering.settled = assignment.number
            self._out.append(Note("settled", {"assignment": assignment.number, "declined": None}))
        first = base.iteration if base else peer.SETUP
        epoch = steering.epoch(0, first, self._meter.gauge.plan(assignment.workers))
        layout = self._take_charge(now, epoch)
        self._note_epoch(layout)
        places = {seat: steering.places[seat] for seat in layout.members}
        self._out.append(Connect(places, []))
        self._out.append(Send(layout.members, peer.Prepare(0, places, [], {}, [])))
        go = self._claim.stamp(peer.Go(first, 0, epoch), now, self._meter.gauge, len(layout.members))
        if base:
            self._reporter.running_since = now
            self._out += self.saving.restore(go, epoch)
        else:
            self._out.append(Send(layout.members, go))
        self.saving.due_at = now + self.saving.interval_s
        if self.saving.has_final_states:
            self.phase, self._reporter.ended_at = "finishing", now
            self._rounds.clear()
        else:
            self._name(now, first + 1)

    def _take_charge(self, now: float, epoch: peer.Epoch) -> Layout:
        layout = self.steering.layout = Layout(epoch)
        self.phase, self.iteration, self._round_began = "running", epoch.first, now
        self._first = epoch.first
        self._rounds[epoch.first] = Round(layout, disturbed=True)
        self._watchdog = Watchdog(now, self._spec.stall_s)
        return layout

    def _on_message_out_of_charge(self, now: float, sender: int, message: peer.PeerMessage) -> None:
        if self.phase == "succeeded":
            # From a worker that has not yet turned to the successor.
            self._out.append(Send([self.steering.layout.epoch.coordinator], message))
        elif self.phase != "waiting":
            return
        elif isinstance(message, peer.Succeed):
            self._succeed(now, sender, message)
        else:
            self._succession.hear(sender, message)

    def _succeed(self, now: float, predecessor: int, word: peer.Succeed) -> None:
        early = self._succession.inherit(now, predecessor, word)
        self._predecessor, self._reporter.running_since = predecessor, now - word.running_s
        self._meter = Meter(self._spec, self._speed, word.gauge)
        self._claim = JobClaim(self._speed, now + word.eligible_s)
        self._claim.directive = self._directive
        self._take_charge(now, word.epoch)
        self._name(now, word.epoch.first + 1)
        self._obey(now)
        for sender, message in early:
            self.on_message(now, sender, message)
        self._review(now)

    def _give_up_charge(self, now: float) -> None:
        assert self._reporter.running_since is not None
        self.phase = "succeeded"
        gauge = self._meter.gauge.snapshot()
        self._succession.bequeath(now, self._reporter.running_since, gauge, self._claim.eligible_s(now))

    # The iterations.

    def _name(self, now: float, iteration: int) -> None:
        """Called once for each iteration, while the one before it runs."""
        old, directive = self.steering.layout, self._directive
        epoch = save = None
        if iteration > 0:
            epoch = self.steering.next_epoch(iteration, self._meter, may_succeed=self.saving.all_recorded)
        layout = self.steering.layout
        if layout.epoch.coordinator == self._seat:
            worker_bytes, handoff = self._meter.sizes.sum() / len(old.members), self.steering.handoff
            due = self.saving.due(
                now, self.steering.resizing(iteration), worker_bytes, bool(handoff and handoff.lengthy)
            )
            asked = directive is not None and directive.save_now and self.saving.all_recorded
            if directive and iteration > 0 and self.saving.idle and self.saving.unrecorded.has_room and (due or asked):
                leavers = any(seats.difference(old.members) for seats in self.steering.unacknowledged.values())
                save = self.saving.order(iteration, old.members, files=asked, leavers=leavers)
            self._rounds[iteration] = Round(layout, disturbed=bool(epoch or save))
        if epoch:
            self._note_epoch(layout)
        seats = sorted({*old.members, *layout.members}) if epoch else old.members
        moving, save_soon = self.steering.handoff is not None, self.saving.near(now)
        go = peer.Go(iteration, layout.epoch.number, epoch, save, moving=moving, save_soon=save_soon)
        self._out.append(Send(seats, self._claim.stamp(go, now, self._meter.gauge, len(layout.members))))

    def _on_done(self, now: float, sender: int, done: peer.Done) -> bool:
        """Returns whether that ended a round."""
        self._watchdog.stir()
        self._out += self._rounds[done.iteration].finish(sender, done)
        self._meter.describe(done)
        before = len(self._rounds), self.iteration
        while self.iteration in self._rounds and self._rounds[self.iteration].complete:
            self._end_round(now, self._rounds.pop(self.iteration))
        return (len(self._rounds), self.iteration) != before

    def _end_round(self, now: float, ended: Round) -> None:
        self._watchdog.next_round()
        self._claim.charge(now, ended)
        if ended.final or self.iteration == peer.SETUP:
            self._meter.observe_setup(ended)
            self._reporter.read_load(now, self._meter.gauge)
        if ended.final:
            return
        steering, iteration = self.steering, self.iteration
        wall_s, self._round_began, self._predecessor = now - self._round_began, now, None
        self._recent_s.append(wall_s)
        self.iteration += 1
        if iteration == peer.SETUP:
            self._reporter.running_since = now
        else:
            self._out.append(
                Note("iteration", {"iteration": iteration, "epoch": ended.layout.epoch.number, "wall_s": wall_s})
            )
            steering.passed(iteration, self._meter.observe(ended, wall_s, steering.places), self._meter)
            if not ended.goes_on or self._reporter.load_is_stale(now, self._speed):
                self._reporter.read_load(now, self._meter.gauge)

        if not ended.goes_on:
            self.phase, self._reporter.ended_at = "finishing", now
            self._rounds.clear()
            steering.stop(self.iteration, ended.layout)
            if self.saving.awaits(self.iteration):
                self.saving.withdraw()
        elif steering.layout.epoch.coordinator != self._seat:
            self._give_up_charge(now)
        else:
            if self.saving.awaits(self.iteration):
                self.saving.reach(now, self._meter.gauge.snapshot())
            self._name(now, self.iteration + 1)
            if iteration != peer.SETUP and self._may_rebalance(now):
                steering.rebalance(now, self.iteration, self._meter)

    def _may_rebalance(self, now: float) -> bool:
        if not self._directive or not self._directive.rebalance or self.steering.pending:
            return False
        worker_bytes = self._meter.sizes.sum() / len(self.steering.layout.members)
        return not self.saving.holds_rebalance(now, worker_bytes, max(self._recent_s))

    def _finish(self, now: float) -> None:
        """Orders the final states to be saved; or, once they are, the result to be worked out."""
        if self.steering.unacknowledged:
            return  # or the job could end while a leaver stores its files
        layout = self.steering.layout
        self._result_ordered = self.saving.has_final_states
        if self._result_ordered:
            self._rounds[self.iteration] = Round(layout, final=True)
        save = self.saving.order(self.iteration, layout.members, stopped=True, files=True)
        self.saving.reach(now, self._meter.gauge.snapshot())
        order = peer.Finish if self._result_ordered else peer.SaveFinalStates
        self._out.append(Send(layout.members, order(self.iteration, save)))

    def _note_epoch(self, layout: Layout) -> None:
        epoch = layout.epoch
        machines = {str(seat): self.steering.places[seat].machine for seat in layout.members}
        facts = {"number": epoch.number, "first": epoch.first, "owners": epoch.owners, "coordinator": epoch.coordinator}
        self._out.append(Note("epoch", {**facts, "machines": machines}))

    # Trouble, and what the controller is told.

    def _watch(self, now: float) -> None:
        current = self._rounds.get(self.iteration)
        unled = now - self._directed_at > UNLED_S
        if current is None and (self.phase == "finishing" or self.saving.trouble or unled):
            self._watchdog.next_round()  # waiting for a store, or for a controller, is no reason to begin again
        share = self._claim.share(len(current.layout.members)) if current else 1.0
        verdict = self._watchdog.tick(
            now, current, self._meter.iteration_s, 0.0 if self._claim.eligible_s(now) else share
        )
        if isinstance(verdict, Deadlock):
            self.failed = f"deadlock in {when(self.iteration)}: the blocks' calls do not match\n  " + "\n  ".join(
                verdict.waits
            )
        elif isinstance(verdict, Stall):
            self.broken = Broken(verdict.cause, blame=verdict.blame)
        elif verdict and current:
            self._out.append(
                Send(current.layout.members, peer.Probe(self._watchdog.wave, self.iteration, self.serving))
            )

    def _is_finishing_member(self, seat: int) -> bool:
        """Such a worker is not needed once its result is in, but it may yet find that others wait for it in a call."""
        return self.phase == "finishing" and seat in self.steering.layout.members

    def _needed(self) -> set[int]:
        """The seats whose loss ends the term."""
        if self.phase == "starting":
            return {self._seat, *(self.steering.assignment.workers if self.steering.assignment else ())}
        seats = {self._seat} | self.saving.owing | self.steering.committed_seats()
        if not self._result_ordered:
            seats.update(self.steering.layout.members)
        for layout in {id(one.layout): one.layout for one in self._rounds.values() if not one.final}.values():
            seats.update(layout.members)
        return seats if self._predecessor is None else seats | {self._predecessor}

    def _lose(self, seat: int, cause: str, witness: int) -> None:
        """`witness` can no longer reach `seat`, so one of the two has to go."""
        if self.phase == "succeeded" and seat == self.steering.layout.epoch.coordinator:
            self.broken = self.broken or Broken(cause)
        if not self.live:
            return
        needed = self._needed()
        if seat in needed and witness in needed:
            self.broken = Broken(cause)
        elif witness in needed or witness not in self.steering.gone:
            self.steering.gone.setdefault(witness if seat in needed else seat, f"is lost: {cause}")

    def _review(self, now: float, beat: bool = False) -> None:
        """Does whatever has become possible, lets go of seats that are no longer needed, and reports any news."""
        steering = self.steering
        if self.live:
            if self.phase == "running" and self.iteration > self._first:
                steering.steer(now, self.iteration, self._meter)
            elif self.phase == "finishing" and self.saving.idle and not self._result_ordered:
                self._finish(now)
            if means_full(self.saving.trouble):
                self._make_room()
            awaited = self.phase == "finishing" or bool(self._directive and self._directive.save_now)
            self._out += self.saving.urge(now, awaited, steering.needs_roads, steering.lets_go, self._meter.sizes.sum())
            holding = self._needed() | (steering.wanted_seats() - steering.gone.keys())
            if self.phase == "finishing":
                holding |= self._reporter.holding
            if released := self._reporter.holding - holding:
                steering.gone = dict.fromkeys(released, "has been let go") | steering.gone
                self._out.append(Note("released", {"seats": sorted(released)}))
            self._reporter.holding = holding
        self._reporter.review(now, self, self._rounds.get(self.iteration), beat)
