"""Takes a job from one membership to the next. The package's docstring lists the steps."""

import math
from collections import deque
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from ebbtide.protocol import peer
from ebbtide.protocol.control import Assignment, Change, Directive
from ebbtide.runtime.actions import Connect, CoordinatorAction, Note, Send
from ebbtide.runtime.coordinator.handoff import Handoff, Step, Wave
from ebbtide.runtime.coordinator.meter import Meter
from ebbtide.runtime.coordinator.rounds import EpochLayout, Rounds
from ebbtide.runtime.coordinator.waves import NOTICEABLE_S, BandwidthModel
from ebbtide.transport.sockets import split_address

# The time allowed for preparing, besides a few iterations. It doubles after each miss, since a new machine may need
# large files that the ranks have mapped.
PREPARE_S = 20.0
REFUSED_S = 10.0  # a handoff is dropped once its ranks have refused to move for this long
IMMOVABLE_S = 60.0, 3600.0  # and no other is wanted for this long, which doubles each time within these bounds
CHANGES_KEPT = 8
LENGTHY_S = 10.0  # a checkpoint waits for the end of a handoff whose waves take longer


class Reconfiguration:
    """Owns the newest scheduled layout, the one handoff in progress, and the list of unusable tasks."""

    layout: EpochLayout

    def __init__(self, task: int, out: list[CoordinatorAction], shortest_wave_s: float) -> None:
        self.places: dict[int, peer.Place] = {}
        self.handoff: Handoff | None = None
        self.assignment: Assignment | None = None  # the newest seen
        self.settled = 0  # the newest assignment that has been applied or declined
        self.declined: str | None = None  # why that one was declined
        self.handoff_id = 0
        self.gone: dict[int, str] = {}  # tasks that are never used again, and why
        self.connected: set[int] = set()  # the tasks to which the coordinator has had a link
        self.unreachable: list[int] = []  # as in `JobReport`
        self.changes: deque[Change] = deque(maxlen=CHANGES_KEPT)
        # By iteration, the workers whose sent blocks are not all acknowledged.
        self.unacknowledged: dict[int, set[int]] = {}
        self._task, self._shortest_wave_s = task, shortest_wave_s
        self._out = out
        self.bandwidth = BandwidthModel()
        self._waves: dict[int, tuple[float, float]] = {}  # by iteration: expected seconds, and the longest so far
        self._prepare_s = PREPARE_S
        self._resized_at = -math.inf
        self._refused_at, self._immovable_s = 0.0, 0.0  # the second is 0 unless the last move was refused for good

    @property
    def pending(self) -> Assignment | None:
        """The newest assignment, unless it is settled. So no assignment is applied twice."""
        return self.assignment if self.assignment and self.assignment.number > self.settled else None

    def resizing(self, iteration: int) -> bool:
        """True from a request until the model has timed two undisturbed iterations at the new size."""
        return self.pending is not None or iteration <= self._resized_at + 2

    @property
    def needs_bandwidth(self) -> bool:
        """Whether a wave that takes a noticeable time is scheduled or in progress."""
        return any(expected_s > NOTICEABLE_S for expected_s, _ in self._waves.values())

    @property
    def lengthy(self) -> bool:
        return self.handoff is not None and self.handoff.lengthy

    @property
    def releases_tasks(self) -> bool:
        """Whether the handoff will release a worker or this coordinator."""
        return self.handoff is not None and not {*self.layout.members, self._task} <= self.handoff.tasks

    def committed_tasks(self) -> set[int]:
        """The tasks that are part of a scheduled switch, or whose sent blocks are unacknowledged."""
        switching = self.handoff.tasks if self.handoff and self.handoff.switching else set()
        return switching.union(*self.unacknowledged.values())

    def wanted_tasks(self) -> set[int]:
        """The usable tasks that the handoff or the pending assignment names."""
        tasks = self.handoff.tasks if self.handoff else set()
        if pending := self.pending:
            tasks |= {*pending.workers, pending.coordinator}
        return tasks - self.gone.keys()

    def exclude(self, task: int, why: str) -> None:
        """The task is never used again, so any assignment that names it is declined."""
        self.gone.setdefault(task, why)

    def retire(self, tasks: Iterable[int]) -> None:
        for task in tasks:
            self.exclude(task, "has been let go")

    def start(self, first: int, owners: NDArray[np.int32]) -> EpochLayout:
        """Makes the attempt's first epoch. An assignment that names another coordinator stays pending."""
        assert self.assignment
        if self.assignment.coordinator == self._task:
            self._settle(self.assignment.number, None)
        self._begin_epoch(peer.Epoch(0, first, owners.tolist(), self._task))
        return self.layout

    def inherit(self, predecessor: int, state: peer.Succeed) -> None:
        """Continues from the previous coordinator's state. The assignment that named this one is then applied."""
        self.layout, self.handoff_id = EpochLayout(state.epoch), state.handoff_id
        self.bandwidth = BandwidthModel(*state.bandwidth)
        self.changes += state.changes
        self.retire([*state.retired, predecessor])
        self._settle(state.assignment, None)

    def follow(self, directive: Directive) -> None:
        assignment = directive.assignment
        if self.assignment is None or assignment.number > self.assignment.number:
            self.assignment = assignment
        # A coordinator's place names no machine, since that name only serves to find a worker's local peers.
        for task in directive.addresses.keys() & {*assignment.workers, assignment.coordinator} - self.places.keys():
            self.places[task] = peer.Place(directive.addresses[task], assignment.workers.get(task, ""))

    def advance(self, now: float, rounds: Rounds, meter: Meter) -> None:
        """Starts a handoff for a pending assignment, unless one is switching; then prepares or declines it."""
        pending, handoff = self.pending, self.handoff
        if handoff and handoff.switching:
            return
        if pending and (handoff is None or handoff.assignment is not pending):
            handoff = self._open_handoff(now, pending, pending.workers, pending.coordinator)
        if handoff is None:
            return
        if gone := handoff.tasks & self.gone.keys():
            self._decline(f"task {min(gone)} {self.gone[min(gone)]}")
        elif handoff.step is Step.ASKED and handoff.tasks - {self._task} <= self.places.keys():
            same = handoff.workers.keys() == set(self.layout.members)
            self._prepare(rounds.iteration, self.layout.owners if same else meter.model.plan(handoff.workers), meter)
        elif handoff.step is not Step.READY and now - handoff.timed_from > self._allowance_s(now, rounds, meter):
            late = sorted(handoff.unready or handoff.tasks - self.places.keys() - {self._task})
            if unreached := sorted(handoff.unready - self.connected - {*self.layout.members}):
                self.unreachable = unreached
                self._decline(f"tasks {late} were not ready in time: the coordinator could not reach {unreached}")
            else:
                self._prepare_s *= 2
                self._decline(f"tasks {late} were not ready in time")

    def rebalance(self, now: float, iteration: int, meter: Meter) -> None:
        """Starts a handoff among the present members, if the model has a better map for them."""
        if self.handoff is None and (target := meter.model.rebalance()) is not None:
            self._open_handoff(now, None, {task: self.places[task].machine for task in self.layout.members}, self._task)
            self._prepare(iteration, target, meter)

    def ready(self, task: int, handoff_id: int) -> None:
        handoff = self.handoff
        if handoff and handoff.handoff_id == handoff_id and handoff.step is Step.PREPARING:
            handoff.unready.discard(task)
            if not handoff.unready:
                handoff.step = Step.READY

    def _decline(self, reason: str) -> None:
        """Drops a handoff of which no epoch is scheduled. The job goes on as it is."""
        if self.handoff:
            self._out.append(Note("declined", {"plan": self.handoff.handoff_id, "reason": reason}))
            self._close_handoff(reason)

    def unready(self, task: int, message: peer.Unready) -> None:
        handoff = self.handoff
        if handoff and handoff.handoff_id == message.handoff_id and handoff.step is Step.PREPARING:
            self.unreachable = [task]
            self._decline(f"task {task} {message.cause}")

    def refused(self, now: float, wave: Wave, cause: str, meter: Meter) -> None:
        """The wave was called off. If that goes on, the job keeps whatever map it has reached."""
        handoff = wave.handoff
        handoff.refused_at = now if handoff.refused_at is None else handoff.refused_at
        if handoff is self.handoff and now - handoff.refused_at >= REFUSED_S:
            if handoff.switching:
                self._record_change(handoff, len(self.layout.members), self.layout.epoch.first, meter)
            self._decline(f"its ranks cannot move: {cause}")
            self._refused_at, self._immovable_s = now, min(max(2 * self._immovable_s, IMMOVABLE_S[0]), IMMOVABLE_S[1])

    def is_immovable(self, now: float, is_unsavable: bool) -> bool:
        """Each try at a checkpoint tests the ranks for free. Failing that, only a handoff can, which costs machines."""
        return bool(self._immovable_s) and (is_unsavable or now < self._refused_at + self._immovable_s)

    @property
    def _ready_handoff(self) -> Handoff | None:
        """The handoff, if every party is ready and it has an epoch left to announce."""
        handoff = self.handoff
        if handoff is None or handoff.step in (Step.ASKED, Step.PREPARING) or handoff.last is not None:
            return None
        return handoff

    @property
    def awaits_succession(self) -> bool:
        """Whether all that is left of the handoff is to name the next coordinator."""
        handoff = self._ready_handoff
        return handoff is not None and bool((self.layout.owners == handoff.target).all())

    def next_wave(self, meter: Meter) -> Wave | None:
        """The moves that could be made at the next boundary."""
        handoff = self._ready_handoff
        if handoff is None or self.awaits_succession:
            return None
        assert handoff.target is not None
        costs = meter.sent_sizes, meter.costs, self._hosts(handoff), handoff.order, self._shortest_wave_s
        return Wave(handoff, *self.bandwidth.wave(self.layout.owners, handoff.target, *costs))

    def next_epoch(self, iteration: int, wave: Wave | None, meter: Meter, may_succeed: bool) -> peer.Epoch | None:
        """Returns the epoch that begins at `iteration`, if one does. It cannot be taken back.

        Each wave of moves gets an epoch. A change of coordinator gets one more, but only if `may_succeed`.
        """
        handoff, old = self.handoff, self.layout
        if handoff and wave:
            owners, moved = wave.owners, wave.owners != old.owners
            self.unacknowledged[iteration] = set(old.owners[moved].tolist())
            self._immovable_s = 0.0
            self._waves[iteration] = wave.expected_s, 0.0
            if not handoff.moved_blocks:
                handoff.first = iteration
            handoff.moved_blocks, handoff.refused_at = handoff.moved_blocks + int(moved.sum()), None
            waves_left = int((owners != handoff.target).sum()) / int(moved.sum())
            handoff.lengthy |= waves_left * meter.iteration_s > LENGTHY_S
            if (owners == handoff.target).all():
                handoff.last = iteration
            epoch = peer.Epoch(old.epoch.number + 1, iteration, owners.tolist(), self._task)
        elif handoff and self.awaits_succession and may_succeed and not self.unacknowledged:
            handoff.last = iteration
            epoch = peer.Epoch(old.epoch.number + 1, iteration, old.epoch.owners, handoff.coordinator)
        else:
            return None
        handoff.step = Step.SWITCHING
        self._begin_epoch(epoch)
        return epoch

    def _begin_epoch(self, epoch: peer.Epoch) -> None:
        self.layout = EpochLayout(epoch)
        machines = {str(task): self.places[task].machine for task in self.layout.members}
        facts = {"number": epoch.number, "first": epoch.first, "owners": epoch.owners, "coordinator": epoch.coordinator}
        self._out.append(Note("epoch", {**facts, "machines": machines}))

    def cleared(self, task: int, message: peer.Cleared, meter: Meter) -> None:
        """Every block that the worker sent at a boundary has been acknowledged."""
        expected_s, longest_s = self._waves[message.iteration]
        self._waves[message.iteration] = expected_s, max(longest_s, message.seconds)
        self.unacknowledged[message.iteration].remove(task)
        if not self.unacknowledged[message.iteration]:
            del self.unacknowledged[message.iteration]
            self.bandwidth.learn(*self._waves.pop(message.iteration), float(meter.costs.max()))

    def iteration_ended(self, iteration: int, extra_s: float, meter: Meter) -> None:
        """Adds the iteration's unusual overhead to the handoff's pause, and ends it after its last wave."""
        handoff = self.handoff
        if handoff is None or handoff.step is Step.ASKED:
            return
        handoff.pause_s += extra_s
        if handoff.last != iteration:
            return
        self._record_change(handoff, len(handoff.workers), iteration, meter)
        if handoff.coordinator == self._task:
            self._close_handoff(None)
        else:  # the change of coordinator needs a boundary of its own, and can be dropped until then
            handoff.step, handoff.last = Step.READY, None

    def _record_change(self, handoff: Handoff, workers: int, iteration: int, meter: Meter) -> None:
        number = handoff.assignment.number if handoff.assignment else None
        sizes = handoff.from_workers, workers
        pause_s = max(handoff.pause_s, handoff.held_s)
        epoch = self.layout.epoch.number
        self.changes.append(Change(epoch, number, handoff.first, *sizes, handoff.moved_blocks, pause_s))
        facts = {"assignment": number, "began": handoff.began, "iteration": handoff.first, "last": iteration}
        facts |= {"from_workers": sizes[0], "to_workers": sizes[1]}
        self._out.append(Note("change", {**facts, "pause_s": pause_s}))
        if handoff.assignment:
            self._resized_at = iteration
        meter.moved(pause_s, handoff.moved_blocks)

    def stop(self, iteration: int, layout: EpochLayout) -> None:
        """The job has ended under `layout`, so whatever was scheduled for `iteration` never happens."""
        self.layout, self.handoff = layout, None
        self.unacknowledged.pop(iteration, None)

    def _open_handoff(
        self, now: float, assignment: Assignment | None, workers: dict[int, str], coordinator: int
    ) -> Handoff:
        self.handoff_id += 1
        self.handoff = Handoff(self.handoff_id, assignment, workers, coordinator, len(self.layout.members), now)
        return self.handoff

    def _allowance_s(self, now: float, rounds: Rounds, meter: Meter) -> float:
        """A job with long iterations loses little by waiting longer."""
        return self._prepare_s + 4 * max(meter.iteration_s, rounds.age_s(now))

    def _prepare(self, iteration: int, target: NDArray[np.int32], meter: Meter) -> None:
        handoff = self.handoff
        assert handoff
        target, handoff.order = self.bandwidth.shorten(self.layout.owners, target, self._hosts(handoff), meter)
        handoff.target, handoff.step, handoff.began = target, Step.PREPARING, iteration
        orders = handoff.orders(self.layout, meter.partners, self.places)
        if not orders:
            self._close_handoff(None)
            return
        handoff.unready = set(orders)
        number = handoff.assignment.number if handoff.assignment else None
        self._out.append(Note("prepare", {"iteration": iteration, "assignment": number, "seats": list(orders)}))
        self._out.append(Connect({task: self.places[task] for task in orders}, []))
        self._out += [Send([task], order) for task, order in orders.items()]

    def _hosts(self, handoff: Handoff) -> dict[int, str]:
        return {task: split_address(self.places[task].address)[0] for task in {*self.layout.members, *handoff.workers}}

    def _close_handoff(self, declined: str | None) -> None:
        assert self.handoff
        if assignment := self.handoff.assignment:
            self._settle(assignment.number, declined)
        self.handoff = None

    def _settle(self, assignment: int, declined: str | None) -> None:
        self.settled, self.declined = assignment, declined
        self._out.append(Note("settled", {"assignment": assignment, "declined": declined}))
