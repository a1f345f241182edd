"""Runs the simulated machines of one host."""

import asyncio
import logging
import os
import tarfile
from collections.abc import Callable, Coroutine
from pathlib import Path

from ebbtide.base.service import ServiceError
from ebbtide.cloud.agent_process import Site
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.machine import SimulatedMachine

log = logging.getLogger(__name__)


def _drop(message: m.FromHost) -> None:
    pass


class MachineRunner:
    """Starts agents, ends them and injects faults as the cloud says. The cloud cannot make it run anything else."""

    def __init__(
        self, directory: Path, address: str, history: Path | None, cpu_sets: list[list[int]], is_dedicated: bool = False
    ) -> None:
        self._cpu_sets, self._is_dedicated = cpu_sets, is_dedicated
        self._send: Callable[[m.FromHost], None] = _drop
        self._site, self._address, self._history = Site(directory), address, history and history.resolve()
        self._machines: dict[str, SimulatedMachine] = {}
        self._wanted: set[str] = set()
        self._ended: dict[str, str] = {}  # kept while wanted, so that none starts twice
        self._tasks: set[asyncio.Task[None]] = set()

    def report_to(self, send: Callable[[m.FromHost], None] | None) -> None:
        """Sets how to reach the cloud. With None, reports are dropped."""
        self._send = send or _drop

    def handle(self, message: m.ToHost) -> None:
        match message:
            case m.Wanted():
                self._reconcile(message.machines)
            case m.Strike():
                machine = self._machines.get(message.fault.machine)
                self._send(m.Answer(message.request, bool(machine and machine.strike(message.fault, message.speed))))
            case m.Fetch():
                self._spawn(self._send_history(message))

    def report(self) -> None:
        up = [id for id, machine in self._machines.items() if machine.enlisted]
        frozen = [id for id, machine in self._machines.items() if machine.frozen]
        self._send(m.Running(list(self._machines), up, dict(self._ended), frozen))

    async def close(self) -> None:
        for machine in self._machines.values():
            machine.cut_power("its host stopped")
        await asyncio.gather(*self._tasks)
        self._site.close()

    def _reconcile(self, boots: list[m.Boot]) -> None:
        self._wanted = {boot.id for boot in boots}
        self._ended = {id: why for id, why in self._ended.items() if id in self._wanted}
        for id in self._machines.keys() - self._wanted:
            self._machines[id].cut_power("terminated")
        for boot in boots:
            if boot.id not in self._machines and boot.id not in self._ended:
                taken = [machine.cpus for machine in self._machines.values()]
                cpus = next((cpus for cpus in self._cpu_sets if cpus not in taken), None)
                self._machines[boot.id] = SimulatedMachine(
                    boot, self._site, self._address, self._history, cpus, self._is_dedicated
                )
                self._spawn(self._run(boot.id))
        asyncio.get_running_loop().call_soon(self.report)

    async def _run(self, id: str) -> None:
        why = await self._machines[id].run(self.report)
        del self._machines[id]
        if id in self._wanted:
            self._ended[id] = why
        self.report()

    async def _send_history(self, fetch: m.Fetch) -> None:
        try:
            self._send(m.Answer(fetch.request, True, await asyncio.to_thread(self._history_chunk, fetch.offset)))
        except OSError as error:
            log.error("cannot pack the history: %s", error)
            self._send(m.Answer(fetch.request, False))

    def _history_chunk(self, offset: int) -> bytes:
        packed = self._site.directory / "history.tar.gz"
        if offset == 0:
            with tarfile.open(packed, "w:gz", compresslevel=3) as archive:
                for path in sorted(self._history.glob("*.jsonl")) if self._history else ():
                    archive.add(path, path.name)
        with open(packed, "rb") as file:
            file.seek(offset)
            return file.read(m.HISTORY_CHUNK_BYTES)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


def divide_cpus(machines: int, slots: int, own_cores: bool) -> list[list[int]]:
    """Returns disjoint sets of this process's CPUs, one for each machine, or none if the machines must share.

    With `own_cores`, each set has exactly `slots` CPUs, and there may be fewer sets than `machines`. Otherwise the CPUs
    are divided evenly, provided that this gives every machine at least `slots`.
    """
    allowed = sorted(os.sched_getaffinity(0))
    if own_cores and machines and len(allowed) < slots:
        raise ServiceError(f"`own_cores` needs {slots} CPUs for each machine, and this host has {len(allowed)}")
    size = slots if own_cores else len(allowed) // max(machines, 1)
    if size < slots:
        return []
    return [allowed[number * size :][:size] for number in range(min(machines, len(allowed) // size))]
