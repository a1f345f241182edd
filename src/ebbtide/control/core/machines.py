"""The controller's side of the ledger: its clock in policy seconds, the operator's limits, and the cloud's replies."""

import math
from collections.abc import Mapping, Sequence

from ebbtide.cloud.provider import CloudError, Instance
from ebbtide.control import settings
from ebbtide.control.core.agents import Agents
from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, ClusterRecord
from ebbtide.pool.ledger import PREFIX, SERVING, Ledger
from ebbtide.pool.machines import Sighting, State
from ebbtide.pool.plan import Plan
from ebbtide.pool.settings import PoolSettings
from ebbtide.protocol.api import PoolLimits

_TEARDOWN = "the cluster is being torn down"
_CLOUD_SILENT_S = 15.0  # with the 90 s that a machine outlives its last renewal, this keeps a leak under 2 minutes
_LAST_LINES_S = 3.0  # the longest that a release or a teardown waits for dismissed seats to end
_STAYS_SHUT_S = 60.0  # a successor that lives this long is not being stopped with the rest: the cluster was restarted


class Machines:
    def __init__(
        self,
        now: float,
        given: settings.PoolSettings,
        speed: float,
        stem: str,
        records: Mapping[str, bytes],
        cluster: ClusterRecord,
        outbox: Outbox,
        hearing: Hearing,
        agents: Agents,
    ) -> None:
        self.given = given
        self.cluster = cluster
        self._speed = speed
        self._outbox = outbox
        self._hearing = hearing
        self._agents = agents
        own = {key: value for key, value in records.items() if key.startswith(PREFIX)}
        self.ledger = Ledger(self._settings(), now * speed, stem, own)
        self.stirred = True  # the ledger may have something to write or to call
        self._listed_at = -math.inf
        self._awaited: dict[str, float] = {}  # since when each of these machines would have been released
        self._busy_at = now
        self._stranded_since = math.inf
        self._reopen_at = now + _STAYS_SHUT_S if cluster.torn_down else math.inf

    @property
    def limits(self) -> PoolLimits:
        cap, floor = self.cluster.max_machines, self.cluster.spare_machines
        return PoolLimits(
            self.given.max_machines if cap is None else cap, self.given.spare_machines if floor is None else floor
        )

    def serving(self) -> list[str]:
        return [machine for state in SERVING for machine in self.ledger.by_state[state]]

    def set_limits(self, max_machines: int | None, spare_machines: int | None) -> None:
        if max_machines is not None:
            self.cluster.max_machines = max_machines
        if spare_machines is not None:
            self.cluster.spare_machines = spare_machines
        self.ledger.settings = self._settings()
        self._save()

    def tear_down(self) -> None:
        """Durable, or a standby that took over while the cluster was being stopped would launch its warm spares."""
        self.cluster.torn_down, self._reopen_at = True, math.inf
        self._save()

    def carry_out(self, now: float, plan: Plan) -> None:
        """A release waits for the last lines that the machine's seats printed."""
        self._awaited = {id: self._awaited.get(id, now) for id in filter(self._agents.runs_seats, plan.release)}
        for machine in [id for id, since in self._awaited.items() if now - since < _LAST_LINES_S]:
            del plan.release[machine]
        self.ledger.carry_out(now * self._speed, plan)

    def close_if_idle(self, now: float, all_idle: bool) -> None:
        """Completes a teardown, once its jobs have saved, and their agents have sent their last lines."""
        if not (self.cluster.torn_down and all_idle):
            self._busy_at = now
            return
        awaits_lines = now - self._busy_at < _LAST_LINES_S and any(map(self._agents.runs_seats, self._agents.known))
        if self.ledger.closed is None and not awaits_lines:
            self.ledger.close(now * self._speed, _TEARDOWN)
            self.stirred = True

    def hears_cloud(self, now: float) -> bool:
        return now - self._listed_at < _CLOUD_SILENT_S

    def tick(self, now: float, all_idle: bool) -> None:
        if now >= self._reopen_at:
            self.reopen()
        booting = self.ledger.by_state[State.BOOTING].values()
        if not all_idle or self.hears_cloud(now) or any(not machine.overdue for machine in booting):
            self._stranded_since = math.inf
        else:
            self._stranded_since = min(self._stranded_since, now)
        if now - self._stranded_since >= _CLOUD_SILENT_S:
            self._release_stranded(now)

    def reopen(self) -> None:
        if self.cluster.torn_down:
            self.cluster.torn_down = False
            self.ledger.reopen()
            self._save()

    def launched(self, now: float, token: str, reply: Sequence[Instance] | CloudError) -> None:
        self.stirred = True
        if isinstance(reply, CloudError):
            self._outbox.note("launch_failed", token=token, error=repr(reply))
            self.ledger.launch_failed(now * self._speed, token, reply)
        else:
            self._outbox.note("launched", token=token, machines=[instance.id for instance in reply])
            self.ledger.launched(now * self._speed, token, self._sightings(reply))

    def listed(self, now: float, reply: Sequence[Instance] | CloudError) -> None:
        self.stirred = True
        self.ledger.errors.record(now * self._speed, "list", reply if isinstance(reply, CloudError) else None)
        if isinstance(reply, CloudError):
            self.ledger.listed(now * self._speed, None)
            return
        self._listed_at = now
        ledger, listed = self.ledger, {instance.id for instance in reply}
        ledger.listed(now * self._speed, self._sightings(reply))
        old = now * self._speed - ledger.settings.listing_lag_s
        unlisted = [m for m in self.serving() if m not in listed and ledger.machines[m].launched_at < old]
        self._hearing.cloud_answered(now, unlisted)

    def terminated(self, now: float, ids: Sequence[str], error: CloudError | None) -> None:
        self.stirred = True
        self._outbox.note("terminated", machines=list(ids), error=error and repr(error))
        self.ledger.errors.record(now * self._speed, "terminate", error)
        (self.ledger.terminate_failed if error else self.ledger.terminated)(now * self._speed, ids)

    def _release_stranded(self, now: float) -> None:
        """No slot can be bought or freed, so a job that waits would keep these idle until the cloud is back."""
        idle = [machine for machine in self.ledger.by_state[State.UP] if machine in self.ledger.reachable]
        for machine in idle[self.limits.spare_machines :]:
            self.ledger.lost(now * self._speed, machine, "empty, while no job runs and the cloud does not answer")

    def _sightings(self, instances: Sequence[Instance]) -> list[Sighting]:
        return [Sighting(instance.id, instance.token, instance.launched_at * self._speed) for instance in instances]

    def _settings(self) -> PoolSettings:
        limits, slots = self.limits, self.given.slots_per_machine
        return PoolSettings(
            slots_per_machine=slots,
            quota=limits.max_machines,
            boot_s=self.given.boot_s,
            min_spare_slots=limits.spare_machines * slots,
            # Calls and an agent's start take real time, however fast the policy's clock runs.
            least_boot_wait_s=8 * self._speed,
            call_timeout_s=max(10.0, 2 * self._speed),
            release_margin_s=min(max(3.0, 0.2 * self._speed), 20.0),
        )

    def _save(self) -> None:
        self.stirred = True
        self._outbox.write(CLUSTER, CLUSTER, self.cluster)
