"""Builds the API's views of the controller's state.

A view is a copy, so a response can wait for its commit while the core moves on.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Literal, TypeVar

from msgspec import structs

from ebbtide.arithmetic.fingerprint import parts, without
from ebbtide.autoscale.policy import Recommendation
from ebbtide.base.job_ids import plain_id
from ebbtide.base.work import Work, each
from ebbtide.control.core import summaries
from ebbtide.control.core.archiver import LINGER_S
from ebbtide.control.core.callers import OPERATOR, Caller, Right
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import edits
from ebbtide.control.core.records import UserRecord
from ebbtide.directory.shared_folder import is_read_only
from ebbtide.job.spec import JobSpec
from ebbtide.protocol import api
from ebbtide.scheduler.ledger_records import Machine, State

TaskState = Literal["joining", "member", "leaving", "lost"]
S = TypeVar("S", bound=api.JobSummary)


def summary(core: Controller, now: float, job: Job) -> api.JobSummary:
    return summaries.summary(core.accounts, core.storage, now, job)


def shown_to(core: Controller, caller: Caller, job: S) -> S:
    """A job's summary or status. If the caller may only see the job, all that could quote its code or data is cut."""
    if caller.may(Right.READ, job):
        return job if caller.may(Right.STEER, job) else structs.replace(job, how_to_resume=None)
    live = core.active.get(job.id)
    reason = summaries.size_reason(live) if live and not live.is_stopped else ""
    if job.awaits and job.state == "queued" and live:
        reason = summaries.obstacle(live) or reason  # the job has not run, so this quotes nothing of it
    cut: dict[str, object] = {"reason": reason, "late": job.late and "late", "how_to_resume": None, "unsavable": None}
    if isinstance(job, api.JobStatus):
        cut |= {"spec": outline(job.spec), "error": None, "save_trouble": None, "request": None, "edit": None}
        cut["copy_trouble"] = None
    return structs.replace(job, is_outline=True, **cut)


def outline(spec: JobSpec) -> JobSpec:
    return JobSpec(spec.name, "", {}, spec.blocks, spec.limits, spec.policy)


def status(core: Controller, now: float, job: Job) -> api.JobStatus:
    request, origin, save_s = core.keys.request_of(job), job.submitted.origin, job.context.save_every_s
    copy = copy if (copy := job.work.copy) and len(job.copies.emptied) <= copy.spares else None
    return api.JobStatus(
        **structs.asdict(summary(core, now, job)),
        spec=structs.replace(job.spec, folders=job.files.folders, unsaved=list(job.files.unsaved)),
        is_read_only=is_read_only(job.files.folders, job.spec.blocks, job.context.shared),
        term=job.record.term,
        phase=job.attempt.phase,
        machines=dict(job.tasks.member_slots),
        error=job.record.error,
        save_trouble=trouble.text if (trouble := job.attempt.save_trouble) else job.context.turns.delay(now, job.id),
        is_store_full=job.attempt.is_store_full,
        copied=copy.ref.iteration if copy else None,
        copy_s=copy.took_s if copy else None,
        copy_trouble=job.attempt.copy_trouble,
        request=request and scale_status(job, request),
        edit=edits.status(job, len(job.record.edits)) if job.record.edits else None,
        shadow_s=job.record.shadow_s,
        fixed_machine_minutes=core.accounts.fixed_minutes(job),
        is_too_short=job.is_too_short(now),
        from_job=job.submitted.from_job,
        files_from=job.submitted.files_from and plain_id(job.submitted.files_from),
        origin=api.Origin(origin.iteration, origin.stopped) if origin else None,
        arithmetic=parts(without(job.record.arithmetic, job.work.unused_libraries)),
        slowed_save_s=save_s if job.has_tasks and save_s > job.context.tuning.save_every_s else None,
    )


def scale_status(job: Job | None, request: api.ScaleStatus) -> api.ScaleStatus:
    """The status of a scaling request. For a queued one, the reason is whatever holds it up now."""
    request = structs.replace(request, key=api.plain_key(request.key))
    if job is None or request.state != "queued":
        return request
    return structs.replace(request, reason=summaries.obstacle(job) or "waiting for the allocator's next pass")


def explanation(core: Controller, now: float, job: Job, decisions: list[api.Decision]) -> api.Explanation:
    growing, shrinking = _why_not(job, grow=True), _why_not(job, grow=False)
    return api.Explanation(status(core, now, job), _why_this_size(job), growing, shrinking, decisions)


def tasks(core: Controller, job: Job) -> list[api.TaskView]:
    views = []
    present = {*job.tasks.members, job.tasks.record.in_charge}
    newest = job.tasks.record.assignment
    named = {*newest.workers, newest.coordinator} if newest and job.tasks.in_flight else present
    if job.attempt.phase == "switching":  # the new map is reported before the newcomers have their ranks
        present -= _newcomers(job)
    for number, task in job.tasks.by_number.items():
        state: TaskState = "leaving" if number not in named else "member" if number in present else "joining"
        found = core.agents.status(task.machine, job.full_id, number)
        host, pid = core.agents.host(task.machine), found.pid if found else 0
        views.append(api.TaskView(number, task.role, task.machine, host, pid, state if task.lost is None else "lost"))
    return views


def _newcomers(job: Job) -> set[int]:
    """The workers that the assignment in flight has added."""
    tasks, newest = job.tasks, job.tasks.record.assignment
    if newest is None or not tasks.in_flight:
        return set()
    return {number for number in newest.workers if tasks.by_number[number].named_by == newest.number}


def handoff(core: Controller, job: Job) -> api.HandoffView | None:
    assignment = job.tasks.record.assignment
    if assignment is None or job.attempt.phase not in ("preparing", "switching"):
        return None
    parties = sorted((task for task in tasks(core, job) if task.state != "lost"), key=lambda s: s.state == "member")
    sizes = job.size, job.size
    if job.tasks.in_flight:
        sizes = job.tasks.held.total() - len(_newcomers(job)), len(assignment.workers)
    return api.HandoffView(
        job.id, job.spec.name, job.record.term, assignment.number, job.attempt.phase, *sizes, parties
    )


def log_ended(core: Controller, now: float, job: Job) -> bool:
    """Whether no more lines can come. An agent sends a task's last lines before it stops listing the task."""
    if job.record.ended_at is None:
        return False
    agents = filter(None, map(core.agents.known.get, job.restarts.former_slots))
    return now - job.record.ended_at > LINGER_S or not any(task.job == job.full_id for a in agents for task in a.tasks)


def machine(core: Controller, known: Machine, caller: Caller = OPERATOR) -> api.MachineView:
    """Its totals count every job, but it names only those that the caller may see."""
    jobs: Counter[str] = Counter()
    for order in core.agents.ordered(known.id):
        jobs[plain_id(order.job)] += order.role == "worker"
    is_silent = known.state is State.UP and known.id not in core.ledger.reachable
    return api.MachineView(
        id=known.id,
        state=known.state.value,
        host=core.agents.host(known.id) or None,
        slots=known.slots,
        used=jobs.total(),
        jobs={job: workers for job, workers in jobs.items() if caller.may(Right.SEE, core.jobs[job])},
        launched_at=known.launched_at / core.setup.speed,
        draining=known.state is State.DRAINING,
        reason="its agent is silent, so it may be gone" if is_silent else known.reason,
        arithmetic=parts(known.arithmetic),
        claimed=sum(workers * core.jobs[job].tasks.share for job, workers in jobs.items()),
        copies_bytes=agent.kept_bytes if (agent := core.agents.known.get(known.id)) else 0,
        busy=None if is_silent else _busy(core, known.id),
        offer=str(known.offer) if known.offer.slots and len(core.ledger.settings.choices) > 1 else "",
    )


def _busy(core: Controller, machine: str) -> float | None:
    return agent.busy if (agent := core.agents.known.get(machine)) else None


def machines(core: Controller, caller: Caller = OPERATOR) -> Work[list[api.MachineView]]:
    views = yield from each(lambda known: machine(core, known, caller), core.ledger.machines.values())
    return [view for view in views if view.state != State.GONE]


def users(core: Controller, records: Mapping[str, UserRecord]) -> list[api.User]:
    cores = defaultdict[str, list[float]](list)
    for job in core.active.values():
        cores[job.owner].append(job.tasks.slots)
    return [
        api.User(name, record.role, record.max_cores, record.serial is None, len(cores[name]), math.fsum(cores[name]))
        for name, record in sorted(records.items())
    ]


def machines_left(core: Controller) -> list[str]:
    return [*core.ledger.machines, *map(api.unanswered_launch, core.ledger.launches)]


def fleet(
    core: Controller, now: float, limit: int | None = None, text: str = "", caller: Caller = OPERATOR
) -> Work[api.Fleet]:
    """Each list has at most `limit` jobs, of those whose name, id, state or owner contains the lower-case `text`."""
    ledger, by_state, at = core.ledger, core.ledger.by_state, now * core.setup.speed

    active, running, waiting = list(core.active.values()), 0, 0
    ranks: dict[Job, tuple[float, bool]] = {}
    queue = []
    for job in active:
        state = job.record.state
        waits = state == "queued" or bool(job.sizing.wait and job.wanted > summaries.workers(job))
        running, waiting = running + (state == "running"), waiting + waits
        if caller.may(Right.SEE, job) and (not text or text in f"{job.spec.name} {job.id} {state} {job.owner}".lower()):
            ranks[job] = math.inf if (slack_s := job.slack_s(now)) is None else slack_s, not _has_started(job)
            queue += [job] * waits
        yield
    jobs = sorted(ranks, key=ranks.__getitem__)
    queue.sort(key=lambda job: job.place.number if job.place else math.inf)
    omitted = len(queue[limit:] + jobs[limit:]) if limit is not None else 0
    queue, jobs = queue[:limit], jobs[:limit]
    shown = dict(
        (
            yield from each(
                lambda job: (job, shown_to(core, caller, summary(core, now, job))), dict.fromkeys(jobs + queue)
            )
        )
    )
    sample, serving = core.fleet_sample(now), [ledger.machines[machine] for machine in core.machines.serving()]
    unjudged = core.accounts.unjudged_minutes(now, core.jobs.values()) + core.archiver.totals.unjudged_minutes
    return api.Fleet(
        **structs.asdict(sample),
        speed=core.setup.speed,
        limits=core.machines.limits,
        draining=len(by_state[State.DRAINING]),
        queued_machines=len(by_state[State.QUEUED]),
        slots=sum(known.slots for known in serving),
        slots_busy=sum(known.slots * (_busy(core, known.id) or 0.0) for known in serving),
        boot_s=ledger.boot_s,
        trouble=ledger.trouble(at),
        queue=[shown[job] for job in queue],
        jobs=[shown[job] for job in jobs],
        unfinished=len(active),
        running=running,
        waiting=waiting,
        omitted=omitted,
        is_too_short=0 < sample.fixed_machine_minutes <= 2 * unjudged,
    )


def started_fleet(core: Controller, now: float) -> Work[api.Fleet]:
    """The fleet without the jobs that have never run, of which there may be very many."""
    return fleet(core, now, sum(map(_has_started, core.active.values())))


def _has_started(job: Job) -> bool:
    return job.record.launched_at is not None or job.record.started_at is not None


def _why_this_size(job: Job) -> str:
    if job.ended or not job.has_tasks:
        return f"it has no workers: it is {job.record.state}"
    limits, assignment = job.record.limits, job.tasks.record.assignment
    bounds = f"fixed size {limits.workers}, limits {limits.min_workers} to {limits.max_workers}"
    granted = len(assignment.workers) if assignment else 0
    need = job.tasks.record.need
    cores = "" if need is None else f" that need {need:.1f} shared cores"
    return f"{job.size} workers{cores} ({bounds}); it was last granted {granted}: {job.tasks.record.reason}"


def _why_not(job: Job, grow: bool) -> str:
    record, advice, size = job.record, job.sizing.recommendation, job.size
    if job.ended:
        return f"it is {record.state}"
    if not job.tasks.members:
        return summaries.obstacle(job) or "it has not started"
    if job.wanted > size if grow else job.wanted < size:
        return f"it wants {job.wanted} workers: {summaries.obstacle(job) or 'the allocator has yet to answer'}"
    if record.pinned:
        return f"it is pinned at {record.pinned} workers"
    if advice and advice.sharing and advice.load and job.tasks.record.need is not None:
        return _what_load_leads_to(advice, grow)
    if size >= record.limits.max_workers if grow else size <= record.limits.min_workers:
        return f"it is at its {'maximum' if grow else 'minimum'} of {size} workers"
    if advice is None:
        return "its load has not been measured yet"
    name, threshold = ("upper", advice.upper) if grow else ("lower", advice.lower)
    side = "above" if advice.load > threshold else "below" if advice.load < threshold else "at"
    figures = (
        f"load {advice.load:.2f} is {side} the {name} threshold {threshold:.2f}, with {advice.slack_s:.1f} s of slack"
    )
    return f"{figures}; {job.spec.policy} says: {advice.reason}"


def _what_load_leads_to(advice: Recommendation, grow: bool) -> str:
    """For a job that shares cores. It keeps its workers, and it is the machines under it that come and go."""
    load = f"its machines' load, {advice.load:.2f}, is"
    if grow and advice.load > advice.upper:
        then = "workers move to machines with room, and one is launched if there is none"
        return f"{load} above the upper threshold, {advice.upper:.2f}, so {then}"
    if grow:
        return f"{load} not above the upper threshold, {advice.upper:.2f}, so it has enough room to keep pace"
    if advice.load < advice.lower:
        return f"{load} below the lower threshold, {advice.lower:.2f}, so a machine is emptied if the others have room"
    return f"{load} not below the lower threshold, {advice.lower:.2f}, so it has no machine to spare"
