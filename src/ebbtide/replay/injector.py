"""Injects a workload's faults, and keeps a record of every blow that really landed."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from ebbtide.client import ClientError
from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cluster import ClusterError, Service
from ebbtide.protocol.api import Handoff, SeatView
from ebbtide.replay.stage import Stage
from ebbtide.workload.format import Fault

HANDOFF_POLL_S = 2.0
ARMED = ("fail_boot", "lose_reply")  # set now, and they strike later calls
ON_CONTROLLER = ("kill_controller", "pause_controller")


@dataclass
class Blow:
    entry: int  # its place in the workload's `faults`
    at: float  # Unix times just before it was dealt, and once it had landed
    by: float
    victim: str | None = None  # a machine or a controller
    jobs: list[str] = field(default_factory=list)  # that had a process among its victims
    handoff: str | None = None  # the job at whose handoff it was aimed


class Injector:
    def __init__(self, stage: Stage) -> None:
        self.blows: list[Blow] = []
        self._stage = stage
        self._cures: dict[asyncio.Task[None], Callable[[], None]] = {}

    async def run(self) -> None:
        """A fault that finds no victim waits for one, so this may last until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for entry, fault in enumerate(self._stage.workload.faults):
                tasks.create_task(self._inject(entry, fault))

    def heal(self) -> None:
        """Brings back, at once, the controllers that are still down."""
        for timer, cure in self._cures.items():
            if timer.cancel():
                cure()

    async def _inject(self, entry: int, fault: Fault) -> None:
        stage = self._stage
        draw = random.Random(f"{stage.workload.seed}/fault/{entry}")
        await stage.clock.sleep_until(fault.at_s)
        wanted = 1 if fault.what in ARMED else fault.count
        while (landed := sum(blow.entry == entry for blow in self.blows)) < wanted:
            try:
                if await self._try(entry, fault, wanted - landed, draw):
                    continue
            except (ClientError, CloudError, ClusterError) as error:
                stage.history.note("unaimed", entry=entry, cause=str(error))
            await asyncio.sleep(stage.poll_s)

    async def _try(self, entry: int, fault: Fault, count: int, draw: random.Random) -> bool:
        """Whether to go straight on. A fault that waits for handoffs takes one victim from each."""
        stage = self._stage
        # Looked up beforehand, since a handoff does not wait.
        leader = await asyncio.to_thread(stage.cluster.leader, 0.0) if fault.what in ON_CONTROLLER else None
        handoff = None
        if fault.during:
            # Once an epoch is named there is no way back, which makes this the part of a handoff that a fault tests.
            handoff = await asyncio.to_thread(stage.client.next_handoff, HANDOFF_POLL_S, phase="switching")
            if handoff is None or handoff.job not in stage.names:
                return True
        aim = handoff.job if handoff else None
        if leader:
            return await self._strike_controller(entry, fault, leader, aim)
        if fault.what in ARMED:
            armed = m.FailBoot(fault.count) if fault.what == "fail_boot" else m.LoseReply(fault.count)
            return await self._strike(entry, armed, None, [], aim)

        if fault.what == "kill_worker":
            workers = [(handoff.job, _party(handoff, draw))] if handoff else await self._draw_workers(count, draw)
            strikes = [self._strike(entry, m.KillWorker(w.machine, w.pid), w.machine, [job], aim) for job, w in workers]
        else:
            tenants = {view.id: view.jobs for view in await asyncio.to_thread(stage.client.machines)}
            struck = {blow.victim for blow in self.blows if blow.entry == entry}
            busy = sorted(id for id, jobs in tenants.items() if id not in struck and any(map(jobs.get, stage.names)))
            machines = [_party(handoff, draw).machine] if handoff else draw.sample(busy, min(count, len(busy)))
            strikes = [self._strike(entry, _on(id, fault), id, list(tenants.get(id, ())), aim) for id in machines]
        return any(await asyncio.gather(*strikes))

    async def _draw_workers(self, count: int, draw: random.Random) -> list[tuple[str, SeatView]]:
        """Evenly from all members of all running jobs."""
        stage = self._stage
        jobs = [job for job in await asyncio.to_thread(stage.client.jobs) if job.id in stage.names]
        members = [
            job.id
            for job in sorted(jobs, key=lambda job: job.name)
            if job.state == "running"
            for _ in range(job.workers)
        ]
        drawn = draw.sample(members, min(count, len(members)))
        victims = []
        for job in dict.fromkeys(drawn):
            seats = await asyncio.to_thread(stage.client.seats, job)
            seats = [seat for seat in seats if seat.role == "worker" and seat.state == "member" and seat.pid]
            victims += [(job, seat) for seat in draw.sample(seats, min(drawn.count(job), len(seats)))]
        return victims

    async def _strike(self, entry: int, fault: m.Fault, victim: str | None, jobs: list[str], aim: str | None) -> bool:
        at = time.time()
        landed = await self._stage.cloud.strike(fault)
        if landed:
            self._record(Blow(entry, at, time.time(), victim, jobs, aim))
        return landed

    async def _strike_controller(self, entry: int, fault: Fault, leader: Service, aim: str | None) -> bool:
        if not leader.running:
            raise ClusterError(f"{leader.name} leads, but does not run on this host")
        harm, cure = (leader.kill, leader.start) if fault.what == "kill_controller" else (leader.pause, leader.resume)

        async def cure_later() -> None:
            await self._stage.clock.sleep(fault.for_s)
            cure()
            self._stage.history.note("healed", entry=entry, victim=leader.name)

        at = time.time()
        self._cures[asyncio.create_task(cure_later())] = cure
        with contextlib.suppress(ClusterError):  # it is slow to die, but SIGKILL has been sent
            harm()
        self._record(Blow(entry, at, time.time(), leader.name, [], aim))
        return True

    def _record(self, blow: Blow) -> None:
        self.blows.append(blow)
        fault = self._stage.workload.faults[blow.entry]
        self._stage.history.note("fault", what=fault.what, for_s=fault.for_s, **vars(blow))


def _party(handoff: Handoff, draw: random.Random) -> SeatView:
    """A worker that is joining or leaving."""
    workers = [seat for seat in handoff.parties if seat.role == "worker" and seat.state != "lost" and seat.pid]
    if not workers:
        raise ClientError(f"the handoff of job {handoff.job} has no worker left")
    return draw.choice([seat for seat in workers if seat.state != "member"] or workers)


def _on(machine: str, fault: Fault) -> m.MachineFault:
    match fault.what:
        case "pause_machine":
            return m.PauseMachine(machine, fault.for_s)
        case "isolate_machine":
            return m.IsolateMachine(machine, fault.for_s)
        case "slow_machine":
            return m.SlowMachine(machine, fault.for_s, fault.factor or 1.0)
        case _:
            return m.KillMachine(machine)
