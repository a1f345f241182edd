"""Users' requests.

Each command checks everything before it changes anything. It carries an idempotency key, which is recorded in the same
atomic write as its effect, or with its refusal. So a request has one outcome, however often it is repeated.
"""

import hashlib
import math
import re
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager

import msgspec
from msgspec import structs

from ebbtide.autoscale.registry import make_policy
from ebbtide.cloud.hosts.messages import host_name
from ebbtide.control.archive.formats import Entry
from ebbtide.control.core import views
from ebbtide.control.core.callers import OPERATOR, Caller, Owned, Right
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.dependencies import MOST_DEPENDENCIES
from ebbtide.control.core.hosts import Hosts
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import allocation, steering, stops
from ebbtide.control.core.keys import SUBMIT
from ebbtide.control.core.needs import explain_width, width_of
from ebbtide.control.core.records import CLUSTER, CordonRecord, KeyRecord, SpecRecord, Start, UserRecord
from ebbtide.control.core.users import user_name
from ebbtide.job.environment import check_environment
from ebbtide.job.params import same_params
from ebbtide.job.spec import (
    MAX_BLOCKS,
    MAX_PRIORITY,
    MAX_RANK_BYTES,
    MAX_THREADS,
    MAX_WORKERS,
    CheckpointRef,
    JobSpec,
    Limits,
)
from ebbtide.protocol.api import (
    DIFFERENT_JOB,
    MAX_SPEC_BYTES,
    Environment,
    HostView,
    JobStatus,
    LimitsChange,
    MachineView,
    NewUser,
    PoolChange,
    Price,
    Resume,
    ScaleStatus,
    Share,
    UserChange,
    job_id,
    plain_key,
)
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Ground

MAX_MACHINES = 1_000_000
MAX_SHARES = 100  # users, for one job
_MOST_CORES = _MOST_PRICE = 10**9
_CURRENCY_CHARS = 10
_EXACT_TIMES = 8  # the exact form of a parameter may take so many times the bytes that its JSON may
MAX_NAME_CHARS = 100
LEAST_REFERENCE_S, MOST_REFERENCE_S, MOST_REFERENCE_ITERATIONS = 0.001, 10**9, 10**12
_OPTIONAL_LIMITS = ("max_time_s", "max_cost", "reference_s", "reference_iterations")
_NO_CHANGE = Resume()
_EMPTY = Environment()
_REASON_CHARS = 200
_DRAINED = "an operator asked for it"
_RECORDED_CHARS = 500
_MAX_UNCOMMITTED = 24  # writes for one job, so that they always fit one atomic step


class Refusal(Exception):
    """The request was not carried out, and the message says why."""

    status = 500  # in HTTP
    code: str | None = None  # as in `api.Problem`


class InvalidError(Refusal):
    """The request is malformed, or asks for something impossible."""

    status = 400


class TokenError(Refusal):
    """The request has no token that holds."""

    status = 401


class ForbiddenError(Refusal):
    """The caller lacks the right."""

    status = 403


class UnknownError(Refusal):
    """The request names something that does not exist."""

    status = 404


class ConflictError(Refusal):
    """The state of the job or the cluster forbids the request."""

    status = 409


class DifferentJobError(ConflictError):
    """A submission's key has made another job."""

    code = DIFFERENT_JOB


class BusyError(Refusal):
    """Trying again shortly may work."""

    status = 503


class DeletedError(UnknownError):
    """The request was carried out before, and its job has been deleted since."""

    def __init__(self, answer: JobStatus) -> None:
        super().__init__(f"job {answer.id} has been deleted")
        self.answer = answer  # that the request had then


RECORDED_REFUSALS = (InvalidError, ForbiddenError, UnknownError, ConflictError)
_RECORDED = {kind.status: kind for kind in RECORDED_REFUSALS}


class Commands:
    """Checks each request, and passes it to the job or the machines. A request that is refused raises `Refusal`."""

    def __init__(self, core: Controller, caller: Caller = OPERATOR, right: Right = Right.OPERATE) -> None:
        """The caller needs `right` on any job that a request names."""
        self._core, self._caller, self._right = core, caller, right

    def find(self, name: str) -> Job:
        """The job with this id, or else the caller's newest with this name."""
        jobs, named = self._core.jobs, reversed(self._core.named.get(name, {}).values())
        own = (job for job in named if self._caller.owns(job.owner))
        job = jobs.get(name) or max(own, key=lambda job: job.submitted.submitted_at, default=None)
        if job is None:
            raise no_such_job(name, self._caller)
        self.check(name, job)
        return job

    def check(self, name: str, job: Owned) -> None:
        """Refuses a caller who lacks the right. A job that they may not even see is answered like a missing one."""
        if not self._caller.may(Right.SEE, job):
            raise no_such_job(name, self._caller)
        if not self._caller.may(self._right, job):
            can = "can" if self._right is Right.SHARE else "can allow that with `ebbtide share`"
            raise ForbiddenError(f"{self._caller.name} may not {self._right.value}; its owner, {job.owner}, {can}")

    def vet(
        self, key: str, spec: JobSpec, code_checksum: str, start: Start | None = None, environment: Environment = _EMPTY
    ) -> Job | None:
        """Checks a submission before its code is stored. Returns the job, if this key has already made one."""
        core = self._core
        if job := core.jobs.get(job_id(key)):
            known = job.submitted
            same = (known.key, _as_json(known.spec), known.code_checksum) == (key, _as_json(spec), code_checksum)
            same = same and _chooses_alike(known.environment, environment)
            if not (same and same_params(known.spec, spec) and _starts_alike(known, start)):
                raise DifferentJobError(f"the key {plain_key(key)!r} was used for a different job, {job.id}")
            return job
        if (other := core.keys.known.get(key)) and other.action != SUBMIT:
            raise _reused(key, other.action)
        if job_id(key) in core.retention.erasing:
            raise BusyError(f"the job that the key {key!r} made before is still being deleted")
        if core.keys.has_made_job(key) and core.archiver.record.missing:
            raise ConflictError(
                f"the key {key!r} has made a job before, which may be among the {core.archiver.warning}"
            )
        _check_spec(spec)
        _check_environment(environment)
        self._check_fits(spec)
        self._check_priority(spec.limits.priority)
        self._check_room_for_a_job()
        return None

    def vet_source(self, spec: JobSpec, source: Job) -> None:
        """Checks that a job of this spec can start from the saved state of `source`."""
        if spec.blocks != source.spec.blocks:
            raise InvalidError(
                f"job {source.id} has {source.spec.blocks} blocks and the new job has {spec.blocks}; "
                "a job can start only from one with as many blocks"
            )
        if not source.work.restorable:
            raise ConflictError(f"job {source.id} has saved nothing to start from: it is {source.record.state}")

    def vet_after(self, after: Sequence[Job], source: Job | None = None) -> tuple[str, ...]:
        """Checks that a job can start after these. Returns the ids of those that have yet to complete."""
        for other in after:
            if other.ended and other.record.state != "completed":
                raise ConflictError(
                    f"it is to start after job {other.id}, which has ended ({other.record.state}); resume that first"
                )
        awaits = tuple(dict.fromkeys(other.id for other in after if not other.ended))
        if source and source.id in awaits:
            raise ConflictError(f"--from takes the state that job {source.id} has now; `ebbtide wait` for it first")
        if awaits and self._core.dependencies.count + len(awaits) > MOST_DEPENDENCIES:
            raise ConflictError(f"all waiting jobs together may await at most {MOST_DEPENDENCIES:,} others")
        return awaits

    def submit(
        self,
        now: float,
        key: str,
        spec: JobSpec,
        code_checksum: str,
        upload: str | None = None,
        source: Job | None = None,
        origin: CheckpointRef | None = None,
        start: Start | None = None,
        environment: Environment = _EMPTY,
        after: Sequence[Job] = (),
    ) -> Job:
        """The code must already be stored. The job takes its incarnation from `upload`.

        `origin` is the new job's own copy of the saved state of `source`, and `start` is how it asked for that.
        """
        core = self._core
        from_job = source.id if source else None
        start = start or (Start(source.id, source.id) if source else None)
        if job := self.vet(key, spec, code_checksum, start, environment):
            return job
        self._check_open(now)
        awaits = self.vet_after(after, source)
        if upload is not None and not core.uploads.is_open(upload):
            raise BusyError("the upload of the job's code was given up")
        with core.outbox.all_or_nothing():
            incarnation = "" if upload is None else core.uploads.claim(upload)
            former = source.spec if source and not same_params(source.spec, spec) else None
            same_code = source is not None and source.submitted.code_checksum == code_checksum
            submitted = SpecRecord(
                key, spec, code_checksum, now, upload, from_job, origin, incarnation, start, former, same_code
            )
            submitted.owner, submitted.environment = self._caller.name, environment
            core.machines.reopen()
            job = core.add_job(job_id(key), submitted, source.record.arithmetic if source else "", awaits)
            core.keys.reserve(now, key, job)
            core.outbox.note("request", key=key, action=f"submit {spec.name}", job=job.full_id, origin=origin)
        return job

    def scale(self, now: float, key: str, name: str, workers: int) -> ScaleStatus:
        """A size that the job cannot have is an answer, with the state "refused", and not an error."""
        if abs(workers) >= 2**31:
            raise InvalidError(f"a job may have from 1 to {MAX_WORKERS} workers")

        def carry_out(record: KeyRecord) -> None:
            job = self._writable(name)
            refusal = self._why_not_scale(job, workers)
            record.scale = ScaleStatus(key, workers, "refused" if refusal else "queued", refusal or "", now)
            if refusal:
                return self._leave_unchanged(key, record, job)
            with self._carrying_out(key, record, job):
                self._core.keys.conclude(now, job, "refused", f"replaced by a later request, for {workers} workers")
                steering.pin(job, now, workers, key)

        scale = self._once(now, key, f"scale {name} {workers}", carry_out).scale
        assert scale is not None
        return scale

    def unpin(self, now: float, key: str, name: str) -> Job:
        def carry_out(record: KeyRecord) -> None:
            job = self._unfinished(name)
            with self._carrying_out(key, record, job):
                self._core.keys.conclude(now, job, "refused", "the job was unpinned first")
                steering.unpin(job, now)

        return self._job_of(self._once(now, key, f"unpin {name}", carry_out))

    def change_limits(self, now: float, key: str, name: str, change: LimitsChange) -> Job:
        def carry_out(record: KeyRecord) -> None:
            job = self._unfinished(name)
            limits, pinned = _changed_limits(job, change), job.record.pinned
            if pinned is not None and not limits.min_workers <= pinned <= limits.max_workers:
                raise ConflictError(f"the job is pinned at {pinned} workers, outside these limits; unpin it first")
            self._check_priority(limits.priority, job.record.limits.priority)
            with self._carrying_out(key, record, job):
                steering.set_limits(job, now, limits)

        return self._job_of(self._once(now, key, f"limits {name} {change}", carry_out))

    def suspend(self, now: float, key: str, name: str) -> Job:
        def carry_out(record: KeyRecord) -> None:
            job = self._unfinished(name)
            with self._carrying_out(key, record, job):
                stops.stop(job, now, "request")

        return self._job_of(self._once(now, key, f"suspend {name}", carry_out))

    def resume(self, now: float, key: str, name: str, change: Resume = _NO_CHANGE) -> Job:
        """Lets a job go on that is suspended, has failed or was cancelled. Any other unfinished job runs on."""

        def carry_out(record: KeyRecord) -> None:
            job = self._writable(name)
            if job.record.state == "completed":
                raise ConflictError(f"job {job.id} has ended (completed); `submit --from` can start from it")
            if job.work.exit_status is not None:
                raise ConflictError(
                    f"the program of job {job.id} has ended, with status {job.work.exit_status}; run it anew"
                )
            if job.ended:
                self._check_room_for_a_job()
            if change.new_arithmetic and job.has_tasks:
                raise ConflictError(f"job {job.id} has workers; suspend it before it moves to new arithmetic")
            limits = _changed_limits(job, LimitsChange(max_time_s=change.max_time_s, max_cost=change.max_cost))
            if limit := job.limit_reached(now, limits):
                raise ConflictError(f"job {job.id} has reached {limit}; give a higher limit, or 0 for none")
            self._check_open(now)
            awaited = self._awaited_by(job) if job.ended else []
            self.vet_after(awaited)
            with self._carrying_out(key, record, job):
                for other in (other for other in awaited if other.ended):
                    allocation.awaited_ended(job, now, other.id, other.record.state)
                stops.resume(job, now, limits, change.new_arithmetic)
                self._core.machines.reopen()

        action = f"resume {name}" + ("" if change == _NO_CHANGE else f" {change}")
        return self._job_of(self._once(now, key, action, carry_out))

    def cancel(self, now: float, key: str, name: str) -> Job:
        """A running job saves first, for `CANCEL_S` at most. A job that has ended stays as it ended."""

        def carry_out(record: KeyRecord) -> None:
            job = self._writable(name)
            if job.ended:
                return self._leave_unchanged(key, record, job)
            with self._carrying_out(key, record, job):
                stops.stop(job, now, "cancel")

        return self._job_of(self._once(now, key, f"cancel {name}", carry_out))

    def delete(self, now: float, key: str, name: str, archived: Entry | None = None) -> str:
        """Deletes an ended job for good, and returns its id. If `name` means an archived job, pass its entry."""

        def carry_out(record: KeyRecord) -> None:
            if archived:
                self.check(name, archived.summary)
            job = archived or self._writable(name)
            if isinstance(job, Job) and not job.ended:
                raise ConflictError(f"job {job.id} has not ended: it is {job.record.state}. Cancel it first")
            record.job = job.id
            with self._core.outbox.all_or_nothing():
                self._core.retention.delete(now, job)
                self._core.keys.add(key, record, job.id)

        return self._once(now, key, f"delete {name}", carry_out).job or ""

    def share(self, now: float, key: str, name: str, share: Share) -> Job:
        def carry_out(record: KeyRecord) -> None:
            job, user = self._writable(name), self._known_user(share.user)
            if user == job.owner:
                raise InvalidError(f"{user} owns job {job.id}")
            if share.allow and len({user, *job.shared_with}) > MAX_SHARES:
                raise ConflictError(f"a job can be shared with at most {MAX_SHARES} users")
            with self._carrying_out(key, record, job):
                steering.share(job, now, user, share.allow)

        return self._job_of(self._once(now, key, f"share {name} {share}", carry_out))

    def add_user(self, now: float, key: str, new: NewUser) -> tuple[str, UserRecord]:
        """A revoked name may be added again. It gets a new token, and owns the jobs that it had."""
        users = self._core.users

        def added(name: str) -> UserRecord:
            if name in users.records and users.records[name].serial:
                raise ConflictError(f"{name} is a user already; `ebbtide users renew {name}` replaces a lost token")
            return UserRecord(new.role, users.new_serial(), _checked_quota(new.max_cores))

        return self._write_user(now, key, f"add {new}", new.name, added)

    def change_user(self, now: float, key: str, user: str, change: UserChange) -> tuple[str, UserRecord]:
        def changed(name: str) -> UserRecord:
            old = self._core.users.records[self._known_user(name)]
            max_cores = old.max_cores if change.max_cores is None else _checked_quota(change.max_cores)
            return UserRecord(change.role or old.role, old.serial, max_cores)

        return self._write_user(now, key, f"change {user} {change}", user, changed)

    def replace_token(self, now: float, key: str, user: str, renew: bool) -> tuple[str, UserRecord]:
        """Ends the user's token, and with `renew` makes another. Their jobs run on."""
        users = self._core.users

        def replaced(name: str) -> UserRecord:
            old = users.records[self._known_user(name)]
            if renew and old.serial is None:
                raise ConflictError(f"{name} has been revoked; `ebbtide users add {name}` lets them in again")
            return structs.replace(old, serial=users.new_serial() if renew else None)

        return self._write_user(now, key, f"{'renew' if renew else 'revoke'} {user}", user, replaced)

    def set_price(self, now: float, key: str, price: Price) -> None:
        def carry_out(record: KeyRecord) -> None:
            self._check_backlog(CLUSTER)
            if not 0 <= price.machine_hour <= _MOST_PRICE:
                raise InvalidError(f"a price must be from 0 to {_MOST_PRICE:,}, not {price.machine_hour}")
            if len(price.currency) > _CURRENCY_CHARS or not price.currency.isprintable():
                raise InvalidError(f"a currency has at most {_CURRENCY_CHARS} printable characters, as in USD")
            with self._core.outbox.all_or_nothing():
                self._core.accounts.set_price(price if price.machine_hour else None)
                self._core.keys.add(key, record, CLUSTER)

        self._once(now, key, f"price {price}", carry_out)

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

        record = self._once(now, key, f"drain {machine}", carry_out)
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
            self._check_backlog(CLUSTER)
            if reason is not None and len(reason) > _REASON_CHARS:
                raise InvalidError(f"the reason has {len(reason)} characters, and may have {_REASON_CHARS}")
            with core.outbox.all_or_nothing():
                hosts.set_cordon(name, None if reason is None else CordonRecord(reason=reason))
                core.keys.add(key, record, CLUSTER)

        self._once(now, key, f"uncordon {name}" if reason is None else f"cordon {name}: {reason}", carry_out)
        with core.outbox.all_or_nothing():  # also for a repeat, as in `drain`
            core.machines.cordon_changed(now, name)
        return hosts.view(name)

    def change_pool(self, now: float, key: str, change: PoolChange) -> None:
        core = self._core

        def carry_out(record: KeyRecord) -> None:
            self._check_backlog(CLUSTER)
            limits = core.machines.limits
            cap = limits.max_machines if change.max_machines is None else change.max_machines
            floor = limits.spare_machines if change.spare_machines is None else change.spare_machines
            if not 0 <= cap <= MAX_MACHINES:
                raise InvalidError(f"max_machines must be from 0 to {MAX_MACHINES}, not {cap}")
            if floor < 0 or (change.spare_machines is not None and floor > cap):
                raise InvalidError(f"spare_machines must be from 0 to max_machines ({cap}), not {floor}")
            self._check_open(now)
            with core.outbox.all_or_nothing():
                core.machines.reopen()
                core.machines.set_limits(change.max_machines, change.spare_machines)
                core.keys.add(key, record, CLUSTER)

        self._once(now, key, f"pool {change}", carry_out)

    def tear_down(self, now: float, key: str, save: bool = True, unsaved: Collection[str] = ()) -> list[str]:
        """Suspends every unfinished job, and then releases every machine. New work opens the pool again.

        The jobs whose ids are in `unsaved` stop at once, as all do without `save`. Returns the jobs that it stops,
        and that `resume --all` continues: not those that were stopping already for another cause.
        """
        core = self._core

        def carry_out(record: KeyRecord) -> None:
            self._check_backlog(CLUSTER)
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
        answer = self._once(now, key, action, carry_out).answer
        return msgspec.msgpack.decode(answer, type=list[str]) if answer else []

    def close(self, until: float) -> bool:
        """Refuses new work for a while, if every job has stopped. It would lose its machines with the controllers."""
        if any(job.record.state != "suspended" for job in self._core.active.values()):
            return False
        self._core.machines.closed_until = until
        return True

    def _check_open(self, now: float) -> None:
        if now < self._core.machines.closed_until:
            raise ConflictError("the cluster is being taken down; try again after the next `ebbtide up`")

    def _awaited_by(self, job: Job) -> list[Job]:
        """Those that are archived must have been loaded for this command."""
        if deleted := [id for id in job.record.awaits if id not in self._core.jobs]:
            raise ConflictError(f"it is to start after job {deleted[0]}, which has been deleted; submit it anew")
        return [self._core.jobs[id] for id in job.record.awaits]

    def _known_user(self, text: str) -> str:
        if (name := _checked_user(text)) not in self._core.users.records:
            raise UnknownError(f"there is no user {name!r}")
        return name

    def _write_user(
        self, now: float, key: str, action: str, user: str, make: Callable[[str], UserRecord]
    ) -> tuple[str, UserRecord]:
        """Returns the user's name, and their record as this request left it. So a repeat never gets a later token."""
        core, name = self._core, _checked_user(user)

        def carry_out(record: KeyRecord) -> None:
            self._check_backlog(CLUSTER)
            record.answer = msgspec.msgpack.encode(made := make(name))
            with core.outbox.all_or_nothing():
                core.users.write(name, made)
                core.keys.add(key, record, CLUSTER)
                core.planner.request_pass()

        return name, msgspec.msgpack.decode(self._once(now, key, f"user {action}", carry_out).answer, type=UserRecord)

    def _once(self, now: float, key: str, action: str, carry_out: Callable[[KeyRecord], None]) -> KeyRecord:
        """Gives a request its one outcome. `carry_out` either adds the record with its effect, or raises a refusal.

        A refusal is recorded too, or a late copy of the request could take effect once things have changed.
        """
        core, action = self._core, _abridged(action)
        record, job = core.keys.known.get(key), core.jobs.get(job_id(key))
        if record is None and job and job.submitted.key == key:
            raise _reused(key, SUBMIT)
        if record is None:
            try:
                carry_out(record := KeyRecord(action, now))
            except RECORDED_REFUSALS as refusal:
                core.keys.add(key, KeyRecord(action, now, refusal=_abridged(str(refusal)), status=refusal.status))
                raise
        elif record.action != action:
            raise _reused(key, record.action)
        else:
            core.outbox.note("repeat", key=key)
            if record.refusal:
                raise _RECORDED[record.status](record.refusal)
        return record

    def _job_of(self, record: KeyRecord) -> Job:
        job = self._core.jobs.get(record.job or "")
        if job and job.submitted.incarnation == record.incarnation:
            self.check(job.id, job)
            return job
        if not record.answer:  # as in format 1
            raise UnknownError(f"the request was carried out, and job {record.job} has been deleted since")
        raise DeletedError(msgspec.msgpack.decode(record.answer, type=JobStatus))

    def _writable(self, name: str) -> Job:
        job = self.find(name)
        self._check_backlog(job.id)
        return job

    def _unfinished(self, name: str) -> Job:
        job = self._writable(name)
        if job.ended:
            raise ConflictError(f"job {job.id} has ended ({job.record.state})")
        return job

    def _check_backlog(self, group: str) -> None:
        if self._core.outbox.backlog(group) >= _MAX_UNCOMMITTED:
            raise BusyError("too many requests are waiting to be recorded")

    @contextmanager
    def _carrying_out(self, key: str, record: KeyRecord, job: Job) -> Iterator[None]:
        """Surrounds a request's change to a job, and records the job and the key together."""
        core = self._core
        with core.outbox.all_or_nothing():
            yield
            core.keys.add(key, record, job.id, job)
            job.save()
            core.planner.request_pass()
            core.follow_up(record.at, job)
            self._keep_answer(record, job)

    def _leave_unchanged(self, key: str, record: KeyRecord, job: Job) -> None:
        """Writes nothing of the job's, so that an archived job stays in the archive."""
        self._keep_answer(record, job)
        self._core.keys.add(key, record, about=job)

    def _keep_answer(self, record: KeyRecord, job: Job) -> None:
        """For a repeat that comes after the job has been deleted. The parts that can be large are left out."""
        if record.scale is None:
            status = views.status(self._core, record.at, job)
            spec, error = structs.replace(status.spec, params={}), status.error and _abridged(status.error)
            record.answer = msgspec.msgpack.encode(structs.replace(status, spec=spec, error=error, machines={}))

    def _why_not_scale(self, job: Job, workers: int) -> str | None:
        limits = job.record.limits
        if job.ended:
            return f"the job has ended ({job.record.state})"
        if not limits.min_workers <= workers <= limits.max_workers:
            return f"{workers} is outside the job's limits of {limits.min_workers} to {limits.max_workers}"
        if workers < (least := job.limits_within_memory.min_workers):
            return f"the memory that the job has reserved for its ranks takes {least} workers"
        return self._misfit(workers, job.owner, job.spec, job.width)

    def _misfit(self, workers: int, owner: str, spec: JobSpec, width: int) -> str | None:
        wide = f"; {explain_width(spec, width)}" if width > 1 else ""
        if (quota := self._core.users.quota(owner)) and workers * width > quota.cores:
            return f"{workers} workers cannot fit in {quota}{wide}"
        cap, slots = self._core.machines.limits.max_machines, self._core.setup.pool.slots_per_machine
        # A cap of 0 only holds the pool shut for a while, so work may queue behind it. Larger hosts may yet join.
        if cap and workers > cap * (slots // width) and not self._core.setup.pool.own_hosts:
            return f"{workers} workers cannot fit in the cap of {cap} machines with {slots} slots each{wide}"
        return None

    def _check_room_for_a_job(self) -> None:
        if (count := len(self._core.active)) >= self._core.setup.tuning.max_jobs:
            raise ConflictError(f"there are {count} unfinished jobs already, which is the limit")

    def _check_priority(self, priority: int, before: int = 0) -> None:
        """If anybody could go above the default, everybody would, and fair share would count for nothing."""
        if priority > (most := max(before, 0)) and not self._caller.has(Right.OPERATE):
            raise ForbiddenError(
                f"only an operator may raise a priority above {most}; to put a job ahead of your others, lower theirs"
            )

    def _check_fits(self, spec: JobSpec) -> None:
        width = width_of(spec, self._core.sizes.slot_memory_bytes)
        if misfit := self._misfit(spec.limits.workers, self._caller.name, spec, width):
            raise InvalidError(misfit)


def no_such_job(name: str, caller: Caller) -> UnknownError:
    others = "another owner's job" if caller.sees_all else "a job that is shared with you"
    return UnknownError(
        f"there is no job with the id or name {name!r}; a name finds only your own jobs, "
        f"so for {others}, give the id that `ebbtide list` shows"
    )


def _checked_user(text: str) -> str:
    try:
        return user_name(text)
    except ValueError as error:
        raise InvalidError(str(error)) from None


def _checked_quota(max_cores: int | None) -> int | None:
    if not 0 <= (max_cores or 0) <= _MOST_CORES:
        raise InvalidError(f"max_cores must be from 1 to {_MOST_CORES:,}, or 0 for no quota, not {max_cores}")
    return max_cores or None


def _starts_alike(known: SpecRecord, start: Start | None) -> bool:
    """The source may be written as before, though that name has passed on since, or in any way that still means it."""
    if start is None or known.from_job is None or known.origin is None:
        return start is None and known.from_job is None
    first = known.start or Start(known.from_job, known.spec.name)  # a job usually has the name of its source
    same_mode = start.keep_iterating in (first.keep_iterating, not known.origin.stopped)
    return same_mode and (start.job == known.from_job or start.as_given == first.as_given)


def _chooses_alike(known: Environment | None, again: Environment) -> bool:
    """The other variables may differ, since a submission may be repeated from another shell."""
    first = known or _EMPTY
    return all(first.variables.get(name) == again.variables.get(name) for name in (*first.chosen, *again.chosen))


def _check_environment(environment: Environment) -> None:
    try:
        check_environment(environment.variables)
    except ValueError as error:
        raise InvalidError(str(error)) from None
    if len(msgspec.msgpack.encode([environment.chosen, environment.packages, environment.remarks])) > MAX_SPEC_BYTES:
        raise InvalidError(f"the names of a job's packages and variables may take {MAX_SPEC_BYTES} bytes")


def _reused(key: str, action: str) -> ConflictError:
    return ConflictError(f"the key {plain_key(key)!r} was used for a different request: {action}")


def _abridged(text: str) -> str:
    """Bounds what a request can put in the records. Texts that differ stay different."""
    data = text.encode(errors="backslashreplace")
    if len(text) <= _RECORDED_CHARS:
        return data.decode()
    return f"{data.decode()[:_RECORDED_CHARS]}... ({hashlib.sha256(data).hexdigest()[:16]})"


def _as_json(spec: JobSpec) -> JobSpec:
    return structs.replace(spec, exact_params=None)


def _check_spec(spec: JobSpec) -> None:
    if not 0 < len(spec.name) <= MAX_NAME_CHARS or not spec.name.isprintable() or re.search(r"/|^\.\.?$", spec.name):
        raise InvalidError(
            f"a job's name is 1 to {MAX_NAME_CHARS} printable characters with no slash: {spec.name[:200]!r}"
        )
    if not 1 <= spec.blocks <= MAX_BLOCKS:
        raise InvalidError(f"blocks must be from 1 to {MAX_BLOCKS}, not {spec.blocks}")
    if not 0 < spec.stall_s < math.inf:
        raise InvalidError(f"stall_s must be above 0, not {spec.stall_s}")
    if not (1 <= spec.threads <= MAX_THREADS and 0 <= spec.rank_bytes <= MAX_RANK_BYTES):
        raise InvalidError(f"threads must be from 1 to {MAX_THREADS}, and rank_bytes from 0 to {MAX_RANK_BYTES}")
    _check_limits(spec.limits, spec)
    try:
        make_policy(spec.policy, spec.policy_options)
        exact_bytes = sum(map(len, (spec.exact_params or {}).values()))
        size = max(len(msgspec.msgpack.encode(_as_json(spec))), exact_bytes // _EXACT_TIMES)
    except ValueError as error:
        raise InvalidError(str(error)) from None
    except OverflowError:
        raise InvalidError("a whole number among the job's parameters does not fit in 64 bits") from None
    if size > MAX_SPEC_BYTES:
        raise InvalidError(f"the job's parameters take {size} bytes, over the limit of {MAX_SPEC_BYTES}; ship a file")


def _changed_limits(job: Job, change: LimitsChange) -> Limits:
    given = {field: value for field, value in structs.asdict(change).items() if value is not None}
    given |= {field: None for field in _OPTIONAL_LIMITS if given.get(field) == 0}
    if change.reference_s is not None and change.reference_iterations is None:  # the old count was of the old time
        given["reference_iterations"] = None
    limits = structs.replace(job.record.limits, **given)
    _check_limits(limits, job.spec)
    is_longer = (limits.max_time_s or math.inf) > (job.record.limits.max_time_s or math.inf)
    if is_longer and job.record.backfill is Ground.TIME_LIMIT:
        raise ConflictError(
            f"its time limit let job {job.id} start ahead of jobs that still wait; "
            "suspend it, and resume it with the higher limit"
        )
    return limits


def _check_limits(limits: Limits, spec: JobSpec) -> None:
    blocks = spec.blocks
    if not 1 <= limits.min_workers <= limits.workers <= limits.max_workers:
        raise InvalidError(
            f"the fixed size ({limits.workers}), which sets the job's promised time, must lie from min_workers"
            f" ({limits.min_workers}, at least 1) to max_workers ({limits.max_workers}); `scale` can pin a size"
        )
    if limits.max_workers > min(blocks, MAX_WORKERS):
        raise InvalidError(
            f"max_workers ({limits.max_workers}) may be at most the number of blocks ({blocks}), and {MAX_WORKERS}"
        )
    if abs(limits.priority) > MAX_PRIORITY:
        raise InvalidError(f"priority must be from {-MAX_PRIORITY} to {MAX_PRIORITY}, not {limits.priority}")
    if not 1 <= limits.stretch <= 100:
        raise InvalidError(f"stretch must be from 1 to 100, not {limits.stretch}")
    for field in _OPTIONAL_LIMITS:
        if (limit := getattr(limits, field)) is not None and not 0 < limit < math.inf:
            raise InvalidError(f"{field} must be above 0, not {limit}")
    if limits.reference_s and not LEAST_REFERENCE_S <= limits.reference_s <= MOST_REFERENCE_S:
        raise InvalidError(f"reference_s must be from {LEAST_REFERENCE_S} to {MOST_REFERENCE_S:,} seconds")
    if (limits.reference_iterations or 0) > MOST_REFERENCE_ITERATIONS:
        raise InvalidError(f"reference_iterations may be at most {MOST_REFERENCE_ITERATIONS:,}")
    if limits.reference_iterations and spec.program:
        raise InvalidError("reference_iterations does not apply to an MPI program, whose iterations cannot be seen")
    if limits.reference_iterations and not limits.reference_s:
        raise InvalidError("reference_iterations needs reference_s (--reference-time): how long those iterations take")
