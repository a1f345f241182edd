"""Injects a workload's faults at their stated times, and records each one that took effect."""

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
from ebbtide.lab.replay.context import ReplayContext
from ebbtide.lab.workload.format import Fault
from ebbtide.protocol.api import HandoffView, TaskView

HANDOFF_POLL_S = 2.0
ARMED = ("fail_boot", "lose_reply")  # the cloud stores these, and applies them to later launches
ON_CONTROLLER = ("kill_controller", "pause_controller")


@dataclass
class InjectedFault:
    """One fault that took effect on one victim."""

    entry: int  # its place in the workload's `faults`
    at: float  # Unix times just before it was injected, and once it had taken effect
    by: float
    victim: str | None = None  # a machine or a controller
    jobs: list[str] = field(default_factory=list)  # the jobs that had a process among its victims
    handoff: str | None = None  # the job at whose handoff it was aimed


class Injector:
    """Injects each entry of the workload's `faults`, and lists what took effect in `injected`."""

    def __init__(self, context: ReplayContext) -> None:
        self.injected: list[InjectedFault] = []
        self._context = context
        self._pending_heals: dict[asyncio.Task[None], Callable[[], None]] = {}

    async def run(self) -> None:
        """A fault that finds no victim waits for one, so this may last until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for entry, fault in enumerate(self._context.workload.faults):
                tasks.create_task(self._inject(entry, fault))

    def heal(self) -> None:
        """Brings back, at once, the controllers that are still down."""
        for timer, heal in self._pending_heals.items():
            if timer.cancel():
                heal()

    async def _inject(self, entry: int, fault: Fault) -> None:
        context = self._context
        draw = random.Random(f"{context.workload.seed}/fault/{entry}")
        await context.clock.sleep_until(fault.at_s)
        wanted = 1 if fault.what in ARMED else fault.count
        while (landed := sum(one.entry == entry for one in self.injected)) < wanted:
            try:
                if await self._try(entry, fault, wanted - landed, draw):
                    continue
            except (ClientError, CloudError, ClusterError) as error:
                context.history.note("unaimed", entry=entry, cause=str(error))
            await asyncio.sleep(context.poll_s)

    async def _try(self, entry: int, fault: Fault, count: int, draw: random.Random) -> bool:
        """Tries to inject the fault, and returns whether to try again at once. A handoff gives one victim at most."""
        context = self._context
        # Looked up beforehand, since a handoff does not wait.
        leader = await asyncio.to_thread(context.cluster.leader, 0.0) if fault.what in ON_CONTROLLER else None
        handoff = None
        if fault.during:
            # A handoff cannot be undone once its epoch is announced, so this is the phase that a fault should test.
            handoff = await asyncio.to_thread(context.client.next_handoff, HANDOFF_POLL_S, phase="switching")
            if handoff is None or handoff.job not in context.names:
                return True
        aim = handoff.job if handoff else None
        if leader:
            return await self._inject_into_controller(entry, fault, leader, aim)
        if fault.what in ARMED:
            armed = m.FailBoot(fault.count) if fault.what == "fail_boot" else m.LoseReply(fault.count)
            return await self._send(entry, armed, None, [], aim)

        if fault.what == "kill_worker":
            workers = (
                [(handoff.job, _moving_worker(handoff, draw))] if handoff else await self._draw_workers(count, draw)
            )
            strikes = [self._send(entry, m.KillWorker(w.machine, w.pid), w.machine, [job], aim) for job, w in workers]
        else:
            jobs_on = {view.id: view.jobs for view in await asyncio.to_thread(context.client.machines)}
            struck = {one.victim for one in self.injected if one.entry == entry}
            busy = sorted(id for id, jobs in jobs_on.items() if id not in struck and any(map(jobs.get, context.names)))
            machines = [_moving_worker(handoff, draw).machine] if handoff else draw.sample(busy, min(count, len(busy)))
            strikes = [
                self._send(entry, _machine_fault(id, fault), id, list(jobs_on.get(id, ())), aim) for id in machines
            ]
        return any(await asyncio.gather(*strikes))

    async def _draw_workers(self, count: int, draw: random.Random) -> list[tuple[str, TaskView]]:
        """Draws victims uniformly from the workers of all running jobs."""
        context = self._context
        jobs = [job for job in await asyncio.to_thread(context.client.jobs) if job.id in context.names]
        members = [
            job.id
            for job in sorted(jobs, key=lambda job: job.name)
            if job.state == "running"
            for _ in range(job.workers)
        ]
        drawn = draw.sample(members, min(count, len(members)))
        victims = []
        for job in dict.fromkeys(drawn):
            tasks = await asyncio.to_thread(context.client.seats, job)
            tasks = [task for task in tasks if task.role == "worker" and task.state == "member" and task.pid]
            victims += [(job, task) for task in draw.sample(tasks, min(drawn.count(job), len(tasks)))]
        return victims

    async def _send(self, entry: int, fault: m.Fault, victim: str | None, jobs: list[str], aim: str | None) -> bool:
        at = time.time()
        landed = await self._context.cloud.strike(fault)
        if landed:
            self._record(InjectedFault(entry, at, time.time(), victim, jobs, aim))
        return landed

    async def _inject_into_controller(self, entry: int, fault: Fault, leader: Service, aim: str | None) -> bool:
        if not leader.running:
            raise ClusterError(f"{leader.name} leads, but does not run on this host")
        inject, heal = (leader.kill, leader.start) if fault.what == "kill_controller" else (leader.pause, leader.resume)

        async def heal_later() -> None:
            await self._context.clock.sleep(fault.for_s)
            heal()
            self._context.history.note("healed", entry=entry, victim=leader.name)

        at = time.time()
        self._pending_heals[asyncio.create_task(heal_later())] = heal
        with contextlib.suppress(ClusterError):  # it is slow to die, but SIGKILL has been sent
            inject()
        self._record(InjectedFault(entry, at, time.time(), leader.name, [], aim))
        return True

    def _record(self, one: InjectedFault) -> None:
        self.injected.append(one)
        fault = self._context.workload.faults[one.entry]
        self._context.history.note("fault", what=fault.what, for_s=fault.for_s, **vars(one))


def _moving_worker(handoff: HandoffView, draw: random.Random) -> TaskView:
    """A worker that is joining or leaving."""
    workers = [task for task in handoff.parties if task.role == "worker" and task.state != "lost" and task.pid]
    if not workers:
        raise ClientError(f"the handoff of job {handoff.job} has no worker left")
    return draw.choice([task for task in workers if task.state != "member"] or workers)


def _machine_fault(machine: str, fault: Fault) -> m.MachineFault:
    match fault.what:
        case "pause_machine":
            return m.PauseMachine(machine, fault.for_s)
        case "isolate_machine":
            return m.IsolateMachine(machine, fault.for_s)
        case "slow_machine":
            return m.SlowMachine(machine, fault.for_s, fault.factor or 1.0)
        case _:
            return m.KillMachine(machine)
