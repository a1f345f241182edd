"""Routes that concern the whole cluster: its machines, the pool's limits, the fleet's figures and teardown."""

import asyncio

from ebbtide.base.work import each
from ebbtide.control.core import views
from ebbtide.control.core.requests.refusals import BusyError, ConflictError, InvalidError
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.slicing import in_slices
from ebbtide.job.packages import Packages, installed
from ebbtide.protocol import api

_CLOSED_S = 30.0  # enough for `down` to stop the controllers. If it is cut short, the cluster then takes work again
_JOB_LIST_BYTES = 1 << 20


async def machines(call: Call) -> list[api.MachineView]:
    """Lists the machines that are being paid for."""
    return await in_slices(views.machines(call.core, call.caller))


async def drain(call: Call) -> api.MachineView:
    """Moves all jobs off the machine, and releases it."""
    key, machine = call.key, call.request.match_info["machine"]
    return await call.leader.apply(lambda now: call.commands.pool.drain(now, key, machine))


async def hosts(call: Call) -> list[api.HostView]:
    """Lists the hosts that have joined."""
    known = call.commands.pool.hosts()
    if not call.core.machines.hears_cloud(call.now):
        refusal = BusyError if call.core.machines.is_new(call.now) else ConflictError
        raise refusal("no roster answers, so the hosts are not known; see `ebbtide services`")
    return await in_slices(each(known.view, known.names()))


async def cordon(call: Call) -> api.HostView:
    """Moves jobs off the host and keeps them off, with an optional `{reason}`."""
    key, host = call.key, call.request.match_info["host"]
    reason = (await call.body(api.Cordon)).reason if call.request.body_exists else ""
    return await call.leader.apply(lambda now: call.commands.pool.set_cordon(now, key, host, reason))


async def uncordon(call: Call) -> api.HostView:
    """Ends a cordon."""
    key, host = call.key, call.request.match_info["host"]
    return await call.leader.apply(lambda now: call.commands.pool.set_cordon(now, key, host, None))


async def packages(call: Call) -> list[Packages]:
    """Lists the sets of Python packages that machines have."""
    return call.core.packages.kinds() or [await asyncio.to_thread(installed)]


async def pool(call: Call) -> api.PoolLimits:
    """Gives the pool's cap and spare capacity."""
    return call.core.machines.limits


async def change_pool(call: Call) -> api.PoolLimits:
    """Sets `{max_machines, spare_machines}`."""
    key, change = call.key, await call.body(api.PoolChange)
    await call.leader.apply(lambda now: call.commands.pool.change_pool(now, key, change))
    return call.core.machines.limits


async def set_price(call: Call) -> api.Price:
    """Sets `{machine_hour, currency}`."""
    key, price = call.key, await call.body(api.Price)
    await call.leader.apply(lambda now: call.commands.pool.set_price(now, key, price))
    return price


async def fleet(call: Call) -> api.Fleet:
    """Gives the live page's summary. Takes `limit` and `match`."""
    limit, text = call.number("limit", None), call.request.query.get("match", "").lower()
    return await in_slices(views.fleet(call.core, call.now, None if limit is None else int(limit), text, call.caller))


async def fleet_series(call: Call) -> list[api.FleetSample]:
    """Gives that summary's history."""
    return call.core.fleet_series.samples


async def handoff(call: Call) -> api.HandoffView | None:
    """Waits for the next resize, so that a test can time a fault. Takes `wait`, `resize` and `phase`."""
    resize, phase = call.number("resize", 0), call.request.query.get("phase")
    if phase not in (None, "preparing", "switching"):
        raise InvalidError(f"phase must be preparing or switching, not {phase!r:.50}")

    def wanted(found: api.HandoffView) -> bool:
        return phase in (None, found.phase) and not (resize and found.from_workers == found.to_workers)

    return await call.leader.next_handoff(wanted, call.wait_s)


async def teardown(call: Call) -> api.Teardown:
    """Suspends all jobs and releases all machines. Takes `wait`, `close=1` to refuse new work, and `save=0`."""
    deadline = call.now + call.wait_s
    key, save = call.key, bool(call.number("save", 1))
    unsaved = set(await call.body(list[str], _JOB_LIST_BYTES) if call.request.body_exists else ())
    suspended = await call.leader.apply(lambda now: call.commands.pool.tear_down(now, key, save, unsaved))
    is_open = bool(call.number("close", 0)) and not call.commands.pool.close(deadline + _CLOSED_S)
    while views.machines_left(call.core) and call.now < deadline:
        await call.leader.committed()
        await asyncio.sleep(0.05)
    saving = [job.id for job in call.core.active.values() if job.has_tasks]
    awaited = (job for job in call.core.active.values() if job.readers.followed_until > call.now)
    followed = [job.id for job in awaited if call.summary(job).stop_cause == "shutdown"]
    return api.Teardown(
        [], views.machines_left(call.core), suspended, saving, is_open, followed, call.core.outbox.leader
    )
