"""The controller's side of the machine ledger: the operator's limits, the cloud's replies, and the teardown."""

import math
from collections.abc import Mapping, Sequence

from ebbtide.cloud.hosts.messages import Entry, host_of
from ebbtide.cloud.provider import CloudError, Instance
from ebbtide.cloud.spec import ProviderSpec
from ebbtide.control import settings
from ebbtide.control.core.agents import Agents
from ebbtide.control.core.failure_detector import FailureDetector
from ebbtide.control.core.hosts import Hosts, with_passed_over
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, ClusterRecord
from ebbtide.protocol.api import PoolLimits
from ebbtide.protocol.control import ABANDONED_S
from ebbtide.scheduler.ledger import PREFIX, PURGED_AFTER_S, SERVING, Ledger
from ebbtide.scheduler.ledger_records import Actions, Sighting, State
from ebbtide.scheduler.machine_costs import MachineTimes
from ebbtide.scheduler.plan import Plan
from ebbtide.scheduler.settings import PoolSettings

_CORDONED = "its host is cordoned"
_TEARDOWN = "the cluster is being torn down"
_CLOUD_SILENT_S = 15.0  # with the 90 s that a machine outlives its last renewal, this keeps a leak under 2 minutes
_IDLE_S = 75.0  # with a takeover, and that silence, this too keeps a leak under 2 minutes
_LAST_LINES_S = 3.0  # the longest that a release or a teardown waits for dismissed tasks to end
_STAYS_SHUT_S = 60.0  # a successor that lives this long is not being stopped with the rest: the cluster was restarted


class Machines:
    """Drives the `Ledger`, whose clock runs in policy seconds. The methods here take real seconds."""

    def __init__(
        self,
        now: float,
        given: settings.PoolSettings,
        cloud: ProviderSpec,
        speed: float,
        stem: str,
        records: Mapping[str, bytes],
        cluster: ClusterRecord,
        outbox: Outbox,
        detector: FailureDetector,
        agents: Agents,
        hosts: Hosts | None,
    ) -> None:
        self.hosts = hosts  # None unless the machines are a team's own hosts
        self.passed_over: dict[str, float] = {}  # the machines that were of no use to a job lately, and when
        self._given, self._cloud = given, cloud
        self._cluster = cluster
        self._speed = speed
        self._outbox = outbox
        self._detector = detector
        self._agents = agents
        own = {key: value for key, value in records.items() if key.startswith(PREFIX)}
        self.ledger = Ledger(self._settings(), now * speed, stem, own)
        self.needs_step = True  # the ledger may have something to write or to call
        self.closed_until = -math.inf  # `down` is about to stop the controllers, so no new work is taken
        self._listed_at = -math.inf
        self._awaited: dict[str, float] = {}  # since when each of these machines would have been released
        self._began_at = self._busy_at = now
        self._stranded_since = math.inf
        self._idle_since: dict[str, float] = {}  # while the cloud is silent
        self._reopen_at = now + _STAYS_SHUT_S if cluster.torn_down else math.inf

    @property
    def times(self) -> MachineTimes:
        return self._agents.times

    @property
    def limits(self) -> PoolLimits:
        cap, floor = self._cluster.max_machines, self._cluster.spare_machines
        if cap is not None and self._given.quota is not None:
            cap = min(cap, self._given.quota)
        return PoolLimits(
            self._given.max_machines if cap is None else cap, self._given.spare_machines if floor is None else floor
        )

    @property
    def _spares(self) -> int:
        return min(self.limits.spare_machines, self.limits.max_machines)

    def serving(self) -> list[str]:
        return [machine for state in SERVING for machine in self.ledger.by_state[state]]

    def set_limits(self, max_machines: int | None, spare_machines: int | None) -> None:
        if max_machines is not None:
            self._cluster.max_machines = max_machines
        if spare_machines is not None:
            self._cluster.spare_machines = spare_machines
        self.ledger.configure(self._settings())
        self._save()

    def tear_down(self) -> None:
        """This is recorded, or a standby that took over while the cluster was stopping would launch spare machines."""
        self._cluster.torn_down, self._reopen_at = True, math.inf
        self._save()

    def carry_out(self, now: float, plan: Plan) -> None:
        """A release waits for the last lines that the machine's tasks printed."""
        self._awaited = {id: self._awaited.get(id, now) for id in filter(self._agents.runs_tasks, plan.release)}
        for machine in [id for id, since in self._awaited.items() if now - since < _LAST_LINES_S]:
            del plan.release[machine]
        self.ledger.carry_out(now * self._speed, plan)
        self.needs_step = True

    def drain(self, now: float, machine: str, reason: str) -> None:
        """A machine that serves no job yet, or no longer, is released at once."""
        (self.ledger.drain if machine in self.serving() else self.ledger.lost)(now * self._speed, machine, reason)
        self.needs_step = True

    def pass_over(self, now: float, machines: Sequence[str]) -> None:
        self.passed_over = with_passed_over(self.passed_over, now, machines)
        if self.hosts:
            self.hosts.pass_over(now, machines)

    def hosts_listed(self, entries: Sequence[Entry]) -> None:
        assert self.hosts
        self.hosts.listed(entries)
        self._update_offers()

    def cordon_changed(self, now: float, host: str) -> None:
        """Jobs that had nowhere to go may stay on a host whose cordon is lifted."""
        assert self.hosts
        for machine in list(self.ledger.by_state[State.DRAINING]):
            if host_of(machine) == host and host not in self.hosts.cordons:
                self.ledger.stop_draining(now * self._speed, machine, "its host is no longer cordoned")
        self._drain_cordoned(now, self.hosts)
        self._update_offers()

    def step(self, now: float) -> Actions:
        """What the ledger wants recorded and called, if anything has happened since its last step."""
        needs_step, self.needs_step = self.needs_step, False
        return self.ledger.step(now * self._speed) if needs_step else Actions()

    def close_if_idle(self, now: float, all_idle: bool) -> None:
        """Completes a teardown, once its jobs have saved, and their agents have sent their last lines."""
        if not (self._cluster.torn_down and all_idle):
            self._busy_at = now
            return
        awaits_lines = now - self._busy_at < _LAST_LINES_S and any(map(self._agents.runs_tasks, self._agents.known))
        if self.ledger.closed is None and not awaits_lines:
            self.ledger.close(now * self._speed, _TEARDOWN)
            self.needs_step = True

    def hears_cloud(self, now: float) -> bool:
        return now - self._listed_at < _CLOUD_SILENT_S

    def is_new(self, now: float) -> bool:
        """Whether this leader may simply not have had the cloud's first answer yet."""
        return now - self._began_at < _CLOUD_SILENT_S

    def lately_up(self, now: float) -> list[str]:
        """The machines that have come up, but that the cloud's listing may not yet show as booted."""
        since = (now - PURGED_AFTER_S) * self._speed
        return [id for id in self.serving() if self.ledger.machines[id].since > since]

    def tick(self, now: float, all_idle: bool) -> None:
        self.needs_step = True
        if now >= self._reopen_at:
            self.reopen()
        booting = self.ledger.by_state[State.BOOTING].values()
        if not all_idle or self.hears_cloud(now) or any(not machine.overdue for machine in booting):
            self._stranded_since = math.inf
        else:
            self._stranded_since = min(self._stranded_since, now)
        if now - self._stranded_since >= _CLOUD_SILENT_S:
            self._release_stranded(now)
        self._release_long_idle(now)
        if self.hosts:
            self.hosts.came_up(self.ledger.reachable)
            self._drain_cordoned(now, self.hosts)  # a launch or a crash may have crossed the cordon

    def reopen(self) -> None:
        if self._cluster.torn_down:
            self._cluster.torn_down = False
            self.ledger.reopen()
            self._save()

    def launched(self, now: float, token: str, reply: Sequence[Instance] | CloudError) -> None:
        self.needs_step = True
        with self._outbox.all_or_nothing():
            if isinstance(reply, CloudError):
                self._outbox.note("launch_failed", token=token, error=repr(reply))
                self.ledger.launch_failed(now * self._speed, token, reply)
            else:
                self._outbox.note("launched", token=token, machines=[instance.id for instance in reply])
                self.ledger.launched(now * self._speed, token, self._sightings(reply))
                if self.hosts:
                    self.hosts.claimed(instance.id for instance in reply)

    def listed(self, now: float, reply: Sequence[Instance] | CloudError) -> None:
        self.needs_step, ledger, at = True, self.ledger, now * self._speed
        with self._outbox.all_or_nothing():
            ledger.errors.record(at, "list", reply if isinstance(reply, CloudError) else None)
            if isinstance(reply, CloudError):
                ledger.listed(at, None)
                return
            self._listed_at = now
            ledger.listed(at, self._sightings(reply))
            listed, old = {instance.id for instance in reply}, at - ledger.settings.listing_lag_s
            unlisted = [m for m in self.serving() if m not in listed and ledger.machines[m].launched_at < old]
            self._detector.cloud_answered(now, unlisted)

    def missing_at_boot(self, now: float) -> list[str]:
        return self.ledger.missing_at_boot(now * self._speed)

    def ended_at_boot(self, now: float, reasons: Mapping[str, str]) -> None:
        self.needs_step = True
        with self._outbox.all_or_nothing():
            self.ledger.ended_at_boot(now * self._speed, reasons)

    def turned_away(self, now: float, why: str) -> None:
        """An agent of another release has dialled. Nothing that it says is believed, so no machine is blamed."""
        self.ledger.explain_failed_boot(now * self._speed, why)

    def terminated(
        self,
        now: float,
        ids: Sequence[str],
        reply: Sequence[str] | CloudError | None,
        ended_ago_s: Mapping[str, float] = {},
    ) -> None:
        """`reply` is the call's error, or the machines that the cloud did not know. `ended_ago_s` is the provider's."""
        self.needs_step, at = True, now * self._speed
        error, unknown = (reply, ()) if isinstance(reply, CloudError) else (None, reply or ())
        known = [machine for machine in ids if machine not in unknown]
        with self._outbox.all_or_nothing():
            self._outbox.note("terminated", machines=known, error=error and repr(error))
            self.ledger.errors.record(at, "terminate", error)
            (self.ledger.terminate_failed if error else self.ledger.terminated)(at, known)
            self.ledger.unknown_to_cloud(at, unknown)
            for machine, ago_s in ended_ago_s.items():
                self.ledger.ended(machine, (now - ago_s) * self._speed)

    def _drain_cordoned(self, now: float, hosts: Hosts) -> None:
        by_state = self.ledger.by_state
        for machine in [*by_state[State.BOOTING], *by_state[State.UP]] if hosts.cordons else ():
            if host_of(machine) in hosts.cordons:
                self.drain(now, machine, _CORDONED)

    def _update_offers(self) -> None:
        self.needs_step = True
        self.ledger.configure(self._settings())
        if any(machine not in self.ledger.machines for machine in self.ledger.settings.offers or ()):
            self.ledger.capacity.ceiling = None

    def _release_stranded(self, now: float) -> None:
        """With no job running and the cloud down, a waiting job would keep these machines idle until it is back."""
        for machine in self._idle()[self._spares :]:
            self.ledger.lost(now * self._speed, machine, "empty, while no job runs and the cloud does not answer")

    def _release_long_idle(self, now: float) -> None:
        """The same while other jobs run. Their cores may come free for the waiting job, so this waits for longer."""
        idle = [] if self.hears_cloud(now) else self._idle()
        self._idle_since = {machine: self._idle_since.get(machine, now) for machine in idle}
        overdue = [machine for machine, since in self._idle_since.items() if now - since >= _IDLE_S]
        for machine in overdue[self._spares :]:
            self.ledger.lost(now * self._speed, machine, f"empty for {_IDLE_S:.0f} s, while the cloud does not answer")

    def _idle(self) -> list[str]:
        up = self.ledger.by_state[State.UP]
        return [machine for machine in up if machine in self.ledger.reachable and not self._agents.is_busy(machine)]

    def _sightings(self, instances: Sequence[Instance]) -> list[Sighting]:
        speed = self._speed
        return [
            Sighting(
                one.id, one.token, one.launched_at * speed, one.slots, one.queued, one.ends_at and one.ends_at * speed
            )
            for one in instances
        ]

    def _settings(self) -> PoolSettings:
        limits, slots = self.limits, self._given.slots_per_machine
        largest = max(offer.slots or slots for offer in self._cloud.offers)
        return PoolSettings(
            slots_per_machine=slots,
            quota=limits.max_machines,
            boot_s=self._given.boot_s,
            launches_per_s=self._given.launches_per_s,
            choices=tuple(self._cloud.offers),
            bills_by_second=self._cloud.bills_by_second,
            min_spare_slots=limits.spare_machines * (self.hosts.usual_slots() if self.hosts else largest),
            # Calls and an agent's start take real time, however fast the policy's clock runs.
            lease_s=ABANDONED_S * self._speed,
            least_boot_wait_s=8 * self._speed,
            call_timeout_s=max(10.0, 2 * self._speed),
            release_margin_s=min(max(3.0, 0.2 * self._speed), 20.0),
            offers=self.hosts.offers() if self.hosts else None,
            admit_by_load=self._given.admit_by_load,
        )

    def _save(self) -> None:
        self.needs_step = True
        self._outbox.write(CLUSTER, CLUSTER, self._cluster)
