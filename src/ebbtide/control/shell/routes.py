"""The leader's routes, as `ebbtide.protocol.api` lists them. Each returns what is to be sent as JSON."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ebbtide.control.core import records, views
from ebbtide.control.core.commands import Commands, InvalidError, UnknownError
from ebbtide.control.core.diary import Archive, lines_after
from ebbtide.control.core.job import Job
from ebbtide.control.shell import answers, ended, relay, room
from ebbtide.control.shell.call import Call, TooLargeError
from ebbtide.control.shell.origin import copy_origin, origin_bytes
from ebbtide.control.shell.turns import in_slices
from ebbtide.job import values
from ebbtide.protocol import api
from ebbtide.protocol.api import job_id
from ebbtide.store.redundancy import put_twice

_SUBMISSION_BYTES = api.MAX_CODE_BYTES * 4 // 3 + 16 * api.MAX_SPEC_BYTES
_CANCEL_MARGIN_S = 2.0

T = TypeVar("T")
Route = Callable[[Call], Awaitable[object]]


async def submit(call: Call) -> api.JobStatus:
    key, commands = call.key, call.spell.commands
    submission = await call.body(api.Submission, _SUBMISSION_BYTES)
    if len(submission.code) > api.MAX_CODE_BYTES:
        raise TooLargeError(f"the code takes {len(submission.code)} bytes, over the limit of {api.MAX_CODE_BYTES}")
    checksum = values.checksum([submission.code])
    id, spec = job_id(key), submission.spec

    def vet(now: float) -> api.JobStatus | None:
        job = commands.vet(key, spec, checksum, submission.from_job)
        return _status(call, job) if job else None

    if repeated := await call.apply([id], vet):
        return repeated
    source = None if submission.from_job is None else await call.find(submission.from_job)
    if source:
        commands.vet_source(spec, source)
    await room.check(call, 2 * len(submission.code) + (await origin_bytes(call, source) if source else 0))
    upload = await relay.upload_for(call, submission)
    await call.spell.committed()
    await call.stored(lambda: put_twice(call.spell.outside.blobs, records.code_key(id, upload), [submission.code]))
    origin, damage = await copy_origin(call, submission, source, id, upload) if source else (None, None)

    def add(now: float) -> api.JobStatus:
        job = commands.submit(now, key, spec, checksum, upload, source, origin)
        if damage:
            job.diary.remark(now, "start", f"it starts from an older checkpoint, since the newest is damaged: {damage}")
        return _status(call, job)

    return await call.apply([id], add)


async def status(call: Call) -> api.JobStatus:
    job = call.job
    await call.spell.until(job.id, lambda: job.ended, call.wait_s)
    return _status(call, job)


async def logs(call: Call) -> api.Logs:
    job, after = call.job, int(call.number("after", 0))

    def log_ended() -> bool:
        return views.log_ended(call.core, call.now, job)

    def news() -> bool:
        return bool(lines_after(job.diary.lines, after))

    deadline = call.now + call.wait_s
    await call.spell.until(job.id, lambda: job.ended or news(), call.wait_s)
    await call.spell.until(job.id, lambda: log_ended() or news(), deadline - call.now, call.core.tick_s)
    is_over = log_ended()
    lines = lines_after(job.diary.lines if job.record.archive is None else (await _archive(call, job)).lines, after)
    return api.Logs([line for _, line in lines], lines[-1][0] if lines else after, is_over)


async def explain(call: Call) -> api.Explanation:
    job = call.job
    decisions = (await _archive(call, job)).decisions
    return views.explanation(call.core, call.now, job, decisions)


async def series(call: Call) -> api.Series:
    job = call.job
    return api.Series(job.spec, call.core.setup.speed, (await _archive(call, job)).samples)


async def resizes(call: Call) -> list[api.Resize]:
    return (await _archive(call, call.job)).resizes


async def seats(call: Call) -> list[api.SeatView]:
    return views.seats(call.core, call.job)


async def scale(call: Call) -> api.ScaleStatus:
    key, body = call.key, await call.body(api.Scale)
    await _apply(call, lambda now: call.spell.commands.scale(now, key, call.name, body.workers))
    return await _scale_status(call, key)


async def scale_status(call: Call) -> api.ScaleStatus:
    return await _scale_status(call, call.request.match_info["key"])


async def limits(call: Call) -> api.JobStatus:
    key, change = call.key, await call.body(api.LimitsChange)
    return await _changed(call, lambda now: call.spell.commands.change_limits(now, key, call.name, change))


async def resume(call: Call) -> api.JobStatus:
    key, change = call.key, await call.body(api.Resume) if call.request.body_exists else api.Resume()
    return await _changed(call, lambda now: call.spell.commands.resume(now, key, call.name, change))


async def cancel(call: Call) -> api.JobStatus:
    job = await _apply(call, lambda now: call.spell.commands.cancel(now, call.key, call.name))
    await call.spell.until(job.id, lambda: job.record.stop_cause != "cancel", api.CANCEL_S + _CANCEL_MARGIN_S)
    return _status(call, job)


def _command(command: Callable[[Commands, float, str, str], Job]) -> Route:
    async def route(call: Call) -> api.JobStatus:
        return await _changed(call, lambda now: command(call.spell.commands, now, call.key, call.name))

    return route


async def machines(call: Call) -> list[api.MachineView]:
    return await in_slices(views.machines(call.core))


async def drain(call: Call) -> api.MachineView:
    machine = call.request.match_info["machine"]

    def change(now: float) -> api.MachineView:
        call.spell.commands.drain(now, call.key, machine)
        return views.machine(call.core, call.core.ledger.machines[machine])

    return await call.spell.apply(change)


async def pool(call: Call) -> api.PoolLimits:
    return call.core.machines.limits


async def change_pool(call: Call) -> api.PoolLimits:
    key, change = call.key, await call.body(api.PoolChange)
    await call.spell.apply(lambda now: call.spell.commands.change_pool(now, key, change))
    return call.core.machines.limits


async def fleet(call: Call) -> api.Fleet:
    return await in_slices(views.fleet(call.core, call.now))


async def fleet_series(call: Call) -> list[api.FleetSample]:
    return call.core.fleet_series.samples


async def handoff(call: Call) -> api.Handoff | None:
    resize, phase = call.number("resize", 0), call.request.query.get("phase")
    if phase not in (None, "preparing", "switching"):
        raise InvalidError(f"phase must be preparing or switching, not {phase!r:.50}")

    def wanted(found: api.Handoff) -> bool:
        return phase in (None, found.phase) and not (resize and found.from_workers == found.to_workers)

    return await call.spell.next_handoff(wanted, call.wait_s)


async def teardown(call: Call) -> api.Teardown:
    deadline = call.now + call.wait_s
    key, save = call.key, bool(call.number("save", 1))
    suspended = await call.spell.apply(lambda now: call.spell.commands.tear_down(now, key, save))
    while views.machines_left(call.core) and call.now < deadline:
        await call.spell.committed()
        await asyncio.sleep(0.05)
    saving = [job.id for job in call.core.active.values() if job.seating.seats]
    return api.Teardown([], views.machines_left(call.core), suspended, saving)


def _status(call: Call, job: Job) -> api.JobStatus:
    return views.status(call.core, call.now, job)


async def _apply(call: Call, change: Callable[[float], T]) -> T:
    """Carries out a command on the job in the path. A repeated key may mean an older job of the same name."""
    earlier = call.core.keys.known.get(call.key)
    return await call.apply([earlier.job if earlier and earlier.job else call.name], change)


async def _changed(call: Call, change: Callable[[float], Job]) -> api.JobStatus:
    return await _apply(call, lambda now: _status(call, change(now)))


async def _archive(call: Call, job: Job) -> Archive:
    old_key, diary = job.record.archive, job.diary.archive()
    return await call.stored(lambda: call.spell.catalogue.whole_diary(old_key, diary)) if old_key else diary


async def _scale_status(call: Call, key: str) -> api.ScaleStatus:
    record = call.core.keys.known.get(key)
    if record is None or record.scale is None:
        raise UnknownError(f"there is no scaling request with the key {key!r:.200}")
    job = await call.find(record.job or "")
    await call.spell.until(job.id, lambda: record.scale is None or record.scale.state != "queued", call.wait_s)
    return views.scale_status(job, record.scale)


ROUTES: list[tuple[str, str, Route]] = [
    ("POST", "/jobs", submit),
    ("GET", "/jobs", ended.jobs),
    ("GET", "/jobs/{job}", status),
    ("GET", "/jobs/{job}/logs", logs),
    ("GET", "/jobs/{job}/explain", explain),
    ("GET", "/jobs/{job}/series", series),
    ("GET", "/jobs/{job}/resizes", resizes),
    ("GET", "/jobs/{job}/seats", seats),
    ("POST", "/jobs/{job}/scale", scale),
    ("GET", "/jobs/{job}/scale/{key}", scale_status),
    ("POST", "/jobs/{job}/unpin", _command(Commands.unpin)),
    ("POST", "/jobs/{job}/limits", limits),
    ("POST", "/jobs/{job}/suspend", _command(Commands.suspend)),
    ("POST", "/jobs/{job}/resume", resume),
    ("POST", "/jobs/{job}/cancel", cancel),
    ("POST", "/jobs/{job}/delete", ended.delete),
    ("GET", "/machines", machines),
    ("POST", "/machines/{machine}/drain", drain),
    ("GET", "/pool", pool),
    ("POST", "/pool", change_pool),
    ("GET", "/cost", ended.cost),
    ("GET", "/storage", ended.storage),
    ("GET", "/fleet", fleet),
    ("GET", "/fleet/series", fleet_series),
    ("GET", "/handoff", handoff),
    ("POST", "/teardown", teardown),
    *answers.ROUTES,
    *relay.ROUTES,
]
