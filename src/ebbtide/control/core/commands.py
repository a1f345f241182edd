"""What an operator may ask. Each command checks everything before it changes anything, and takes effect once a key."""

import hashlib
import math
import re

import msgspec
from msgspec import structs

from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.core.keys import CLUSTER
from ebbtide.control.core.records import KeyRecord, SpecRecord
from ebbtide.policy.registry import make_policy
from ebbtide.protocol.api import MAX_SPEC_BYTES, LimitsChange, PoolChange, ScaleStatus
from ebbtide.protocol.jobs import MAX_BLOCKS, MAX_WORKERS, JobSpec, Limits

MAX_MACHINES = 1_000_000
MAX_NAME_CHARS = 100
_MAX_UNCOMMITTED = 24  # writes for one job, so that they always fit one atomic step


class Refusal(Exception):
    """The request was not carried out, and the message says why."""


class InvalidError(Refusal):
    pass


class UnknownError(Refusal):
    pass


class ConflictError(Refusal):
    pass


class BusyError(Refusal):
    """Trying again shortly may work."""


def job_id(key: str) -> str:
    """Derived from the submission's key, so that a retry names the same job whichever controller hears it."""
    return "j" + hashlib.sha256(key.encode()).hexdigest()[:10]


class Commands:
    def __init__(self, core: Controller) -> None:
        self._core = core

    def find(self, name: str) -> Job:
        jobs = self._core.jobs
        job = jobs.get(name) or next((job for job in reversed(jobs.values()) if job.spec.name == name), None)
        if job is None:
            raise UnknownError(f"there is no job with the id or name {name!r}")
        return job

    def vet(self, key: str, spec: JobSpec, code_checksum: str) -> Job | None:
        """Checks a submission before its code is stored. Returns the job, if this key has already made one."""
        core = self._core
        if job := core.jobs.get(job_id(key)):
            if (job.submitted.key, job.spec, job.submitted.code_checksum) != (key, spec, code_checksum):
                raise ConflictError(f"the key {key!r} was used for a different job, {job.id}")
            return job
        _check_spec(spec)
        self._check_fits(spec.limits.workers)
        if len(core.active) >= core.setup.tuning.max_jobs:
            raise ConflictError(f"there are {len(core.active)} unfinished jobs already, which is the limit")
        return None

    def submit(self, now: float, key: str, spec: JobSpec, code_checksum: str, upload: str | None = None) -> Job:
        """The code must already lie under `code_key(job_id(key), upload or code_checksum)`."""
        core = self._core
        if job := self.vet(key, spec, code_checksum):
            return job
        if upload is not None and not core.uploads.claim(upload):
            raise BusyError("storing the job's code took so long that it was given up")
        core.machines.reopen()
        job = core.add_job(job_id(key), SpecRecord(key, spec, code_checksum, now, upload))
        core.outbox.note("request", key=key, action=f"submit {spec.name}", job=job.id)
        return job

    def scale(self, now: float, key: str, name: str, workers: int) -> ScaleStatus:
        """A request that cannot be met is recorded too, as refused, so that its key has one fate for good."""
        if abs(workers) >= 2**31:
            raise InvalidError(f"a job may have from 1 to {MAX_WORKERS} workers")
        keys, action = self._core.keys, f"scale {name} {workers}"
        if not self._repeats(key, action):
            job = self._writable(name)
            limits = job.record.limits
            if job.ended:
                refusal: str | None = f"the job has ended ({job.record.state})"
            elif not limits.min_workers <= workers <= limits.max_workers:
                refusal = f"{workers} is outside the job's limits of {limits.min_workers} to {limits.max_workers}"
            else:
                refusal = self._misfit(workers)
            status = ScaleStatus(key, workers, "refused" if refusal else "queued", refusal or "", now)
            if refusal is None:
                keys.conclude(now, job, "refused", f"replaced by a later request, for {workers} workers")
                job.record.pinned, job.record.request = workers, key
                job.diary.decide(now, "request", f"pinned at {workers} workers")
            keys.add(key, KeyRecord(action, now, job.id, status))
            self._changed(now, job)
        scale = keys.known[key].scale
        assert scale is not None
        return scale

    def unpin(self, now: float, key: str, name: str) -> Job:
        if job := self._repeated(key, action := f"unpin {name}"):
            return job
        job = self._unfinished(name)
        self._core.keys.conclude(now, job, "refused", "the job was unpinned first")
        job.record.pinned = None
        job.diary.decide(now, "request", "unpinned: its policy chooses its size again")
        return self._done(now, key, action, job)

    def change_limits(self, now: float, key: str, name: str, change: LimitsChange) -> Job:
        if job := self._repeated(key, action := f"limits {name} {change}"):
            return job
        job = self._unfinished(name)
        given = {field: value for field, value in structs.asdict(change).items() if value is not None}
        limits, pinned = structs.replace(job.record.limits, **given), job.record.pinned
        _check_limits(limits, job.spec.blocks)
        if pinned is not None and not limits.min_workers <= pinned <= limits.max_workers:
            raise ConflictError(f"the job is pinned at {pinned} workers, outside these limits; unpin it first")
        job.record.limits = limits
        text = f"{limits.min_workers} to {limits.max_workers} workers, and a stretch of {limits.stretch:g}"
        job.diary.decide(now, "request", f"its limits are now {text}")
        return self._done(now, key, action, job)

    def suspend(self, now: float, key: str, name: str) -> Job:
        if job := self._repeated(key, action := f"suspend {name}"):
            return job
        job = self._unfinished(name)
        job.suspend(now)
        return self._done(now, key, action, job)

    def resume(self, now: float, key: str, name: str) -> Job:
        if job := self._repeated(key, action := f"resume {name}"):
            return job
        job = self._unfinished(name)
        job.resume(now, "resumed on request")
        self._core.machines.reopen()
        return self._done(now, key, action, job)

    def cancel(self, now: float, key: str, name: str) -> Job:
        """A job that has ended stays as it ended."""
        if job := self._repeated(key, action := f"cancel {name}"):
            return job
        job = self._writable(name)
        if not job.ended:
            job.end(now, "cancelled")
        return self._done(now, key, action, job)

    def drain(self, now: float, key: str, machine: str) -> None:
        """Needs no record of its key: nothing undoes a drain, so a repeat changes nothing."""
        core = self._core
        known = core.ledger.machines.get(machine)
        if known is None:
            raise UnknownError(f"there is no machine {machine!r}")
        at, reason = now * core.setup.speed, "an operator asked for it"
        (core.ledger.drain if machine in core.machines.serving() else core.ledger.lost)(at, machine, reason)
        core.machines.stirred = True
        core.outbox.note("request", key=key, action=f"drain {machine}", job=None)

    def change_pool(self, now: float, key: str, change: PoolChange) -> None:
        core = self._core
        if self._repeats(key, action := f"pool {change}"):
            return
        self._check_backlog(CLUSTER)
        limits = core.machines.limits
        cap = limits.max_machines if change.max_machines is None else change.max_machines
        floor = limits.spare_machines if change.spare_machines is None else change.spare_machines
        if not 0 <= cap <= MAX_MACHINES:
            raise InvalidError(f"max_machines must be from 0 to {MAX_MACHINES}, not {cap}")
        if floor < 0 or (change.spare_machines is not None and floor > cap):
            raise InvalidError(f"spare_machines must be from 0 to max_machines ({cap}), not {floor}")
        core.machines.reopen()
        core.machines.set_limits(change.max_machines, change.spare_machines)
        core.keys.add(key, KeyRecord(action, now))

    def tear_down(self, now: float, key: str) -> list[str]:
        """Cancels every job that is not suspended, and releases every machine. New work opens the pool again."""
        core = self._core
        if self._repeats(key, "teardown"):
            return []
        self._check_backlog(CLUSTER)
        jobs = [job for job in core.active.values() if job.record.state != "suspended"]
        for job in jobs:
            job.end(now, "cancelled")
            core.review(now, job)
        core.machines.tear_down(now)
        core.keys.add(key, KeyRecord("teardown", now))
        core.outbox.defer(CLUSTER)
        return [job.id for job in jobs]

    def _repeats(self, key: str, action: str) -> bool:
        record = self._core.keys.known.get(key)
        if record and record.action != action:
            raise ConflictError(f"the key {key!r} was used for a different request: {record.action}")
        if record:
            self._core.outbox.note("repeat", key=key)
        return record is not None

    def _repeated(self, key: str, action: str) -> Job | None:
        return self.find(self._core.keys.known[key].job or "") if self._repeats(key, action) else None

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

    def _done(self, now: float, key: str, action: str, job: Job) -> Job:
        self._core.keys.add(key, KeyRecord(action, now, job.id))
        self._changed(now, job)
        return job

    def _changed(self, now: float, job: Job) -> None:
        job.stirred = True
        job.save()
        self._core.review(now, job)

    def _misfit(self, workers: int) -> str | None:
        cap, slots = self._core.machines.limits.max_machines, self._core.setup.pool.slots_per_machine
        # A cap of 0 only holds the pool shut for a while, so work may queue behind it.
        if cap and workers > cap * slots:
            return f"{workers} workers cannot fit in the cap of {cap} machines with {slots} slots each"
        return None

    def _check_fits(self, workers: int) -> None:
        if misfit := self._misfit(workers):
            raise InvalidError(misfit)


def _check_spec(spec: JobSpec) -> None:
    if not 0 < len(spec.name) <= MAX_NAME_CHARS or not spec.name.isprintable() or re.search(r"/|^\.\.?$", spec.name):
        raise InvalidError(
            f"a job's name is 1 to {MAX_NAME_CHARS} printable characters with no slash: {spec.name[:200]!r}"
        )
    if not 1 <= spec.blocks <= MAX_BLOCKS:
        raise InvalidError(f"blocks must be from 1 to {MAX_BLOCKS}, not {spec.blocks}")
    if not 0 < spec.stall_s < math.inf:
        raise InvalidError(f"stall_s must be above 0, not {spec.stall_s}")
    _check_limits(spec.limits, spec.blocks)
    try:
        make_policy(spec.policy, spec.policy_options)
        size = len(msgspec.msgpack.encode(spec))
    except ValueError as error:
        raise InvalidError(str(error)) from None
    except OverflowError:
        raise InvalidError("a whole number among the job's parameters does not fit in 64 bits") from None
    if size > MAX_SPEC_BYTES:
        raise InvalidError(f"the job's parameters take {size} bytes, over the limit of {MAX_SPEC_BYTES}; ship a file")


def _check_limits(limits: Limits, blocks: int) -> None:
    if not 1 <= limits.min_workers <= limits.workers <= limits.max_workers:
        raise InvalidError(
            f"the fixed size ({limits.workers}), which sets the job's promised time, must lie from min_workers"
            f" ({limits.min_workers}, at least 1) to max_workers ({limits.max_workers}); `scale` can pin a size"
        )
    if limits.max_workers > min(blocks, MAX_WORKERS):
        raise InvalidError(
            f"max_workers ({limits.max_workers}) may be at most the number of blocks ({blocks}), and {MAX_WORKERS}"
        )
    if not 1 <= limits.stretch <= 100:
        raise InvalidError(f"stretch must be from 1 to 100, not {limits.stretch}")
