"""One simulated machine, and the faults that can be injected into it."""

import asyncio
import contextlib
import os
import random
import signal
from pathlib import Path

from ebbtide.base.history import DIRECTORY_VARIABLE
from ebbtide.cloud.agent_process import AgentProcess, Site
from ebbtide.cloud.simulated import cable, slowdown
from ebbtide.cloud.simulated import messages as m
from ebbtide.protocol.agent_settings import WARNED_FILE
from ebbtide.protocol.agent_settings import Settings as AgentSettings


def _rotated(cpus: list[int]) -> list[int]:
    """An agent pins its workers to the first of its CPUs. Other clusters on this host must not all pick the same."""
    first = random.randrange(len(cpus))
    return cpus[first:] + cpus[:first]


class SimulatedMachine(AgentProcess):
    """An agent whose cable can be cut, and whose processes can be slowed, paused or killed."""

    def __init__(
        self, boot: m.Boot, site: Site, address: str, history: Path | None, cpus: list[int] | None, dedicated: bool
    ) -> None:
        settings = AgentSettings(
            machine=boot.id,
            host=address,
            slots=boot.slots,
            directory=site.disk_of(boot.id),
            bootstrap=boot.bootstrap,
            cpus=cpus if dedicated or not cpus else _rotated(cpus),
            launched_at=boot.launched_at,
            network=f"{cable.__name__}:{cable.Cable.__name__}",
        )
        super().__init__(site, settings)
        self.cpus, self._history = cpus, history
        self._faults: list[m.MachineFault] = []  # the faults in force, which may overlap

    @property
    def _powered(self) -> bool:
        return self._group is not None and self._why_off is None

    async def _start(self) -> asyncio.subprocess.Process:
        home, logs = self._home, self._site.directory / "logs"
        cable.set_cut(home / "cable", False)
        slowdown.set_factor(home / "slowdown", 1.0)
        variables = {cable.FILE_VARIABLE: str(home / "cable"), slowdown.VARIABLE: str(home / "slowdown")}
        if self._history:
            variables[DIRECTORY_VARIABLE] = str(self._history)
        logs.mkdir(exist_ok=True)
        with open(logs / f"{self._settings.machine}.log", "ab") as log:
            return await self._spawn(variables, log)

    def strike(self, fault: m.MachineFault, speed: float) -> bool:
        """Injects a fault. Its duration is timed here, so that it ends even if the host is cut off from the cloud."""
        if not self._powered:
            return False
        match fault:
            case m.KillWorker():
                return self._kill(fault.pid)
            case m.KillMachine():
                self.cut_power("killed")
            case m.Preempt():
                self.give_notice(fault.notice_s / speed)
            case m.Warn():
                (self._disk / WARNED_FILE).touch()
            case _:
                self._faults.append(fault)
                self._apply(fault)
                asyncio.get_running_loop().call_later(fault.for_s / speed, self._lift, fault)
        return True

    def _kill(self, pid: int) -> bool:
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(pid) == self._group:
                os.kill(pid, signal.SIGKILL)
                return True
        return False

    def _lift(self, fault: m.MachineFault) -> None:
        self._faults.remove(fault)
        if self._powered:
            self._apply(fault)

    def _apply(self, changed: m.MachineFault) -> None:
        """Brings the machine into line with all active faults of the same kind as `changed`."""
        active = [one for one in self._faults if type(one) is type(changed)]
        match changed:
            case m.PauseMachine():
                self._signal(signal.SIGSTOP if active else signal.SIGCONT)
            case m.IsolateMachine():
                cable.set_cut(self._home / "cable", bool(active))
            case m.SlowMachine():
                factors = [one.factor for one in active if isinstance(one, m.SlowMachine)]
                slowdown.set_factor(self._home / "slowdown", max(factors, default=1.0))
