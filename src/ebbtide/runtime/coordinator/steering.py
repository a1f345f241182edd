"""Takes a job from one membership to the next: ask, prepare, switch, release."""

import math
from collections import deque

import numpy as np
from numpy.typing import NDArray

from ebbtide.net.sockets import split_address
from ebbtide.protocol import peer
from ebbtide.protocol.control import Assignment, Change, Directive
from ebbtide.runtime.actions import Connect, CoordinatorAction, Note, Send
from ebbtide.runtime.coordinator.handoff import Handoff, Step
from ebbtide.runtime.coordinator.meter import Meter
from ebbtide.runtime.coordinator.rounds import Layout
from ebbtide.runtime.coordinator.waves import SHORTEST_WAVE_S, Roads

PREPARE_S = 20.0  # plus a few iterations; doubled after each miss, since constant data and caches may take long
CHANGES_KEPT = 8
LENGTHY_S = 10.0


class Steering:
    """Owns the newest named layout, and the one handoff that may be under way."""

    layout: Layout

    def __init__(self, seat: int, out: list[CoordinatorAction]) -> None:
        self.places: dict[int, peer.Place] = {}
        self.handoff: Handoff | None = None
        self.assignment: Assignment | None = None  # the newest seen
        self.settled = 0
        self.declined: str | None = None
        self.plan = 0
        self.gone: dict[int, str] = {}  # seats that are never used again, and why
        self.changes: deque[Change] = deque(maxlen=CHANGES_KEPT)
        self.unacknowledged: dict[int, set[int]] = {}  # by iteration, the workers whose given blocks are not yet
        self._seat = seat
        self._out = out
        self.roads = Roads()
        self._waves: dict[int, tuple[float, float]] = {}  # by iteration: expected seconds, and the longest so far
        self._prepare_s = PREPARE_S
        self._resized_at = -math.inf

    @property
    def pending(self) -> Assignment | None:
        return self.assignment if self.assignment and self.assignment.number > self.settled else None

    def resizing(self, iteration: int) -> bool:
        """From the request until the gauge has had two undisturbed iterations in which to time the new size."""
        return self.pending is not None or iteration <= self._resized_at + 2

    @property
    def needs_roads(self) -> bool:
        """A wave that takes a while is named, or under way."""
        return any(expected_s > SHORTEST_WAVE_S for expected_s, _ in self._waves.values())

    @property
    def lets_go(self) -> bool:
        """The handoff is to release a worker or this coordinator."""
        return self.handoff is not None and not {*self.layout.members, self._seat} <= self.handoff.seats

    def committed_seats(self) -> set[int]:
        """Those that the handoff cannot do without."""
        switching = self.handoff.seats if self.handoff and self.handoff.step is Step.SWITCHING else set()
        return switching.union(*self.unacknowledged.values())

    def wanted_seats(self) -> set[int]:
        seats = self.handoff.seats if self.handoff else set()
        return seats | {*self.pending.workers, self.pending.coordinator} if self.pending else seats

    def hear(self, directive: Directive) -> None:
        assignment = directive.assignment
        if self.assignment is None or assignment.number > self.assignment.number:
            self.assignment = assignment
        # A coordinator's machine is not needed: only links between workers on one machine are treated apart.
        for seat in directive.addresses.keys() & {*assignment.workers, assignment.coordinator} - self.places.keys():
            self.places[seat] = peer.Place(directive.addresses[seat], assignment.workers.get(seat, ""))

    def steer(self, now: float, iteration: int, meter: Meter) -> None:
        """Takes up the newest assignment, unless a switch is under way, and moves the handoff on if it can."""
        pending, handoff = self.pending, self.handoff
        if handoff and handoff.step is Step.SWITCHING:
            return
        if pending and (handoff is None or handoff.assignment is not pending):
            handoff = self._ask(now, pending, pending.workers, pending.coordinator, meter)
        if handoff is None:
            return
        if gone := handoff.seats & self.gone.keys():
            self._decline(f"seat {min(gone)} {self.gone[min(gone)]}")
        elif handoff.step is Step.ASKED and handoff.seats - {self._seat} <= self.places.keys():
            same = handoff.workers.keys() == set(self.layout.members)
            self._prepare(iteration, self.layout.owners if same else meter.gauge.plan(handoff.workers), meter)
        elif handoff.step is not Step.READY and now > handoff.deadline:
            late = sorted(handoff.unready or handoff.seats - self.places.keys() - {self._seat})
            self._prepare_s *= 2
            self._decline(f"seats {late} were not ready in time")

    def rebalance(self, now: float, iteration: int, meter: Meter) -> None:
        if self.handoff is None and (target := meter.gauge.rebalance()) is not None:
            self._ask(now, None, {seat: self.places[seat].machine for seat in self.layout.members}, self._seat, meter)
            self._prepare(iteration, target, meter)

    def ready(self, seat: int, plan: int) -> None:
        handoff = self.handoff
        if handoff and handoff.plan == plan and handoff.step is Step.PREPARING:
            handoff.unready.discard(seat)
            if not handoff.unready:
                handoff.step = Step.READY

    def delay(self, plan: int, until: float) -> None:
        """A party has said when it should be ready. The usual allowance counts from then."""
        if self.handoff and self.handoff.plan == plan:
            self.handoff.deadline = max(self.handoff.deadline, until + self._prepare_s)

    def _decline(self, reason: str) -> None:
        """Drops a handoff of which nothing is named. The job goes on as it is."""
        if self.handoff:
            self._out.append(Note("declined", {"plan": self.handoff.plan, "reason": reason}))
            self._settle(reason)

    def epoch(self, number: int, first: int, owners: NDArray[np.int32]) -> peer.Epoch:
        return peer.Epoch(number, first, owners.tolist(), self._seat)

    def next_epoch(self, iteration: int, meter: Meter, may_succeed: bool) -> peer.Epoch | None:
        """The epoch that begins at `iteration`, if any does. It is final once returned."""
        handoff, old = self.handoff, self.layout
        if handoff is None or handoff.step in (Step.ASKED, Step.PREPARING) or handoff.last is not None:
            return None
        assert handoff.target is not None
        if (old.owners != handoff.target).any():
            hosts = self._hosts(handoff)
            owners, wave_s = self.roads.wave(old.owners, handoff.target, meter.sizes, meter.costs, hosts, handoff.order)
            moved = owners != old.owners
            self.unacknowledged[iteration] = set(old.owners[moved].tolist())
            self._waves[iteration] = wave_s, 0.0
            if not handoff.moved_blocks:
                handoff.first = iteration
            handoff.moved_blocks += int(moved.sum())
            waves_left = int((owners != handoff.target).sum()) / int(moved.sum())
            handoff.lengthy |= waves_left * meter.iteration_s > LENGTHY_S
            if (owners == handoff.target).all():
                handoff.last = iteration
            epoch = self.epoch(old.epoch.number + 1, iteration, owners)
        elif may_succeed and not self.unacknowledged:
            handoff.last = iteration
            epoch = peer.Epoch(old.epoch.number + 1, iteration, old.epoch.owners, handoff.coordinator)
        else:
            return None
        handoff.step = Step.SWITCHING
        self.layout = Layout(epoch)
        return epoch

    def cleared(self, seat: int, word: peer.Cleared, meter: Meter) -> None:
        expected_s, longest_s = self._waves[word.iteration]
        self._waves[word.iteration] = expected_s, max(longest_s, word.seconds)
        self.unacknowledged[word.iteration].remove(seat)
        if not self.unacknowledged[word.iteration]:
            del self.unacknowledged[word.iteration]
            self.roads.learn(*self._waves.pop(word.iteration), float(meter.costs.max()))

    def passed(self, iteration: int, extra_s: float, meter: Meter) -> None:
        """An iteration is done, with this much more overhead than usual."""
        handoff = self.handoff
        if handoff is None or handoff.step is Step.ASKED:
            return
        handoff.pause_s += extra_s
        if handoff.last != iteration:
            return
        number = handoff.assignment.number if handoff.assignment else None
        sizes = handoff.from_workers, len(handoff.workers)
        pause_s = max(handoff.pause_s, 0.0)
        epoch = self.layout.epoch.number
        self.changes.append(Change(epoch, number, handoff.first, *sizes, handoff.moved_blocks, pause_s))
        facts = {"assignment": number, "began": handoff.began, "iteration": handoff.first, "last": iteration}
        self._out.append(Note("change", {**facts, "from_workers": sizes[0], "to_workers": sizes[1]}))
        if handoff.assignment:
            self._resized_at = iteration
        meter.moved(pause_s, handoff.moved_blocks)
        if handoff.coordinator == self._seat:
            self._settle(None)
        else:  # the successor's turn comes at a quiet boundary, and until then it can still be dropped
            handoff.step, handoff.last = Step.READY, None

    def stop(self, iteration: int, layout: Layout) -> None:
        """The job has ended under `layout`, so whatever was named for `iteration` never happens."""
        self.layout, self.handoff = layout, None
        self.unacknowledged.pop(iteration, None)

    def _ask(
        self, now: float, assignment: Assignment | None, workers: dict[int, str], coordinator: int, meter: Meter
    ) -> Handoff:
        self.plan += 1
        deadline = now + self._prepare_s + 4 * meter.iteration_s
        self.handoff = Handoff(self.plan, assignment, workers, coordinator, len(self.layout.members), deadline)
        return self.handoff

    def _prepare(self, iteration: int, target: NDArray[np.int32], meter: Meter) -> None:
        handoff = self.handoff
        assert handoff
        target, handoff.order = self.roads.shorten(self.layout.owners, target, self._hosts(handoff), meter)
        handoff.target, handoff.step, handoff.began = target, Step.PREPARING, iteration
        orders = handoff.orders(self.layout, meter.partners, self.places)
        if not orders:
            self._settle(None)
            return
        handoff.unready = set(orders)
        number = handoff.assignment.number if handoff.assignment else None
        self._out.append(Note("prepare", {"iteration": iteration, "assignment": number, "seats": list(orders)}))
        self._out.append(Connect({seat: self.places[seat] for seat in orders}, []))
        self._out += [Send([seat], order) for seat, order in orders.items()]

    def _hosts(self, handoff: Handoff) -> dict[int, str]:
        return {seat: split_address(self.places[seat].address)[0] for seat in {*self.layout.members, *handoff.workers}}

    def _settle(self, declined: str | None) -> None:
        assert self.handoff
        if assignment := self.handoff.assignment:
            self.settled, self.declined = assignment.number, declined
            self._out.append(Note("settled", {"assignment": assignment.number, "declined": declined}))
        self.handoff = None
