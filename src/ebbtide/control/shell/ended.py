"""The routes that reach over all jobs, in memory and archived: the list, the cost report, storage and deletion."""

import heapq
import math
from collections.abc import Iterator
from itertools import islice
from typing import get_args

import msgspec
from aiohttp import web

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import views
from ebbtide.control.core.commands import InvalidError
from ebbtide.control.shell import room
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.turns import in_slices
from ebbtide.protocol import api
from ebbtide.work import each

_STATES = frozenset(get_args(api.JobState))
_LARGEST_SHOWN = 10


async def jobs(call: Call) -> list[api.JobSummary] | web.StreamResponse:
    query, core = call.request.query, call.core
    limit, before = _count(call, "limit"), query.get("before", "~")
    states = frozenset(query["state"].split(",")) if "state" in query else _STATES
    if not states <= _STATES:
        raise InvalidError(f"state must be some of {', '.join(get_args(api.JobState))}, joined by commas")
    view, wanted = core.archiver.view(), [job for job in core.jobs.values() if job.record.state in states]
    summaries = await in_slices(each(lambda job: views.summary(core, call.now, job), wanted))
    newest_first = limit is not None
    here = [job for job in summaries if api.list_position(job) < before]
    here.sort(key=api.list_position, reverse=newest_first)

    def merged(catalogue: Catalogue) -> Iterator[api.JobSummary]:
        entries = catalogue.by_submission(view, before, backwards=newest_first)
        archived = (entry.summary for entry in entries if entry.summary.state in states)
        return heapq.merge(here, archived, key=api.list_position, reverse=newest_first)

    if not any(getattr(core.archiver.record.totals, state) for state in states & api.ENDED):
        return here[:limit][::-1] if newest_first else here
    if newest_first:
        return await call.archived(view, lambda catalogue: list(islice(merged(catalogue), limit))[::-1])
    everything = merged(call.spell.catalogue)

    async def next_page() -> bytes:
        return await call.archived(view, lambda _: msgspec.json.encode(list(islice(everything, api.MAX_PAGE)))[1:-1])

    page = await next_page()
    await call.spell.committed()
    response = web.StreamResponse(headers={"Content-Type": "application/json"})
    await response.prepare(call.request)
    await response.write(b"[" + page)
    while page := await next_page():
        await response.write(b"," + page)
    await response.write_eof(b"]")
    return response


async def cost(call: Call) -> web.Response:
    since, until, period_s = call.number("since", 0.0), call.number("until", math.inf), call.number("period", 0)
    core, finest_s = call.core, call.core.setup.tuning.cost_period_s
    if period_s % finest_s:
        raise InvalidError(f"period must be a multiple of {finest_s} seconds, not {period_s:g}")
    view, statement = core.archiver.view(), core.accounts.statement(call.now, core.jobs.values())

    def report(catalogue: Catalogue) -> bytes:
        archived = catalogue.spending(view, max(0, since - finest_s))
        return msgspec.json.encode(statement.cost(since, until, int(period_s), archived))

    return web.Response(body=await call.archived(view, report), content_type="application/json")


async def storage(call: Call) -> api.StoreUse:
    largest = _count(call, "largest")
    return await room.store_use(call, _LARGEST_SHOWN if largest is None else largest)


async def delete(call: Call) -> api.Deletion:
    """Needs only the job's entry in the catalogue, so that a job whose own objects are damaged can go too."""
    key, wait_s, commands, retention = call.key, call.wait_s, call.spell.commands, call.core.retention
    job = await call.resolve([call.name], lambda now, found: commands.delete(now, key, call.name, *found.values()))
    await call.spell.until(job, lambda: not retention.has_objects(job), wait_s)
    return api.Deletion(job, erased=not retention.has_objects(job))


def _count(call: Call, name: str) -> int | None:
    count = call.number(name, None)
    if count is not None and (count > api.MAX_PAGE or count != int(count)):
        raise InvalidError(f"{name} must be a whole number, at most {api.MAX_PAGE}")
    return None if count is None else int(count)
