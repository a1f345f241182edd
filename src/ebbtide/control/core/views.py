"""The state as the API shows it. A view is a copy, so it can wait for the commit that it rests on."""

from collections import Counter
from typing import Literal

from msgspec import structs

from ebbtide.arithmetic.fingerprint import parts
from ebbtide.control.core import summaries
from ebbtide.control.core.archiver import LINGER_S
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.pool.machines import Machine, State
from ebbtide.protocol import api
from ebbtide.work import Work, each

SeatState = Literal["joining", "member", "leaving", "lost"]


def summary(core: Controller, now: float, job: Job) -> api.JobSummary:
    return summaries.summary(core.accounts, core.storage, now, job)


def status(core: Controller, now: float, job: Job) -> api.JobStatus:
    request, origin, save_s = core.keys.request_of(job), job.submitted.origin, job.around.save_every_s
    return api.JobStatus(
        **structs.asdict(summary(core, now, job)),
        spec=job.spec,
        term=job.record.term,
        phase=job.phase,
        machines=dict(job.seating.member_slots),
        error=job.record.error,
        save_trouble=job.save_trouble,
        request=request and scale_status(job, request),
        shadow_s=job.record.shadow_s,
        from_job=job.submitted.from_job,
        origin=api.Origin(origin.iteration, origin.stopped) if origin else None,
        arithmetic=parts(job.record.arithmetic),
        slowed_save_s=save_s if job.seating.seats and save_s > job.around.tuning.save_every_s else None,
    )


def scale_status(job: Job, request: api.ScaleStatus) -> api.ScaleStatus:
    """A queued request gives the reason of the moment."""
    if request.state != "queued":
        return request
    return structs.replace(request, reason=summaries.obstacle(job) or "waiting for the allocator's next pass")


def explanation(core: Controller, now: float, job: Job, decisions: list[api.Decision]) -> api.Explanation:
    growing, shrinking = _why_not(job, grow=True), _why_not(job, grow=False)
    return api.Explanation(status(core, now, job), _why_this_size(job), growing, shrinking, decisions)


def seats(core: Controller, job: Job) -> list[api.SeatView]:
    seating, views = job.seating, []
    present = {*seating.members, seating.record.in_charge}
    newest = seating.record.assignment
    named = {*newest.workers, newest.coordinator} if newest and seating.in_flight else present
    for number, seat in seating.seats.items():
        state: SeatState = "leaving" if number not in named else "member" if number in present else "joining"
        found = core.agents.status(seat.machine, job.id, number)
        host, pid = core.agents.host(seat.machine), found.pid if found else 0
        views.append(api.SeatView(number, seat.role, seat.machine, host, pid, state if seat.lost is None else "lost"))
    return views


def handoff(core: Controller, job: Job) -> api.Handoff | None:
    assignment = job.seating.record.assignment
    if assignment is None or job.phase not in ("preparing", "switching"):
        return None
    parties = sorted((seat for seat in seats(core, job) if seat.state != "lost"), key=lambda s: s.state == "member")
    to_workers = len(assignment.workers) if job.seating.in_flight else job.size
    return api.Handoff(
        job.id, job.spec.name, job.record.term, assignment.number, job.phase, job.size, to_workers, parties
    )


def log_ended(core: Controller, now: float, job: Job) -> bool:
    """An agent sends a seat's last lines before it stops listing the seat."""
    if job.record.ended_at is None:
        return False
    agents = filter(None, map(core.agents.known.get, job.former))
    return now - job.record.ended_at > LINGER_S or not any(seat.job == job.id for a in agents for seat in a.seats)


def stored_bytes(core: Controller) -> int:
    return core.archiver.totals.stored_bytes + sum(core.storage.bytes_of(job) or 0 for job in core.jobs.values())


def machine(core: Controller, known: Machine) -> api.MachineView:
    jobs: Counter[str] = Counter()
    for order in core.agents.ordered(known.id):
        jobs[order.job] += order.role == "worker"
    return api.MachineView(
        id=known.id,
        state=known.state.value,
        host=core.agents.host(known.id) or None,
        slots=known.slots,
        used=jobs.total(),
        jobs=dict(jobs),
        launched_at=known.launched_at / core.setup.speed,
        draining=known.state is State.DRAINING,
        reason=known.reason,
        arithmetic=parts(known.arithmetic),
        claimed=sum(workers * core.jobs[job].seating.share for job, workers in jobs.items()),
    )


def machines(core: Controller) -> Work[list[api.MachineView]]:
    views = yield from each(lambda known: machine(core, known), core.ledger.machines.values())
    return [view for view in views if view.state != State.GONE]


def machines_left(core: Controller) -> list[str]:
    launches = [f"launch {token}, which the cloud has not answered" for token in core.ledger.launches]
    return [*core.ledger.machines, *launches]


def fleet(core: Controller, now: float) -> Work[api.Fleet]:
    ledger, by_state, at = core.ledger, core.ledger.by_state, now * core.setup.speed
    active = dict(core.active)
    jobs = yield from each(lambda job: summary(core, now, job), active.values())
    return api.Fleet(
        **structs.asdict(core.fleet_sample(now)),
        speed=core.setup.speed,
        limits=core.machines.limits,
        draining=len(by_state[State.DRAINING]),
        slots=sum(ledger.machines[machine].slots for machine in core.machines.serving()),
        boot_s=ledger.boot_s,
        trouble=ledger.trouble(at),
        queue=[job for job in jobs if job.state == "queued" or active[job.id].sizing.wait],
        jobs=sorted(jobs, key=lambda job: (job.slack_s is None, job.slack_s)),
    )


def _why_this_size(job: Job) -> str:
    if job.ended or not job.seating.seats:
        return f"it has no workers: it is {job.record.state}"
    limits, assignment = job.record.limits, job.seating.record.assignment
    bounds = f"fixed size {limits.workers}, limits {limits.min_workers} to {limits.max_workers}"
    granted = len(assignment.workers) if assignment else 0
    claim = job.seating.record.claim
    cores = "" if claim is None else f" on a claim of {claim:.1f} cores"
    return f"{job.size} workers{cores} ({bounds}); it was last granted {granted}: {job.seating.record.reason}"


def _why_not(job: Job, grow: bool) -> str:
    record, wish, size = job.record, job.sizing.wish, job.size
    if job.ended:
        return f"it is {record.state}"
    if not job.seating.members:
        return summaries.obstacle(job) or "it has not started"
    if job.wanted > size if grow else job.wanted < size:
        return f"it wants {job.wanted} workers: {summaries.obstacle(job) or 'the allocator has yet to answer'}"
    if record.pinned:
        return f"it is pinned at {record.pinned} workers"
    if size >= record.limits.max_workers if grow else size <= record.limits.min_workers:
        return f"it is at its {'maximum' if grow else 'minimum'} of {size} workers"
    if wish is None:
        return "its load has not been measured yet"
    name, threshold = ("upper", wish.upper) if grow else ("lower", wish.lower)
    side = "above" if wish.load > threshold else "below" if wish.load < threshold else "at"
    gauges = f"load {wish.load:.2f} is {side} the {name} threshold {threshold:.2f}, with {wish.slack_s:.1f} s of slack"
    return f"{gauges}; {job.spec.policy} says: {wish.reason}"
