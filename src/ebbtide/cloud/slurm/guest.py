"""What runs in an allocation: it runs the agent, marks the machine as booted, and gives notice of Slurm's end to it.

When it exits, Slurm takes the allocation back.
"""

import asyncio
import contextlib
import logging
import math
import os
import socket
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from subprocess import DEVNULL, PIPE

from ebbtide.base import allowance
from ebbtide.base.service import ServiceError, run_service
from ebbtide.cloud.agent_process import POWERED_OFF, AgentProcess
from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.slurm.allocations import Allocation, list_allocations, notice_s, preempted_at
from ebbtide.cloud.slurm.batch import GuestSettings
from ebbtide.cloud.slurm.commands import OF_A_LAUNCHER, Commands
from ebbtide.cloud.slurm.folder import SharedFolder
from ebbtide.cloud.slurm.scratch import scratch_site
from ebbtide.protocol.agent_settings import USUAL_NOTICE_S, Settings
from ebbtide.transport.sockets import is_loopback, split_address

ASK_EVERY_S = 300.0  # an operator may change a time limit, and no signal tells of that. The leader sees it sooner
RETRY_S = 30.0
REACH_S = 30.0  # for any controller to accept a connection
DIAL_S = 3.0
POLL_S = 0.5
NODES_TRIED = 8
SENTINEL = ("/bin/sh", "-c", "echo running; exec sleep infinity")

log = logging.getLogger(__name__)


async def serve(guest: GuestSettings) -> None:
    given = dict(os.environ)
    for name in filter(OF_A_LAUNCHER.fullmatch, given):  # the agent and its ranks inherit what is left
        del os.environ[name]
    array, task = given.get("SLURM_ARRAY_JOB_ID"), given.get("SLURM_ARRAY_TASK_ID")
    machine = f"{array}_{task}" if array else given["SLURM_JOB_ID"]
    watch = EndWatch(guest, machine, given)
    host, _ = await asyncio.gather(_own_address(guest.bootstrap.controllers, watch.commands), watch.ask())
    cpus = own_cpus(given, os.sched_getaffinity(0))
    with scratch_site() as site:
        settings = Settings(
            machine=machine,
            host=host,
            slots=guest.slots,
            directory=site.disk_of(machine),
            bootstrap=guest.bootstrap,
            memory_bytes=own_memory_bytes(given),
            cpus=cpus,
            launched_at=watch.allocation.started_at if watch.allocation else None,
        )
        log.info("machine %s is at %s; its CPUs are %s", machine, host, cpus or "not bound")
        why = await _run(AgentProcess(site, settings), watch, lambda: SharedFolder(Path(guest.folder)).mark(machine))
    if why != POWERED_OFF:
        raise ServiceError(why)


async def _run(agent: AgentProcess, watch: "EndWatch", mark: Callable[[], None]) -> str:
    running, watching = asyncio.create_task(agent.run(mark)), asyncio.create_task(watch.run(agent))
    try:
        return await asyncio.shield(running)
    finally:  # SIGTERM comes only once the allocation is over, and the ranks have had it too
        watching.cancel()
        agent.cut_power("Slurm ended the allocation")
        await asyncio.wait([running, watching])


def own_cpus(given: Mapping[str, str], allowed: set[int]) -> list[int] | None:
    """None if Slurm has not bound the job to its CPUs. Other jobs are then not bound either, so no CPU is ours."""
    return sorted(allowed) if len(allowed) <= int(given["SLURM_CPUS_ON_NODE"]) else None


def own_memory_bytes(given: Mapping[str, str]) -> int:
    """Where Slurm does not say, the job has the same part of the node's memory as of its CPUs."""
    cpus = int(given["SLURM_CPUS_ON_NODE"])
    if mebibytes := int(given.get("SLURM_MEM_PER_NODE", 0)) or int(given.get("SLURM_MEM_PER_CPU", 0)) * cpus:
        return mebibytes << 20
    share = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") * cpus / (os.cpu_count() or 1)
    return min(int(share), allowance.memory_bytes())


async def _own_address(controllers: list[str], commands: Commands) -> str:
    """A node may be on several networks. Tasks listen on the one that leads to the controllers."""
    deadline = time.monotonic() + REACH_S
    while True:
        for address in controllers:
            try:
                with await asyncio.to_thread(socket.create_connection, split_address(address), DIAL_S) as link:
                    own = str(link.getsockname()[0])
                if is_loopback(own) and not is_loopback(split_address(address)[0]):
                    return await _address_among_nodes(commands) or own
                return own
            except OSError as error:
                if time.monotonic() > deadline:
                    raise ServiceError(
                        f"this node cannot reach a controller at {address} ({error}); "
                        "check `controllers.hosts` and the firewall"
                    ) from None
        await asyncio.sleep(1.0)


async def _address_among_nodes(commands: Commands) -> str | None:
    """For the controller's own host, whose /etc/hosts gives its name a loopback address. None if it is the only one."""
    try:
        nodes = await commands.run("sinfo", "--Node", "--noheader", "--format=%o")
    except CloudError as error:
        raise ServiceError(f"this node reaches the controller over loopback, and cannot list others: {error}") from None
    for node in list(dict.fromkeys(nodes.split()))[:NODES_TRIED]:
        with contextlib.suppress(OSError):
            if not is_loopback(own := await asyncio.to_thread(_address_towards, node)):
                return own
    return None


def _address_towards(host: str) -> str:
    """A datagram socket gets its route when it is connected, and sends nothing."""
    family, kind, _, _, address = socket.getaddrinfo(host, 1, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as probe:
        probe.connect(address)
        return str(probe.getsockname()[0])


class EndWatch:
    """Gives notice of the allocation's end. A time limit and a preemption both show as the job's end time in Slurm.

    A job with no time limit is shown with no end even in a grace time, so that is taken to be of the usual length.
    """

    def __init__(self, guest: GuestSettings, machine: str, given: Mapping[str, str]) -> None:
        self.allocation: Allocation | None = None
        self._guest, self._machine, self._given = guest, machine, given
        self.commands = Commands(Commands(guest.programs).folder(), given.get("SLURM_CONF"))
        self._ask_at = 0.0
        self._notice_at = self._ends_at = math.inf
        self._trouble = ""

    async def run(self, agent: AgentProcess) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_sentinel())
            tasks.create_task(self._keep_asking())
            told, reported = math.inf, ""
            while True:
                with contextlib.suppress(OSError):  # the next round tries again
                    if self._trouble != reported:
                        agent.report_trouble(self._trouble)
                        reported = self._trouble
                    if time.time() >= self._notice_at and self._ends_at < told:
                        agent.give_notice(left_s := max(self._ends_at - time.time(), POLL_S))
                        told = self._ends_at
                        log.info("Slurm will end the allocation in %.0f s", left_s)
                await asyncio.sleep(POLL_S)

    async def ask(self) -> None:
        self._ask_at = math.inf  # the sentinel may lower it meanwhile
        try:
            (found,) = await list_allocations(self.commands, self._guest.deployment, self._machine)
            grace_at = await preempted_at(self.commands, self._machine) if math.isinf(found.ends_at) else math.inf
        except (CloudError, ValueError) as error:
            self._trouble = f"it may get no notice of its end, since squeue fails on its node: {error}"
            log.warning("%s", self._trouble)
            self._ask_at = min(self._ask_at, time.time() + RETRY_S)
            return
        if found.ends_at != self._ends_at:
            # A grace time is measured against the limit that it has cut short.
            limit_s = max(found.ends_at, self._ends_at if self.allocation else 0.0) - found.started_at
            self._notice_at = found.ends_at - notice_s(limit_s, self._guest.notice_s)
        self.allocation, self._ends_at, self._trouble = found, found.ends_at, ""
        if math.isfinite(grace_at):
            self._notice_at, self._ends_at = grace_at, grace_at + USUAL_NOTICE_S
        self._ask_at = min(self._ask_at, time.time() + ASK_EVERY_S)
        if time.time() < self._notice_at - RETRY_S:  # a notice cannot be taken back, and the limit may be raised
            self._ask_at = min(self._ask_at, self._notice_at - RETRY_S)

    async def _keep_asking(self) -> None:
        while True:
            if time.time() >= self._ask_at:
                await self.ask()
            await asyncio.sleep(POLL_S)

    async def _keep_sentinel(self) -> None:
        """Slurm tells of a preemption by SIGTERM to every process of a job's steps, and not to its batch script.

        So the agent and its ranks stay in the batch script, and an idle step takes the signal. Where `srun` fails, this
        loop comes down to asking every `RETRY_S`.
        """
        srun = os.path.join(self.commands.programs or "", "srun")
        command = [srun, "--job-name=sentinel", "--ntasks=1", "--mpi=none", "--quiet", *SENTINEL]
        while True:
            try:
                step = await asyncio.create_subprocess_exec(
                    *command, stdin=DEVNULL, stdout=PIPE, stderr=PIPE, env=self._given
                )
                if step.stdout and await step.stdout.readline():
                    self._ask_at = 0.0  # a signal that came before the step ran has been missed
                _, said = await step.communicate()  # if this is cancelled, Slurm ends the step with the job
                log.info("the sentinel has ended: %s", " ".join(said.decode(errors="replace").split()))
            except OSError as error:
                log.warning("a preemption may be noticed late, since srun does not run: %s", error)
            self._ask_at = 0.0
            await asyncio.sleep(RETRY_S)


if __name__ == "__main__":
    run_service(GuestSettings, serve)
