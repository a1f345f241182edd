"""Takes the loads that a job reports to its policy, which recommends a size."""

from msgspec import structs

from ebbtide.autoscale.policy import Situation
from ebbtide.control.core.failure_detector import SWAMPED_PACE_S
from ebbtide.control.core.job import Job
from ebbtide.model.load import Load
from ebbtide.model.reference import with_reference
from ebbtide.protocol.control import Broken
from ebbtide.store.chunks import with_parity
from ebbtide.transport.traffic import SLOW_BYTES_PER_S

# At most this share of the time that a job may lose is kept for storing its end, or a young job would seem far behind.
_ENDING_SHARE = 0.5
_CHEAP_ROLLBACK_S = 90.0  # of iterations as slow as the link makes them. Even small ranks would take as long to move


def update_load(job: Job, now: float, load: Load) -> None:
    """Runs the job's policy if it is due. For a job that has just completed, records whether it was late."""
    record, context = job.record, job.context
    load = with_reference(load, record.limits, context.speed, record.state == "completed")
    job.tasks.mark_baseline(now, record.shadow_s)
    if load.baseline_s > record.shadow_s:
        packing, kept = context.fixed_packing(job), record.shadow_s / load.baseline_s
        record.fixed_packing = kept * (record.fixed_packing or packing) + (1 - kept) * packing
    record.shadow_s = load.baseline_s
    if load.state_bytes > 0 and (workers := job.size):
        job.room.expected_bytes = workers * with_parity(load.state_bytes // workers)
    if record.state == "completed":
        with job.outbox.containing(f"job {job.id}"):  # a faulty load must not undo the completion
            record.late = job.lateness_under(now, load)
        if record.late:
            job.log.event(now, "late", record.late)
        return
    if behind_slow_links := sorted(context.slow_links.machines.intersection(job.tasks.member_slots)):
        load = structs.replace(load, slow_machines=sorted({*load.slow_machines, *behind_slow_links}))
        _abandon_slow_links(job, load, behind_slow_links)
    is_due = job.sizing.is_due(now, load, context.speed, context.heartbeats.job_interval_s)
    if context.detector.is_swamped(now):
        is_due = now - max(job.sizing.decided_at, context.detector.began_at) >= SWAMPED_PACE_S
    if is_due and record.state == "running" and job.tasks.members:
        _run_policy(job, now, load)


def _abandon_slow_links(job: Job, load: Load, machines: list[str]) -> None:
    """A move would take the ranks through the slow link. So a job that is granted one goes back without them instead.

    It does not if that would undo more work than the move could save.
    """
    record, tasks, newest = job.record, job.tasks, job.work.newest
    if record.state != "running" or record.ran_untraced or not (left := sorted(set(machines) - tasks.assigned.keys())):
        return
    share = sum(tasks.member_slots[machine] for machine in left) / tasks.member_slots.total()
    move_s = share * load.state_bytes / SLOW_BYTES_PER_S * job.context.speed  # at the very least
    if (record.iteration - (newest.iteration if newest else 0)) * load.iteration_s <= max(move_s, _CHEAP_ROLLBACK_S):
        job.attempt.mark_broken(Broken(f"the network link of {' and '.join(left)} is too slow for its ranks to move"))


def _run_policy(job: Job, now: float, load: Load) -> None:
    record, context, before = job.record, job.context, job.wanted
    allowed_s = (record.limits.stretch - 1) * load.baseline_s
    situation = Situation(
        now=now * context.speed,
        elapsed_s=job.time_s(now) * context.speed,
        limits=job.limits_within_memory,
        size=job.size,
        asked=before,
        boot_s=context.boot_s(),
        slot_memory_bytes=context.sizes.slot_memory_bytes * job.width,
        reserved_bytes=job.spec.rank_bytes * job.spec.blocks,
        may_lend=job.width == 1,
        admit_by_load=context.admit_by_load,
        need=job.tasks.record.need,
        machines_load=job.sizing.machines_load if job.tasks.record.need else None,
        ranks=job.spec.blocks,
        speed=context.speed,
        round_trip_s=context.agents.round_trip_s * context.speed,
        ending_s=min(job.sizing.ending_s * context.speed, _ENDING_SHARE * allowed_s),
    )
    if situation.need is not None:
        job.tasks.charge_borrowed(now, load.used_s / context.speed)
    # A faulty policy or load must not undo a checkpoint that came in the same report. The job keeps its size.
    with job.outbox.containing(f"job {job.id}"):
        record.memory_floor = situation.memory_floor(load)
        job.sizing.decide(now, load, situation, None if record.pinned else job.log)
        record.late = job.lateness(now, foretell=False)  # for the next leader, until the job reports to it
    if job.wanted != before:
        context.request_pass()
    if load.iterations and job.log.sample_due(now, context.speed, load.work_s):
        job.sample(now)
