"""Routes that read or change one existing job."""

import struct
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar

from msgspec import structs

from ebbtide.base.job_ids import plain_id
from ebbtide.control.core import views
from ebbtide.control.core.callers import Right
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_log import LogSnapshot, lines_after
from ebbtide.control.core.requests.refusals import RECORDED_REFUSALS, DeletedError, UnknownError
from ebbtide.control.shell.call import Call
from ebbtide.protocol import api

_CANCEL_MARGIN_S = 4.0
T = TypeVar("T")

_STORE_LOG_S = 2.0  # then lines are shown though neither store has taken them
_NEXT_POLL_S = 2.0


async def status(call: Call) -> api.JobStatus:
    """Gives the job's status. `wait` holds the answer until the job ends."""
    job = call.job
    if call.wait_s:
        job.readers.followed_until = max(job.readers.followed_until, call.now + call.wait_s + _NEXT_POLL_S)
    await call.leader.until(job.id, lambda: job.ended, call.wait_s)
    core, leader = call.core, call.leader
    is_plain = leader.is_certain and not call.wait_s and call.caller.may(Right.READ, job)
    if is_plain and core.jobs.get(job.id) is job and (found := core.as_recorded(leader.now(), job, call.now)):
        shown = structs.replace(views.status(core, *found), stored_bytes=core.storage.bytes_of(job))
        return views.shown_to(core, call.caller, shown)
    shown = call.status(job)
    await leader.committed(job.id)
    return shown


async def logs(call: Call) -> api.Logs:
    """Gives the newest part of the log. Pass `next` as `after` until `ended`. Takes `wait`."""
    job, after = call.job, int(call.number("after", 0))

    def log_ended() -> bool:
        return views.log_ended(call.core, call.now, job)

    def has_new_lines() -> bool:
        return bool(lines_after(job.log.lines, after))

    async def stored() -> None:
        long_logs = call.leader.long_logs
        await call.leader.until(job.id, lambda: not job.log.awaits_store or long_logs.is_failing, _STORE_LOG_S, 0.05)

    deadline = call.now + call.wait_s
    await call.leader.until(job.id, lambda: job.ended or has_new_lines(), call.wait_s)
    await call.leader.until(job.id, lambda: log_ended() or has_new_lines(), deadline - call.now, call.core.tick_s)
    await stored()  # a new leader may have a gap to fill
    is_over = log_ended()
    lines = lines_after(job.log.lines if job.record.archive is None else (await _whole_log(call, job)).lines, after)
    if lines and job.log.has_unsaved_lines:  # an archived job's copy must write nothing
        await call.leader.apply(lambda _: job.log.save_lines() if call.core.jobs.get(job.id) is job else None)
        await stored()
    checkpoint = job.work.readable[0].key if job.work.readable else ""
    copy, after = job.record.copy.ref.key if job.record.copy else "", lines[-1][0] if lines else after
    return api.Logs([line for _, line in lines], after, is_over, checkpoint, copy, bool(job.attempt.unsavable))


async def explain(call: Call) -> api.Explanation:
    """Says why the job has its size."""
    job = call.job
    if not call.caller.may(Right.READ, job):
        return api.Explanation(outline := call.status(job), outline.reason, "", "", [])
    decisions = (await _whole_log(call, job)).decisions
    return views.explanation(call.core, call.now, job, decisions)


async def series(call: Call) -> api.Series:
    """Gives its load, size, slack and saves over time."""
    job = call.job
    spec = job.spec if call.caller.may(Right.READ, job) else views.outline(job.spec)
    return api.Series(spec, call.core.setup.speed, (await _whole_log(call, job)).samples)


async def resizes(call: Call) -> list[api.Resize]:
    """Lists its resizes, with their pauses and reasons."""
    return (await _whole_log(call, call.job)).resizes


async def tasks(call: Call) -> list[api.TaskView]:
    """Lists its workers and coordinators."""
    return views.tasks(call.core, call.job)


async def ranks(call: Call) -> api.Ranks:
    """Gives each rank's CPU, memory and waits."""
    tasks, (at, table), found = call.job.tasks.by_number, call.job.tasks.rank_use, []
    for rank, (task, memory_bytes, cpu, busy, core_wait) in enumerate(struct.iter_unpack("<5f", table)):
        machine = tasks[int(task)].machine if task in tasks else ""
        waiting, core_wait = (round(min(max(part, 0.0), 1.0), 3) for part in (1 - busy, core_wait))
        found.append(
            api.RankView(rank, int(task), machine, int(memory_bytes), round(max(cpu, 0.0), 3), waiting, core_wait)
        )
    return api.Ranks(found, call.now - at if found else 0.0)


async def scale(call: Call) -> api.ScaleStatus:
    """Pins the job at `{workers}`."""
    key, wait_s, body = call.key, call.wait_s, await call.body(api.Scale)
    await apply_to_job(call, lambda now: call.commands.scale(now, key, call.name, body.workers))
    return await _scale_status(call, key, wait_s)


async def scale_status(call: Call) -> api.ScaleStatus:
    """Says whether that request is `queued`, `granted` or `refused`. Takes `wait`."""
    return await _scale_status(call, api.scoped_key(call.caller.name, call.request.match_info["key"]), call.wait_s)


async def limits(call: Call) -> api.JobStatus:
    """Changes any of `spec.limits` but `workers` and `preemptible`."""
    key, change = call.key, await call.body(api.LimitsChange)
    return await _changed(call, lambda now: call.commands.change_limits(now, key, call.name, change))


async def resume(call: Call) -> api.JobStatus:
    """Queues a stopped job again, with any of `{max_time_s, max_cost, new_arithmetic, folders, unsaved}`."""
    key, change = call.key, await call.body(api.Resume) if call.request.body_exists else api.Resume()
    awaited: Sequence[str] = ()
    with suppress(*RECORDED_REFUSALS):  # the command refuses too, and records that
        awaited = list(map(plain_id, (await call.find(call.name)).record.awaits))
    return await _changed(call, lambda now: call.commands.resume(now, key, call.name, change), awaited)


async def cancel(call: Call) -> api.JobStatus:
    """Saves the job and ends it, or with `{now: true}` only ends it. A long save goes on after the answer."""
    body = await call.body(api.Cancel) if call.request.body_exists else api.Cancel()
    try:
        job = await apply_to_job(call, lambda now: call.commands.cancel(now, call.key, call.name, save=not body.now))
    except DeletedError as deleted:
        return deleted.answer
    await call.leader.until(job.id, lambda: job.record.stop_cause != "cancel", api.CANCEL_S + _CANCEL_MARGIN_S)
    return call.status(job)


async def unpin(call: Call) -> api.JobStatus:
    """Hands the job's size back to its policy."""
    return await _changed(call, lambda now: call.commands.unpin(now, call.key, call.name))


async def suspend(call: Call) -> api.JobStatus:
    """Saves the job and frees its workers."""
    return await _changed(call, lambda now: call.commands.suspend(now, call.key, call.name))


async def share(call: Call) -> api.JobStatus:
    """Sets `{user, allow}`, where `allow` is `read`, `steer`, `delete` or `null`."""
    key, asked = call.key, await call.body(api.Share)

    def carry_out(now: float) -> Job:
        job = call.commands.share(now, key, call.name, asked)
        call.leader.check_open_calls(call.request)
        return job

    return await _changed(call, carry_out)


async def delete(call: Call) -> api.Deletion:
    """Deletes an ended job, even a damaged one. `wait` holds the answer until its space is free."""
    key, wait_s, commands, retention = call.key, call.wait_s, call.commands, call.core.retention
    job = await call.resolve([call.name], lambda now, found: commands.delete(now, key, call.name, *found.values()))
    await call.leader.until(
        job, lambda: not retention.has_objects(job) or bool(retention.erasures.denial), wait_s, every_s=1.0
    )
    erased = not retention.has_objects(job)
    return api.Deletion(job, erased, None if erased else retention.erasures.denial)


async def apply_to_job(call: Call, change: Callable[[float], T], others: Sequence[str] = ()) -> T:
    """Runs a command on the job in the path. A repeated idempotency key may refer to an older job of that name."""
    earlier = call.core.keys.known.get(call.key)
    return await call.apply([*([earlier.job] if earlier and earlier.job else []), call.name, *others], change)


async def _changed(call: Call, change: Callable[[float], Job], others: Sequence[str] = ()) -> api.JobStatus:
    try:
        return await apply_to_job(call, lambda now: views.status(call.core, now, change(now)), others)  # as kept
    except DeletedError as deleted:
        return deleted.answer


async def _whole_log(call: Call, job: Job) -> LogSnapshot:
    old_key, log = job.record.archive, job.log.snapshot()
    return await call.stored(lambda: call.leader.catalogue.whole_log(old_key, log)) if old_key else log


async def _scale_status(call: Call, key: str, wait_s: float) -> api.ScaleStatus:
    record = call.core.keys.known.get(key)
    if record is None or record.scale is None:
        raise UnknownError(f"there is no scaling request with the key {key!r:.200}")
    if record.scale.state != "queued":  # its job may have been deleted since
        return views.scale_status(None, record.scale)
    job = await call.find(record.job or "")
    await call.leader.until(job.id, lambda: record.scale is None or record.scale.state != "queued", wait_s)
    return views.scale_status(job, record.scale)
