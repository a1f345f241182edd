"""Keeps room in the checkpoint store for the jobs that are running, by refusing new ones first."""

from itertools import islice

from ebbtide.control.core import views
from ebbtide.control.core.commands import ConflictError
from ebbtide.control.core.storage import tightest
from ebbtide.control.shell.call import Call
from ebbtide.protocol import api
from ebbtide.units import size_text

_NAMED_IN_A_REFUSAL = 5


async def check(call: Call, incoming_bytes: int) -> None:
    """Refuses to take in this much for a new job, if that would eat into the reserve."""
    use = await store_use(call, 0)
    if use.free_bytes is None or use.free_bytes - incoming_bytes >= use.reserved_bytes:
        return
    largest = (await store_use(call, _NAMED_IN_A_REFUSAL)).largest
    jobs = ", ".join(f"{job.id} ({job.name}, {size_text(job.stored_bytes)})" for job in largest)
    advice = f"`ebbtide delete` frees what ended jobs store. The largest: {jobs}" if jobs else "No job has ended"
    raise ConflictError(
        f"the checkpoint store is nearly full: {size_text(use.free_bytes)} is free, of which "
        f"{size_text(use.reserved_bytes)} is kept for running jobs, and this job needs {size_text(incoming_bytes)} "
        f"to begin. {advice}"
    )


async def store_use(call: Call, count: int) -> api.StoreUse:
    """With the `count` ended jobs that store the most."""
    core, view = call.core, call.core.archiver.view()
    reported = await call.stored(call.spell.outside.blobs.space)
    used = views.stored_bytes(core)
    space = tightest(reported, core.setup.tuning.store_capacity_gib, used)
    largest = []
    if count:
        ended = sorted(core.archiver.ended.values(), key=lambda job: -(core.storage.bytes_of(job) or 0))
        largest = [views.summary(core, call.now, job) for job in ended[:count]]
        entries = await call.archived(view, lambda catalogue: list(islice(catalogue.largest_first(view), count)))
        largest += [entry.summary for entry in entries]
    return api.StoreUse(
        used_bytes=used,
        free_bytes=space.free_bytes if space else None,
        reserved_bytes=core.storage.reserve_bytes(space.total_bytes if space else 0),
        largest=sorted(largest, key=lambda job: -(job.stored_bytes or 0))[:count],
    )
