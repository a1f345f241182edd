"""One simulated machine, and the faults that can be injected into it."""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from ebbtide.base import linux
from ebbtide.base.folders import remove_tree
from ebbtide.base.history import DIRECTORY_VARIABLE
from ebbtide.cloud.simulated import cable, slowdown
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.watchdog import until_lease_expires
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.protocol.agent_settings import ENLISTED_FILE, PREEMPTED_FILE
from ebbtide.protocol.agent_settings import Settings as AgentSettings
from ebbtide.store import disk

ENLISTED_POLL_S = 0.05
FROZEN_POLL_S = 1.0


@dataclass(frozen=True)
class Site:
    """What the machines of one host have in common."""

    directory: Path
    address: str
    history: Path | None
    tell_killer: Callable[[str], None]  # takes a line for `kill_on_exit.py`


class SimulatedMachine:
    """An agent in a session of its own, with an empty folder for a disk."""

    def __init__(self, boot: m.Boot, site: Site, cpus: list[int] | None) -> None:
        self.cpus = cpus
        self.enlisted = self.frozen = False
        self._boot, self._site = boot, site
        self._home = site.directory / "machines" / boot.id
        self._disk = self._home / "disk"
        self._group: int | None = None
        self._why_off: str | None = None  # why its power was cut
        self._faults: list[m.MachineFault] = []  # the faults in force, which may overlap

    @property
    def _powered(self) -> bool:
        return self._group is not None and self._why_off is None

    async def run(self, on_change: Callable[[], None]) -> str:
        """Returns why it ended, once its processes are killed and its disk is gone."""
        try:
            agent = await self._start()
            self._group = agent.pid
            self._site.tell_killer(f"+{agent.pid}")
            if self._why_off:
                self._signal(signal.SIGKILL)
            watching = asyncio.create_task(self._watch(agent.pid, on_change))
            watchdog = asyncio.create_task(self._end_with_lease())
            status = await agent.wait()
            watching.cancel()
            watchdog.cancel()
            self.cut_power("powered off" if status == 0 else f"its agent ended with status {status}")
            self._group = None
            self._site.tell_killer(f"-{agent.pid}")
        except OSError as error:
            self.cut_power(f"it could not start: {error}")
        await asyncio.to_thread(remove_tree, self._home)
        return str(self._why_off)

    async def _end_with_lease(self) -> None:
        await until_lease_expires(self._disk)
        self.cut_power("its lease ran out while its agent stood still")

    async def _watch(self, agent: int, on_change: Callable[[], None]) -> None:
        """Observes the machine from outside, as a hypervisor would."""
        while not (self._disk / ENLISTED_FILE).exists():
            await asyncio.sleep(ENLISTED_POLL_S)
        self.enlisted = True
        on_change()
        while True:
            await asyncio.sleep(FROZEN_POLL_S)
            frozen = _is_stopped(str(agent), agent) and await asyncio.to_thread(_all_stopped, agent)
            if frozen != self.frozen:
                self.frozen = frozen
                on_change()

    async def _start(self) -> asyncio.subprocess.Process:
        boot, site, home = self._boot, self._site, self._home
        self._disk.mkdir(parents=True)
        settings = AgentSettings(
            machine=boot.id,
            host=site.address,
            slots=boot.slots,
            directory=str(self._disk),
            bootstrap=boot.bootstrap,
            cpus=self.cpus,
            launched_at=boot.launched_at,
            network=f"{cable.__name__}:{cable.Cable.__name__}",
        )
        (home / "agent.json").write_bytes(msgspec.json.encode(settings))
        cable.set_cut(home / "cable", False)
        slowdown.set_factor(home / "slowdown", 1.0)
        environment = {
            **os.environ,
            **ENVIRONMENT,  # or the agent would start itself again to set it
            cable.FILE_VARIABLE: str(home / "cable"),
            slowdown.VARIABLE: str(home / "slowdown"),
        }
        if site.history:
            environment[DIRECTORY_VARIABLE] = str(site.history)
        (site.directory / "logs").mkdir(exist_ok=True)
        with open(site.directory / "logs" / f"{boot.id}.log", "ab") as log:
            return await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", "ebbtide.agent", str(home / "agent.json")),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=self._disk,
                env=environment,
                start_new_session=True,
            )

    def cut_power(self, why: str) -> None:
        self._why_off = self._why_off or why
        self._signal(signal.SIGKILL)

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
                disk.replace(self._disk / PREEMPTED_FILE, str(fault.notice_s / speed).encode())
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

    def _signal(self, number: signal.Signals) -> None:
        """Each task has a process group of its own. The agent's goes first, so that it starts no more of them.

        Once the agent is killed, its lifeline kills the other groups.
        """
        if self._group is None:
            return
        for group in itertools.chain([self._group], _groups(self._group) if number != signal.SIGKILL else ()):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, number)


def _groups(session: int) -> Iterator[int]:
    groups = set()
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(pid) == session:
                groups.add(os.getpgid(pid))
    yield from groups


def _is_stopped(pid: str, session: int) -> bool:
    """False only for a process of this session that is able to run."""
    try:
        state, _, _, its_session, *_ = linux.status_fields(int(pid))
    except (OSError, ValueError):  # it has ended
        return True
    return state in (b"T", b"Z") or int(its_session) != session


def _all_stopped(session: int) -> bool:
    return all(_is_stopped(pid, session) for pid in os.listdir("/proc") if pid.isdecimal())
