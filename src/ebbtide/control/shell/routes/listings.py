"""Routes that combine the jobs in memory with the archived ones: the job list, the cost report and storage use."""

import heapq
import math
from collections.abc import Iterator
from itertools import islice
from typing import get_args

import msgspec
from aiohttp import web

from ebbtide.base.work import each
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.archive.formats import Entry
from ebbtide.control.core import views
from ebbtide.control.core.callers import Right
from ebbtide.control.core.requests.refusals import InvalidError
from ebbtide.control.core.storage import tightest
from ebbtide.control.core.summaries import archived_summary
from ebbtide.control.shell.call import Call, refusing_store_errors
from ebbtide.control.shell.slicing import in_slices
from ebbtide.protocol import api
from ebbtide.store.environments import is_folder_of

_STATES = frozenset(get_args(api.JobState))
_LARGEST_SHOWN = 10


async def jobs(call: Call) -> list[api.JobSummary] | web.StreamResponse:
    """Lists jobs, oldest first. Takes `state`, `match`, `before`, and `limit` for only the newest (up to 2,000)."""
    query, core = call.request.query, call.core
    limit, before = _count(call, "limit"), query.get("before", "~")
    states = frozenset(query["state"].split(",")) if "state" in query else _STATES
    if not states <= _STATES:
        raise InvalidError(f"state must be some of {', '.join(get_args(api.JobState))}, joined by commas")
    view = core.archiver.view()
    wanted = [job for job in core.jobs.values() if job.record.state in states and call.caller.may(Right.SEE, job)]
    summaries = await in_slices(each(call.summary, wanted))
    newest_first = limit is not None
    text = query.get("match", "").lower()

    def matches(job: api.JobSummary) -> bool:
        return job.state in states and text in f"{job.name} {job.id} {job.state} {job.owner}".lower()

    here = [job for job in summaries if api.list_position(job) < before and matches(job)]
    here.sort(key=api.list_position, reverse=newest_first)

    def merged(catalogue: Catalogue) -> Iterator[api.JobSummary]:
        entries = catalogue.by_submission(view, before, backwards=newest_first)
        archived = _shown(call, (entry for entry in entries if matches(entry.summary)))
        return heapq.merge(here, archived, key=api.list_position, reverse=newest_first)

    if not any(getattr(core.archiver.record.totals, state) for state in states & api.ENDED):
        return here[:limit][::-1] if newest_first else here
    if newest_first:
        return await call.archived(view, lambda catalogue: list(islice(merged(catalogue), limit))[::-1])
    everything = merged(call.leader.catalogue)

    async def next_page() -> bytes:
        return await call.archived(view, lambda _: msgspec.json.encode(list(islice(everything, api.MAX_PAGE)))[1:-1])

    page = await next_page()
    await call.leader.committed()
    response = web.StreamResponse(headers={"Content-Type": "application/json"})
    await response.prepare(call.request)
    await response.write(b"[" + page)
    while page := await next_page():
        await response.write(b"," + page)
    await response.write_eof(b"]")
    return response


async def cost(call: Call) -> web.Response:
    """Gives machine-minutes and money. Takes `since`, `until`, `period` (a multiple of 3600) and `by=owner`."""
    since, until, period_s = call.number("since", 0.0), call.number("until", math.inf), call.number("period", 0)
    core, finest_s = call.core, call.core.setup.tuning.cost_period_s
    if period_s % finest_s:
        raise InvalidError(f"period must be a multiple of {finest_s} seconds, not {period_s:g}")
    if (by := call.request.query.get("by", "job")) not in ("job", "owner"):
        raise InvalidError(f"by must be job or owner, not {by!r:.50}")
    only = None if call.caller.sees_all else call.caller.name
    view, statement = core.archiver.view(), core.accounts.statement(call.now, core.jobs.values())

    def report(catalogue: Catalogue) -> bytes:
        archived = catalogue.spending(view, statement.start_for(since))
        return msgspec.json.encode(statement.cost(since, until, int(period_s), archived, only, by == "owner"))

    return web.Response(body=await call.archived(view, report), content_type="application/json")


async def storage(call: Call) -> api.StoreUse:
    """Gives the store's use, and the `largest` ended jobs."""
    largest = _count(call, "largest")
    use = await store_use(call, _LARGEST_SHOWN if largest is None else largest)
    with refusing_store_errors():
        uploaded = await call.leader.upload_sizes.total_bytes(call.now, call.core.uploads.records)
    return msgspec.structs.replace(use, unfinished_bytes=use.unfinished_bytes + uploaded)


async def store_use(call: Call, count: int) -> api.StoreUse:
    """How full the checkpoint store is, and the `count` ended jobs that store the most, of those the caller sees."""
    core = call.core
    reported = await call.stored(call.leader.resources.blobs.space)
    used = core.stored_bytes()
    space = tightest(reported, core.setup.tuning.store_capacity_gib, used)
    largest = []
    if count:
        view = core.archiver.view()  # only here, since it lists every job, and every submission asks
        seen = (job for job in core.archiver.ended.values() if call.caller.may(Right.SEE, job))
        ended = sorted(seen, key=lambda job: -(core.storage.bytes_of(job) or 0))
        largest = [call.summary(job) for job in ended[:count]]
        largest += await call.archived(view, lambda found: list(islice(_shown(call, found.largest_first(view)), count)))
    return api.StoreUse(
        used_bytes=used,
        unfinished_bytes=reported.draft_bytes if reported else 0,
        free_bytes=space.free_bytes if space else None,
        reserved_bytes=core.storage.reserve_bytes(space.total_bytes if space else 0),
        largest=sorted(largest, key=lambda job: -(job.stored_bytes or 0))[:count],
        shared_bytes=core.storage.shared.use.total_bytes,
        environments=list(islice(_environments(call), count)),
    )


def _environments(call: Call) -> Iterator[api.EnvironmentUse]:
    """Those that the caller may see, the largest first."""
    for one in call.core.storage.shared.use.environments:
        if call.caller.sees_all or is_folder_of(call.caller.name, one.folder):
            yield api.EnvironmentUse(one.size_bytes, one.jobs)


def _shown(call: Call, entries: Iterator[Entry]) -> Iterator[api.JobSummary]:
    """What the caller may see of these archived jobs."""
    seen = (entry.summary for entry in entries if call.caller.may(Right.SEE, entry.summary))
    return (views.shown_to(call.core, call.caller, archived_summary(job)) for job in seen)


def _count(call: Call, name: str) -> int | None:
    count = call.number(name, None)
    if count is not None and (count > api.MAX_PAGE or count != int(count)):
        raise InvalidError(f"{name} must be a whole number, at most {api.MAX_PAGE}")
    return None if count is None else int(count)
