"""Requests about the machines: their price and limits, drains, cordons, and the teardown."""

from collections.abc import Collection

import msgspec

from ebbtide.cloud.hosts.messages import host_name
from ebbtide.control.core import views
from ebbtide.control.core.hosts import Hosts
from ebbtide.control.core.job_events import stops
from ebbtide.control.core.records import CLUSTER, CordonRecord, KeyRecord
from ebbtide.control.core.requests.intake import Intake
from ebbtide.control.core.requests.refusals import ConflictError, InvalidError, UnknownError
from ebbtide.protocol.api import (
    HostView,
    MachineView,
    PoolChange,
    Price,
)
from ebbtide.scheduler.ledger_records import State

MAX_MACHINES = 1_000_000
_MOST_PRICE = 10**9
_CURRENCY_CHARS = 10
_REASON_CHARS = 200
_DRAINED = "an operator asked for it"


class PoolCommands:
    def __init__(self, intake: Intake) -> None:
        self._intake, self._core = intake, intake.core

    def set_price(self, now: float, key: str, price: Price) -> None:
        def carry_out(record: KeyRecord) -> None:
            self._intake.check_backlog(CLUSTER)
            if not 0 <= price.machine_hour <= _MOST_PRICE:
                raise InvalidError(f"a price must be from 0 to {_MOST_PRICE:,}, not {price.machine_hour}")
            if len(price.currency) > _CURRENCY_CHARS or not price.currency.isprintable():
                raise InvalidError(f"a currency has at most {_CURRENCY_CHARS} printable characters, as in USD")
            with self._core.outbox.all_or_nothing():
                self._core.accounts.set_price(price if price.machine_hour else None)
                self._core.keys.add(key, record, CLUSTER)

        self._intake.once(now, key, f"price {price}", carry_out)

    def drain(self, now: float, key: str, machine: str) -> MachineView:
        core = self._core

        def carry_out(record: KeyRecord) -> None:
            if machine not in core.ledger.machines:
                is_host = core.machines.hosts and machine in core.machines.hosts.names()
                advice = f"; to drain the host of that name, run `ebbtide cordon {machine}`" if is_host else ""
                raise UnknownError(f"there is no machine {machine!r}{advice}")
            view = views.machine(core, core.ledger.machines[machine])
            gone = MachineView(
                machine, State.GONE.value, view.host, view.slots, 0, {}, view.launched_at, False, _DRAINED
            )
            record.answer = msgspec.msgpack.encode(gone)
            core.keys.add(key, record)

        record = self._intake.once(now, key, f"drain {machine}", carry_out)
        if machine not in core.ledger.machines:
            return msgspec.msgpack.decode(record.answer, type=MachineView)
        # Also for a repeat, since a crash may record the key and not the ledger. A second drain changes nothing.
        with core.outbox.all_or_nothing():
            core.machines.drain(now, machine, _DRAINED)
        return views.machine(core, core.ledger.machines[machine])

    def hosts(self) -> Hosts:
        if self._core.machines.hosts is None:
            raise ConflictError('no host can join this cluster, since its `cloud.kind` is not "hosts"')
        return self._core.machines.hosts

    def set_cordon(self, now: float, key: str, host: str, reason: str | None) -> HostView:
        """With no `reason`, it lifts the cordon. The host need not have joined."""
        core, hosts = self._core, self.hosts()
        try:
            name = host_name(host)
        except ValueError as error:
            raise InvalidError(str(error)) from None

        def carry_out(record: KeyRecord) -> None:
            self._intake.check_backlog(CLUSTER)
            if reason is not None and len(reason) > _REASON_CHARS:
                raise InvalidError(f"the reason has {len(reason)} characters, and may have {_REASON_CHARS}")
            with core.outbox.all_or_nothing():
                hosts.set_cordon(name, None if reason is None else CordonRecord(reason=reason))
                core.keys.add(key, record, CLUSTER)

        self._intake.once(now, key, f"uncordon {name}" if reason is None else f"cordon {name}: {reason}", carry_out)
        with core.outbox.all_or_nothing():  # also for a repeat, as in `drain`
            core.machines.cordon_changed(now, name)
        return hosts.view(name)

    def change_pool(self, now: float, key: str, change: PoolChange) -> None:
        core = self._core

        def carry_out(record: KeyRecord) -> None:
            self._intake.check_backlog(CLUSTER)
            limits = core.machines.limits
            cap = limits.max_machines if change.max_machines is None else change.max_machines
            floor = limits.spare_machines if change.spare_machines is None else change.spare_machines
            if not 0 <= cap <= MAX_MACHINES:
                raise InvalidError(f"max_machines must be from 0 to {MAX_MACHINES}, not {cap}")
            if (quota := core.setup.pool.quota) is not None and cap > quota:
                raise InvalidError(
                    f"max_machines is above `cloud.quota` ({quota}); raise that in the cluster file first"
                )
            if floor < 0 or (change.spare_machines is not None and floor > cap):
                raise InvalidError(f"spare_machines must be from 0 to max_machines ({cap}), not {floor}")
            self._intake.check_open(now)
            with core.outbox.all_or_nothing():
                core.machines.reopen()
                core.machines.set_limits(change.max_machines, change.spare_machines)
                core.keys.add(key, record, CLUSTER)

        self._intake.once(now, key, f"pool {change}", carry_out)

    def tear_down(self, now: float, key: str, save: bool = True, unsaved: Collection[str] = ()) -> list[str]:
        """Suspends every unfinished job, and then releases every machine. New work opens the pool again.

        The jobs whose ids are in `unsaved` stop at once, as all do without `save`. Returns the jobs that it stops,
        and that `resume --all` continues: not those that were stopping already for another cause.
        """
        core = self._core

        def carry_out(record: KeyRecord) -> None:
            self._intake.check_backlog(CLUSTER)
            jobs = [job for job in core.active.values() if job.record.state != "suspended"]
            with core.outbox.all_or_nothing():
                for job in (job for job in jobs if not job.ended):  # one job's end may cancel those that await it
                    stops.stop(job, now, "shutdown", save and job.id not in unsaved)
                    core.follow_up(now, job)
                ours = [job.id for job in jobs if job.record.stop_cause == "shutdown"]
                record.answer = msgspec.msgpack.encode(ours)
                core.machines.tear_down()
                core.keys.add(key, record, CLUSTER)
                core.outbox.defer(CLUSTER)  # a crash must not record the teardown as done while a job is still to stop

        action = " ".join(["teardown", *sorted(unsaved)]) if save else "teardown without saving"
        answer = self._intake.once(now, key, action, carry_out).answer
        return msgspec.msgpack.decode(answer, type=list[str]) if answer else []

    def close(self, until: float) -> bool:
        """Refuses new work for a while, if every job has stopped. It would lose its machines with the controllers."""
        if any(job.record.state != "suspended" for job in self._core.active.values()):
            return False
        self._core.machines.closed_until = until
        return True
