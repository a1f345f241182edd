"""The ledger: every machine that the pool pays for, from before its launch call until the cloud stops listing it.

Events record what the world shows, and `step` then decides. Nothing that the cloud or an agent says can be an error
here: a report that fits no legal transition is ignored, so one odd machine never stops the others.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.cloud.hosts.messages import host_of
from ebbtide.cloud.provider import (
    CloudError,
    NoCapacityError,
    NoneLeftError,
    RejectedError,
    ThrottledError,
    choice_of,
    with_choice,
)
from ebbtide.cloud.spec import Offer
from ebbtide.scheduler.ledger_choice import Chooser, digest
from ebbtide.scheduler.ledger_pacing import CallErrors, CallRate, Capacity, backing_off, next_trial_at
from ebbtide.scheduler.ledger_records import (
    LAUNCHES,
    MACHINES,
    PREFIX,
    TOTALS,
    TRANSITIONS,
    Actions,
    Launch,
    Machine,
    Note,
    Sighting,
    State,
    Tallies,
    Tally,
    Totals,
    decode,
)
from ebbtide.scheduler.plan import Cause, Plan
from ebbtide.scheduler.settings import PoolSettings

__all__ = ["PREFIX", "Actions", "Ledger"]

BOOT_SAMPLES = 32
QUEUE_SAMPLES = 8  # fewer, since a queue changes from hour to hour
BILLS_KEPT = 256  # forgotten machines whose bills are remembered, since a host that was cut off may return with one
HOSTS_KEPT = 4096  # own hosts whose last bill is remembered beyond that, as far as one record has room
OVERDUE_S = 5.0  # past the longest boot, a replacement is asked for
GIVE_UP_FACTOR = 1.25  # times the longest boot, after which a machine ends with the period that it has paid for
MOST_OPEN_LAUNCHES = 8
METERED_COUNT = 16  # a larger launch may be throttled for its number of machines, and is then halved
FRESH_LAUNCH_S = 30.0  # a new leader repeats a launch this young at once, before it knows what jobs want
HURRY_S = 10.0  # for this long, the successor of a short-lived leader releases what it does not need at once
MERGE_S = 1.0  # needs that arise within this long of a launch call share the next one
CLOSING_DOUBT_S = 90.0  # a closed ledger looks this long for a launch's machines, since nobody will end them later
PURGED_AFTER_S = 600.0  # a cloud that does not know a machine this long after its launch has ended and forgotten it
WARNED_REASON = "the cloud warns that it may soon be ended"
COMING = (State.QUEUED, State.BOOTING)
SERVING = (State.UP, State.DRAINING)


class Ledger:
    """The state machine for the pool's machines and launch calls, rebuilt from `records` by each new leader.

    Each launch has a *token*, which the cloud attaches to its machines, so that repeating a call starts no more of
    them. A launch is *in doubt* if a call failed in a way that leaves open whether the cloud carried it out. An
    *orphan* is a machine whose token belongs to no open launch.
    """

    def __init__(self, settings: PoolSettings, now: float, stem: str, records: Mapping[str, bytes] = {}) -> None:
        """`stem` begins each token, and must differ from that of every other ledger of the deployment."""
        self.settings = settings
        self.machines: dict[str, Machine] = {}
        self.by_state: dict[State, dict[str, Machine]] = {state: {} for state in State}
        self.launches: dict[str, Launch] = {}
        self.totals = Totals()
        self.reachable: set[str] = set()  # serving machines whose agents are in touch with this controller
        self.capacity = Capacity()
        self.errors = CallErrors()
        self.closed: str | None = None
        self.awaits_evidence = False  # `ran_until` may yet be called

        self._stem, self._tokens_made = stem, 0
        self._rate = CallRate(now)
        self._optional: set[str] = set()  # launches whose refusal is no shortage
        self._by_token: Counter[str] = Counter()
        self._called_at: dict[str, float] = {}  # launches whose latest call is unanswered
        self._in_doubt: dict[str, float] = {}  # launches that may have been carried out, and when at the latest
        self._given_up: list[tuple[Launch, float]] = []  # those that were in doubt lately, for `close` to look for
        self._terminate_at: dict[str, float] = {}
        self._released_alive: set[str] = set()  # any other machine may have ended before it was terminated
        self._listed_at: dict[str, float] = {}  # when a listing last showed each machine
        self._heard_at: dict[str, float] = {}
        # Queued machines that came up before a listing said when they had started, and when each was asked for.
        self._undated: dict[str, float] = {}
        self._list_at = self._merge_until = self._stepped_at = self._listening_since = now
        self._unwanted: bool | None = None  # whether more machines are on their way than are wanted; None until a plan
        self._dirty: dict[str, Machine | Launch | Totals | None] = {}
        self._sighted: list[Machine] = []  # since the last step
        self._next = Actions()

        for key, value in records.items():
            if key.startswith(MACHINES):
                self._index(decode(key, value, Machine))
            elif key.startswith(LAUNCHES):
                launch = decode(key, value, Launch)
                self.launches[launch.token], self._in_doubt[launch.token] = launch, now
            elif key == TOTALS:
                self.totals = decode(key, value, Totals)
        offers = [msgspec.structs.replace(o, slots=o.slots or settings.slots_per_machine) for o in settings.choices]
        self.chooser = Chooser(offers, self.totals.arithmetics)
        for machine in self.machines.values():
            if machine.preempted or machine.reason == WARNED_REASON:
                self.chooser.reclaimed(machine.since, machine.offer)
        # Leaders that keep crashing may all miss the end of a machine's paid period. So the successor of a short-lived
        # one releases the empty machines that it inherits at once.
        self._inherited = set(self.machines)
        self._began_at, self._hurries = now, self.totals.leader_is_new

    def configure(self, settings: PoolSettings) -> None:
        """May be called at any time."""
        self.settings = settings

    # Queries

    @property
    def boot_s(self) -> float:
        """A cautious figure for how long a machine takes to come, with any wait in the cloud's queue."""
        boots = self.totals.boots_s
        boot_s = max(boots) if len(boots) >= BOOT_SAMPLES // 2 else max([self.settings.boot_s, *boots])
        return boot_s + max(self.totals.queued_s, default=0.0)

    @property
    def unanswered(self) -> int:
        """Machines asked for and not yet named."""
        return sum(max(0, launch.count - self._by_token[token]) for token, launch in self.launches.items())

    def slots_by_offer(self, states: Iterable[State]) -> Counter[Offer]:
        """The slots of the machines in these states, and of those asked for and not yet named."""
        slots: Counter[Offer] = Counter()
        for token, launch in self.launches.items():
            slots[self._offer(token)] += max(0, launch.count - self._by_token[token]) * self._offer(token).slots
        for machine in (machine for state in states for machine in self.by_state[state].values()):
            slots[machine.offer] += machine.slots
        return +slots

    @property
    def held(self) -> int:
        """Machines that count against the quota."""
        return len(self.machines) - len(self.by_state[State.GONE]) + self.unanswered

    def room(self, now: float) -> int:
        """The most machines that may be asked for now."""
        room = 0 if self.closed else self.capacity.room(now, max(0, self.settings.quota - self.held))
        if backing_off(self.totals):
            booting = self.by_state[State.BOOTING].values()
            on_trial = self.launches or self.by_state[State.QUEUED] or any(not m.overdue for m in booting)
            return 0 if on_trial or now < next_trial_at(self.totals) else min(room, 1)
        return room

    def obstacle(self, now: float) -> tuple[Cause, str] | None:
        """What keeps machines from coming, other than the quota."""
        if rejection := self.errors.rejection(now):
            return Cause.CLOUD_ERROR, rejection
        if backing_off(self.totals):
            wait_s = max(0.0, next_trial_at(self.totals) - now)
            return Cause.BOOT_FAILURES, (
                f"no machine came up in the last {self.totals.failures_in_a_row} rounds of launches;"
                f" one is tried at a time, the next in {wait_s:.0f} s or once the last has failed"
                + (f"; the last known cause: {self.totals.last_failure}" if self.totals.last_failure else "")
            )
        if self.capacity.ceiling is not None:
            why = f" ({self.capacity.reason})" if self.capacity.reason else ""
            return Cause.CAPACITY, f"the cloud refused to go beyond {self.capacity.ceiling} machines{why}"
        return None

    def trouble(self, now: float) -> str | None:
        obstacle = self.obstacle(now)
        others = [obstacle[1]] if obstacle and obstacle[0] is not Cause.CLOUD_ERROR else []
        return "; ".join(others + self.errors.describe(now)) or None

    def paid_s(self, now: float, machine: Machine) -> float:
        """What is left of the period that the machine is billed for."""
        period, age_s = self.settings.billing_s, now - machine.launched_at
        return max(period - age_s, 0.0) if self.settings.bills_by_second else period - age_s % period

    def is_due(self, now: float, machine: Machine, margin_s: float) -> bool:
        """Whether this is the time to release the machine, if it is not needed."""
        return self.paid_s(now, machine) <= margin_s or (self._hurries and machine.id in self._inherited)

    def billed_minutes(self, now: float, only_heard: bool = False) -> float:
        """With `only_heard`, a period counts once its machine has been heard in it, or has ended."""
        until = self._heard_at if only_heard else {}
        periods = sum(self._periods(until.get(id, now), machine) for id, machine in self.machines.items())
        periods += self.totals.billed_periods
        return periods * self.settings.billing_s / 60

    def tallies(self, now: float) -> Tallies:
        """The bill by market and type, as far as that was kept."""
        tallies = dict(self.totals.tallies)
        for machine in self.machines.values():
            self._add_tally(tallies, now, machine)
        return tallies

    def empty(self, now: float) -> bool:
        """No machine is left, no launch is in doubt, and the cloud's listing agrees."""
        return not self.launches and not self.machines

    def missing_at_boot(self, now: float) -> list[str]:
        """The machines on their way that the last few listings have not shown. The cloud may have ended them."""
        coming = (machine for state in COMING for machine in self.by_state[state].values())
        since = now - self.settings.listing_lag_s / 2
        return [machine.id for machine in coming if self._listed_at.get(machine.id, machine.launched_at) < since]

    def may_have_ended(self, machine: str) -> bool:
        """Whether to ask the cloud when this machine ended, since its bill might otherwise be too high."""
        known = self.machines.get(machine)
        return known is not None and (known.unheard_since is not None or machine not in self._released_alive)

    def is_releasing(self, machine: str, token: str) -> bool:
        known = self.by_state[State.RELEASING].get(machine)
        return known is not None and known.token == token

    # Events from agents and operators

    def heard(
        self, now: float, machine: str, token: str, slots: int, preempted: bool = False, arithmetic: Fingerprint = ""
    ) -> bool:
        """An agent reported. False means that its machine is not ours, or is on its way out."""
        launch = self.launches.get(token)
        if machine not in self.machines and launch and self._by_token[token] < launch.count:
            self._record_sighting(now, Sighting(machine, token, launch.asked_at))
        known = self.machines.get(machine)
        if known is None or known.token != token:
            return False
        self._seen(known)
        self._heard_at[machine] = now
        if known.state in COMING:
            self._came_up(now, known, slots)
        if known.state not in SERVING:
            return False
        if preempted:
            self._take_notice(now, known)
        if known.arithmetic != arithmetic:
            known.arithmetic, self._dirty[MACHINES + machine] = arithmetic, known
            if len(self.settings.choices) > 1:
                self._change_totals().arithmetics[known.offer.type] = digest(arithmetic)
        known.slots = min(known.slots, slots)  # `were_up` had to guess
        self.reachable.add(machine)
        return True

    def _take_notice(self, now: float, machine: Machine) -> None:
        if not machine.preempted:
            machine.preempted, machine.since = True, now
            self._dirty[MACHINES + machine.id] = machine
            self._move(now, machine, State.DRAINING, "the cloud gave notice of preemption")
            self.chooser.reclaimed(now, machine.offer)

    def warned(self, now: float, machine: str) -> None:
        """The cloud is likely to end this machine, so its jobs leave as soon as there is room for them."""
        if known := self.by_state[State.UP].get(machine):
            self._move(now, known, State.DRAINING, WARNED_REASON)
            self.chooser.reclaimed(now, known.offer)

    def will_end(self, machine: str, at: float) -> None:
        """Says when a serving machine's notice runs out. A second notice may bring that forward."""
        known = self.machines[machine]
        if known.ends_at is None or at < known.ends_at - OVERDUE_S:
            known.ends_at, self._dirty[MACHINES + machine] = at, known

    def were_up(self, now: float, machines: Iterable[str]) -> None:
        """Marks machines as up because job records name them. They get no new work until their agents report."""
        for machine in machines:
            if (known := self.machines.get(machine)) and known.state in COMING:
                self._came_up(now, known, known.slots)

    def quiet(self, machine: str) -> None:
        """An agent is silent. Until it reports, its machine gets no new work and is not released for being idle."""
        self.reachable.discard(machine)

    def lost(self, now: float, machine: str, reason: str) -> None:
        known = self.machines.get(machine)
        if known and known.state is not State.GONE:
            self._move(now, known, State.RELEASING, reason)

    def drain(self, now: float, machine: str, reason: str) -> None:
        self._move(now, self._serving(machine), State.DRAINING, reason)

    def stop_draining(self, now: float, machine: str, reason: str) -> None:
        if not (known := self._serving(machine)).preempted:
            self._move(now, known, State.UP, reason)

    def close(self, now: float, reason: str) -> None:
        """Release everything, and launch nothing more."""
        self.closed = reason
        while self._given_up:
            launch, at = self._given_up.pop()
            self._record_launch(launch)
            self._in_doubt[launch.token] = at
        for machine in self.machines:
            self.lost(now, machine, reason)

    def reopen(self) -> None:
        self.closed = None

    # Outages of the controller. A machine is billed for one only as far as it is known to have run.

    def unheard_since(self, alive_at: float) -> None:
        for machine in self.machines.values():
            if machine.state is not State.GONE and machine.unheard_since is None:
                machine.unheard_since, self._dirty[MACHINES + machine.id] = alive_at, machine

    def ran_until(self, at: float, ids: Iterable[str]) -> None:
        for machine in filter(None, map(self.machines.get, ids)):
            if machine.unheard_since is not None and at > machine.unheard_since:
                if machine.ended_at is not None:
                    machine.ended_at = min(machine.since, machine.ended_at + at - machine.unheard_since)
                machine.unheard_since, self._dirty[MACHINES + machine.id] = at, machine

    def ended(self, id: str, at: float) -> None:
        """The cloud's word on when a terminated machine ended. A time before its last sign of life is only a bound."""
        machine = self.by_state[State.GONE].get(id)
        if machine and machine.unheard_since is not None:
            machine.ended_at = min(max(at, machine.unheard_since), machine.since)
            machine.unheard_since = None if at >= machine.unheard_since else machine.unheard_since
            self._dirty[MACHINES + id] = machine
        elif machine and machine.ended_at is not None and machine.launched_at <= at < machine.ended_at:
            machine.ended_at, self._dirty[MACHINES + id] = at, machine

    def _seen(self, machine: Machine) -> None:
        if machine.unheard_since is not None:
            machine.unheard_since, self._dirty[MACHINES + machine.id] = None, machine
            machine.ended_at = machine.ended_at and machine.since

    # Events from the cloud

    def launched(self, now: float, token: str, machines: Sequence[Sighting]) -> None:
        self._rate.answered()
        self.errors.record(now, "launch", None)
        for sighting in machines:
            self._record_sighting(now, sighting)
        is_optional, launch = token in self._optional, self._forget_launch(token)
        if launch and len(machines) < launch.count:
            self._refused(now, token, is_optional, f"the cloud granted {len(machines)} of {launch.count} machines")
        elif launch:
            self.capacity.granted(self.held, launch.count)
            self.chooser.granted(choice_of(token))

    def launch_failed(self, now: float, token: str, error: CloudError) -> None:
        if token not in self.launches:
            return
        self._called_at.pop(token, None)
        count, is_optional = self.launches[token].count, token in self._optional
        if isinstance(error, NoCapacityError):
            self.errors.record(now, "launch", None)
            self._rate.answered()
            self._forget_launch(token)
            if not isinstance(error, NoneLeftError):
                self.capacity.refused_whole(now, count)
            if count == 1 or isinstance(error, NoneLeftError):
                self._refused(now, token, is_optional, f"the cloud has no machines: {error}", str(error))
            return
        if isinstance(error, ThrottledError) and count > METERED_COUNT:
            self.capacity.refused_whole(now, count)
        is_rejected = isinstance(error, RejectedError) and token not in self._in_doubt
        if not is_rejected or (self.chooser.refused(now, choice_of(token), is_rejection=True) and not is_optional):
            self.errors.record(now, "launch", error)
            self._rate.failed(now, error)
        self._note(now, None, "launch-failed", f"launch {token}: {error}")
        if not isinstance(error, ThrottledError | RejectedError):
            self._in_doubt[token] = now
        elif token not in self._in_doubt:
            self._forget_launch(token)  # the need is stated again if it lasts, merged with newer ones

    def listed(self, now: float, machines: Sequence[Sighting] | None) -> None:
        """A listing, or None if the call failed."""
        self._list_at = now + self.settings.list_every_s
        if machines is None:
            return
        lag_s = self.settings.listing_lag_s
        for sighting in machines:
            known = self.machines.get(sighting.id) or self._record_sighting(now, sighting)
            self._listed_at[known.id] = now
            self._seen(known)
            self._follow_queue(now, known, sighting)
            if sighting.ends_at is not None and known.state in SERVING:
                self._take_notice(now, known)
                self.will_end(known.id, sighting.ends_at)
            if known.state is State.GONE and now - known.since > lag_s:
                self._move(now, known, State.RELEASING, "still listed after it was terminated")
        if len(machines) < len(self.machines):
            for machine in [m for m in self.machines.values() if self._listed_at.get(m.id) != now]:
                self._unlisted(now, machine)
        # By now the listing shows whatever such a launch started. Should it lag further, those are ended as orphans.
        for token, at in list(self._in_doubt.items()):
            dropped = token not in self._called_at and (self._unwanted or self.errors.rejection(now))
            wait_s = CLOSING_DOUBT_S if self.closed and not self._by_token[token] else lag_s
            if (self.closed or dropped) and now - at > wait_s:
                launch = self._forget_launch(token)
                if launch and not self._by_token[token]:
                    self._given_up.append((launch, at))
        self._given_up = [(launch, at) for launch, at in self._given_up if now - at <= CLOSING_DOUBT_S]

    def ended_at_boot(self, now: float, reasons: Mapping[str, str]) -> None:
        """The cloud says that these machines have ended, and why."""
        for id, reason in reasons.items():
            if (machine := self.machines.get(id)) and machine.state in COMING:
                self.explain_failed_boot(now, why := f"the cloud ended it: {reason}")
                self.chooser.refused(now, choice_of(machine.token))
                if not machine.overdue:
                    self._boot_failed(now, machine)
                if not machine.started:  # it started and ended between two listings
                    self._left_queue(now, machine, now)
                self._move(now, machine, State.RELEASING, why)

    def explain_failed_boot(self, now: float, cause: str) -> None:
        """Jobs that wait for machines show this cause. It is recorded too, since a back-off outlasts the error."""
        if any(self.by_state[state] for state in COMING):
            self.errors.record(now, "boot", CloudError(cause))
            if cause != self.totals.last_failure:
                self._change_totals().last_failure = cause

    def terminated(self, now: float, ids: Iterable[str]) -> None:
        for machine in ids:
            if known := self.by_state[State.RELEASING].get(machine):
                known.ended_at = min(now, (known.unheard_since or now) + self.settings.lease_s)
                self._move(now, known, State.GONE, known.reason)

    def unknown_to_cloud(self, now: float, ids: Iterable[str]) -> None:
        """A call to terminate these has passed them over. They are either gone, or too new for the cloud to know."""
        for machine in filter(None, map(self.by_state[State.RELEASING].get, ids)):
            if now - machine.launched_at > PURGED_AFTER_S:
                self.terminated(now, [machine.id])
            else:
                self.terminate_failed(now, [machine.id])

    def terminate_failed(self, now: float, ids: Iterable[str]) -> None:
        for machine in ids:
            if machine in self._terminate_at:
                self._terminate_at[machine] = now + 1.0

    # Decisions

    def carry_out(self, now: float, plan: Plan) -> None:
        """Records a plan's releases and its launch. The next `step` makes the calls."""
        self._unwanted = plan.too_many_coming
        self._released_alive.update(self.reachable.intersection(plan.release))
        notes, earlier = self._next.notes, len(self._next.notes)
        for machine, reason in plan.release.items():
            self.lost(now, machine, reason)
        notes[earlier:] = [msgspec.structs.replace(note, is_planned=True) for note in notes[earlier:]]
        for machine in sorted(plan.drain.keys() & self.by_state[State.UP].keys()):
            self.drain(now, machine, plan.drain[machine])
        count = min(plan.launch, self.room(now)) if plan.launch else 0
        waiting = len(self.launches) > len(self._called_at) or len(self.launches) >= MOST_OPEN_LAUNCHES
        if count and not waiting and now >= self._merge_until and self._rate.ready(now, self.settings):
            self._tokens_made += 1
            token = with_choice(f"{self._stem}-{self._tokens_made}", plan.choice)
            launch = Launch(token, count, now, plan.launch_reason)
            self._record_launch(launch)
            self._merge_until, self.chooser.wish = now + MERGE_S, plan.wish
            self._optional.update([token] * plan.wish.is_optional)
            which = f" ({self._offer(token)})" * (len(self.settings.choices) > 1)
            self._note(now, None, "launch", f"asking for {count} machines{which}: {plan.launch_reason}")

    def step(self, now: float) -> Actions:
        """Returns the writes and cloud calls that are due, and clears them."""
        if now - self._stepped_at > self.settings.listing_lag_s:
            self._listening_since = now  # this process was paused, so no machine is blamed for silence meanwhile
        self._stepped_at = now
        self.capacity.forget_if_stale(now)
        self._note_own_age(now)
        if now - self._listening_since >= OVERDUE_S:
            self._check_boot_deadlines(now)
        self._call_launches(now)
        for machine in self.by_state[State.RELEASING]:
            if now >= self._terminate_at.get(machine, now):
                if machine in self._terminate_at:
                    self._next.power_off.append(machine)
                self._terminate_at[machine] = now + self.settings.call_timeout_s
                self._next.terminate.append(machine)
        if now >= self._list_at:
            self._list_at, self._next.list_now = now + self.settings.call_timeout_s, True

        actions, self._next = self._next, Actions()
        actions.joined = [MACHINES + machine.id for machine in self._sighted if machine.state in SERVING]
        # Deletions go last, so that a commit cut short never drops a launch before its machines are recorded.
        for key, record in sorted(self._dirty.items(), key=lambda item: item[1] is None):
            actions.writes[key] = None if record is None else msgspec.json.encode(record)
        self._dirty.clear()
        self._sighted.clear()
        return actions

    def _note_own_age(self, now: float) -> None:
        is_new = bool(self._inherited) and now - self._began_at < self.settings.billing_s
        self._hurries &= now - self._began_at < HURRY_S
        if is_new != self.totals.leader_is_new:
            self._change_totals().leader_is_new = is_new

    def _call_launches(self, now: float) -> None:
        for token, launch in list(self.launches.items()):
            if token in self._called_at:
                if now - self._called_at[token] < self.settings.call_timeout_s:
                    continue
                del self._called_at[token]
                self._in_doubt[token] = now
            if self.closed:
                if token not in self._in_doubt:
                    self._forget_launch(token)
            elif self._is_wanted(now, launch) and self._rate.ready(now, self.settings):
                self._rate.spend()
                self._called_at[token] = now
                self._next.launch.append(launch)

    def _is_wanted(self, now: float, launch: Launch) -> bool:
        """A launch that has failed is not repeated once its need has passed, since the repeat could buy machines."""
        if launch.token not in self._in_doubt or self._by_token[launch.token]:
            return True
        return now - launch.asked_at < FRESH_LAUNCH_S if self._unwanted is None else not self._unwanted

    def _check_boot_deadlines(self, now: float) -> None:
        longest_s, totals = max(self.settings.boot_s, self.settings.least_boot_wait_s), self.totals
        overdue_s = max([longest_s, *totals.boots_s]) + OVERDUE_S
        periods = math.ceil(max(longest_s * GIVE_UP_FACTOR, longest_s + 2 * OVERDUE_S) / self.settings.billing_s)
        deadline_s = max(periods * self.settings.billing_s - self.settings.release_margin_s, longest_s + OVERDUE_S)
        for machine in list(self.by_state[State.BOOTING].values()):
            age_s = now - machine.launched_at
            if age_s >= min(overdue_s, deadline_s) and not machine.overdue:
                machine.overdue = True
                self._dirty[MACHINES + machine.id] = machine
                self._boot_failed(now, machine)
            if age_s >= deadline_s:
                self._move(now, machine, State.RELEASING, f"it did not come up in {age_s:.0f} s")

    def _boot_failed(self, now: float, machine: Machine) -> None:
        totals = self._change_totals()
        totals.failed_boots += 1
        if machine.launched_at >= max(totals.last_failure_at, totals.last_boot_at):
            totals.failures_in_a_row += 1
            totals.last_failure_at = now
            if backing_off(totals):  # machines of another zone or type may come up
                self.chooser.refused(now, choice_of(machine.token))
        self._note(now, machine.id, "boot-failed", f"not up {now - machine.launched_at:.0f} s after its launch")

    def _follow_queue(self, now: float, machine: Machine, sighting: Sighting) -> None:
        if sighting.queued:
            if machine.state is State.QUEUED:
                machine.reason = sighting.queued  # not worth a write, since the next listing restates it
        elif not machine.started:
            self._left_queue(now, machine, sighting.launched_at)
        elif (asked_at := self._undated.pop(machine.id, None)) is not None:
            came_up_at = machine.launched_at
            machine.launched_at = min(max(sighting.launched_at, asked_at), came_up_at)
            self._dirty[MACHINES + machine.id] = machine
            self._sample_boot(machine, came_up_at)

    def _left_queue(self, now: float, machine: Machine, at: float) -> None:
        totals, at = self._change_totals(), min(max(at, machine.launched_at), now)
        totals.queued_s = [*totals.queued_s[1 - QUEUE_SAMPLES :], round(at - machine.launched_at, 1)]
        machine.launched_at, machine.started = at, True
        self._dirty[MACHINES + machine.id] = machine
        self._move(now, machine, State.BOOTING, f"left the cloud's queue after {totals.queued_s[-1]:.0f} s")

    def _sample_boot(self, machine: Machine, came_up_at: float) -> None:
        if machine.launched_at >= self._listening_since and machine.id not in self._undated:
            totals = self._change_totals()
            totals.boots_s = [*totals.boots_s[1 - BOOT_SAMPLES :], round(came_up_at - machine.launched_at, 1)]

    def _came_up(self, now: float, machine: Machine, slots: int) -> None:
        reason = f"came up in {now - machine.launched_at:.0f} s"
        if not machine.started:
            self._undated[machine.id] = machine.launched_at
            self._left_queue(now, machine, now)
        totals = self._change_totals()
        totals.failures_in_a_row, totals.last_boot_at, totals.last_failure = 0, now, ""
        self._sample_boot(machine, now)
        machine.slots, machine.overdue, machine.up_at = slots, False, now
        self._move(now, machine, State.UP, reason)

    def _unlisted(self, now: float, machine: Machine) -> None:
        lag_s, listed_at = self.settings.listing_lag_s, self._listed_at.get(machine.id)
        if machine.state is State.GONE:
            if machine.token in self.launches:
                return  # the reply to that launch may yet name it, and it must not come back as new
            if self.awaits_evidence and machine.unheard_since is not None:
                return
            if now - machine.since > (0 if self.closed and listed_at is not None else lag_s):
                self._forget_machine(now, machine)
        elif machine.state is State.RELEASING:
            if listed_at is not None and now - listed_at > lag_s:
                self.terminated(now, [machine.id])
        elif machine.state is State.QUEUED:  # it has no deadline that would end it
            if now - max(listed_at or machine.since, self._listening_since) > lag_s:
                self._move(now, machine, State.RELEASING, "it was taken out of the cloud's queue")
        elif listed_at is not None and now - listed_at > lag_s and machine.id not in self.reachable:
            # One that was never listed may just be newer than the listing; its boot deadline still applies.
            if machine.state is State.BOOTING and not machine.overdue:
                self._boot_failed(now, machine)
            self._move(now, machine, State.RELEASING, f"the cloud has not listed it for {now - listed_at:.0f} s")

    def _record_sighting(self, now: float, sighting: Sighting) -> Machine:
        """Records a machine that the cloud or an agent has reported. If no open launch explains it, releases it."""
        launch, offer = self.launches.get(sighting.token), self._offer(sighting.token)
        # The cloud's clock may differ from ours, but a machine was launched after it was asked for, and before now.
        launched_at = min(max(sighting.launched_at, launch.asked_at if launch else -math.inf), now)
        if known := self.machines.get(sighting.id):
            if launch and known.launched_at == launch.asked_at:  # first known from its agent, which cannot tell
                known.launched_at = launched_at
                self._dirty[MACHINES + known.id] = known
            return known
        machine = Machine(sighting.id, sighting.token, launched_at, State.BOOTING, now, "launched", offer.slots)
        machine.slots, machine.offer = sighting.slots or offer.slots, offer
        if sighting.queued:
            machine.state, machine.reason, machine.started = State.QUEUED, sighting.queued, False
        if now - launched_at > self.settings.lease_s:  # the reply to a repeated launch also names machines long gone
            machine.unheard_since = launched_at
        self._index(machine)
        self._sighted.append(machine)
        self._dirty[MACHINES + machine.id] = machine
        totals = self._change_totals()
        totals.launched += launch is not None
        totals.orphans += launch is None
        if launch is None or self.closed:
            self._move(now, machine, State.RELEASING, self.closed or f"an orphan: launch {machine.token} is not open")
        return machine

    def _move(self, now: float, machine: Machine, state: State, reason: str) -> None:
        if state not in TRANSITIONS[machine.state]:
            return
        if state is State.RELEASING:
            machine.ended_at = None
            self.reachable.discard(machine.id)
            if machine.state in SERVING:
                self._next.lost.append(machine.id)
        self._terminate_at.pop(machine.id, None)
        del self.by_state[machine.state][machine.id]
        machine.state, machine.since, machine.reason = state, now, reason
        self.by_state[state][machine.id] = self._dirty[MACHINES + machine.id] = machine
        self._note(now, machine.id, state.value, reason)

    def _index(self, machine: Machine) -> None:
        self.machines[machine.id] = self.by_state[machine.state][machine.id] = machine
        self._by_token[machine.token] += 1

    def _forget_machine(self, now: float, machine: Machine) -> None:
        totals, periods = self._change_totals(), self._periods(now, machine)
        totals.billed_periods += periods
        self._add_tally(totals.tallies, now, machine)
        totals.billed_to[machine.billed_as] = totals.billed_to.pop(machine.billed_as, self._billed(machine)) + periods
        if len(totals.billed_to) > BILLS_KEPT:
            billed = totals.billed_to.pop(oldest := next(iter(totals.billed_to)))
            if self.settings.offers is not None:  # a host has one machine at a time, so only its last can return
                token, _, id = oldest.partition("/")
                totals.billed_on.pop(host_of(id), None)
                totals.billed_on[host_of(id)] = token, billed
        if len(totals.billed_on) > HOSTS_KEPT:
            del totals.billed_on[next(iter(totals.billed_on))]
        del self.machines[machine.id], self.by_state[machine.state][machine.id]
        self._listed_at.pop(machine.id, None)
        self._heard_at.pop(machine.id, None)
        self._released_alive.discard(machine.id)
        self._by_token[machine.token] -= 1
        if not self._by_token[machine.token]:
            del self._by_token[machine.token]
        self._dirty[MACHINES + machine.id] = None

    def _record_launch(self, launch: Launch) -> None:
        self.launches[launch.token] = launch
        self._dirty[LAUNCHES + launch.token] = launch

    def _forget_launch(self, token: str) -> Launch | None:
        self._called_at.pop(token, None)
        self._in_doubt.pop(token, None)
        self._optional.discard(token)
        if launch := self.launches.pop(token, None):
            self._dirty[LAUNCHES + token] = None
        return launch

    def _offer(self, token: str) -> Offer:
        return self.chooser.offers[choice_of(token) % len(self.chooser.offers)]

    def _refused(self, now: float, token: str, is_optional: bool, text: str, reason: str = "") -> None:
        if not self.chooser.refused(now, choice_of(token)) or is_optional:
            if self.capacity.ceiling is None and not is_optional:
                self._note(now, None, "fallback", f"{text}; the next launch asks for another zone, type or market")
            return
        held = self.held - self.unanswered
        if self.capacity.ceiling != held:
            self._note(now, None, "no-capacity", f"{text}; we hold {held}")
        self.capacity.refused(now, held, reason)

    def _serving(self, machine: str) -> Machine:
        known = self.machines.get(machine)
        if known is None:
            raise ValueError(f"there is no machine {machine}")
        if known.state not in SERVING:
            raise ValueError(f"machine {machine} is {known.state}, not up")
        return known

    def _periods(self, now: float, machine: Machine) -> float:
        """What the machine has cost, beyond what the totals already hold for it."""
        if not machine.started:
            return 0
        periods = _held_s(now, machine) / self.settings.billing_s
        return max(0, max(1, periods if self.settings.bills_by_second else math.ceil(periods)) - self._billed(machine))

    def _add_tally(self, tallies: Tallies, now: float, machine: Machine) -> None:
        minutes = self._periods(now, machine) * self.settings.billing_s / 60
        if not (minutes and machine.offer.slots):  # an earlier release recorded no offer
            return
        offer, held_s, boot_s = machine.offer, _held_s(now, machine), 0.0
        if self._billed(machine):  # it has come back after it was forgotten
            held_s = minutes * 60
        else:
            boot_s = held_s if machine.up_at is None else min(machine.up_at - machine.launched_at, held_s)
        priced, key = minutes * bool(offer.price), f"{offer.market} {offer.type}"
        tally = Tally(
            minutes, boot_s / 60, minutes - held_s / 60, priced, priced * offer.price / 60, minutes * machine.slots
        )
        tallies[key] = tally.plus(tallies.get(key, Tally()))

    def _billed(self, machine: Machine) -> float:
        token, periods = self.totals.billed_on.get(host_of(machine.id), (None, 0))
        return self.totals.billed_to.get(machine.billed_as, periods if token == machine.token else 0)

    def _change_totals(self) -> Totals:
        self._dirty[TOTALS] = self.totals
        return self.totals

    def _note(self, now: float, machine: str | None, kind: str, text: str) -> None:
        self._next.notes.append(Note(now, machine, kind, text))


def _held_s(now: float, machine: Machine) -> float:
    ended_at = (machine.unheard_since or now) if machine.ended_at is None else machine.ended_at
    return max(ended_at - machine.launched_at, 0.0)
