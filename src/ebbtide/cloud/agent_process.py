"""A machine that is an agent's process on a host that outlives it, with a folder for its disk."""

import asyncio
import contextlib
import functools
import itertools
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import IO

import msgspec
import psutil

from ebbtide.base import control_groups, linux
from ebbtide.base.folders import remove_tree
from ebbtide.base.task_folders import disk_of, temporary_folders
from ebbtide.cloud import kill_on_exit
from ebbtide.cloud.watchdog import until_lease_expires
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.protocol.agent_settings import ENLISTED_FILE, PREEMPTED_FILE, TROUBLE_FILE, Settings
from ebbtide.store import disk

ENLISTED_POLL_S = 0.05
FROZEN_POLL_S = 1.0
POWERED_OFF = "powered off"  # why a machine ended, if nothing went wrong


class Site:
    """The folder that holds one host's machines. They end with the process that opened it, however that ends."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        # Whatever an earlier run left are the disks of machines that died with it. They hold credentials.
        for folder in [one for old in self.directory.glob("machines/*/disk") for one in temporary_folders(old)]:
            remove_tree(folder)
        remove_tree(self.directory / "machines")
        (self.directory / "machines").mkdir(mode=0o700, parents=True, exist_ok=True)
        self._killer = subprocess.Popen(
            [sys.executable, "-I", "-S", kill_on_exit.__file__],
            stdin=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )

    def disk_of(self, machine: str) -> str:
        return str(disk_of(self.directory, machine))

    def tell_killer(self, line: str) -> None:
        assert self._killer.stdin
        self._killer.stdin.write(f"{line}\n".encode())

    def close(self) -> None:
        self._killer.communicate()


class AgentProcess:
    """Runs one agent in a session of its own, and observes it from outside, as a hypervisor would."""

    def __init__(self, site: Site, settings: Settings) -> None:
        """`settings.directory` comes from `site.disk_of`."""
        self.enlisted = self.frozen = False
        self._site, self._settings = site, settings
        self._disk = Path(settings.directory)
        self._home = self._disk.parent
        self._group: int | None = None
        self._why_off: str | None = None  # why its power was cut

    async def run(self, on_change: Callable[[], None]) -> str:
        """Returns why it ended, once its processes are killed and its disk is gone."""
        control_group = control_groups.machine_name(self._disk)
        try:
            self._disk.mkdir(parents=True)
            (self._home / "agent.json").write_bytes(msgspec.json.encode(self._settings))
            agent = await self._start()
            self._group = agent.pid
            self._site.tell_killer(f"+{agent.pid} {control_group}")
            if self._why_off:
                self._signal(signal.SIGKILL)
            watching = asyncio.create_task(self._watch(agent.pid, on_change))
            watchdog = asyncio.create_task(self._end_with_lease())
            status = await agent.wait()
            watching.cancel()
            watchdog.cancel()
            self.cut_power(POWERED_OFF if status == 0 else f"its agent ended with status {status}")
            self._group = None
            self._site.tell_killer(f"-{agent.pid}")
            await asyncio.to_thread(control_groups.remove_after_kill, control_group)
        except OSError as error:
            self.cut_power(f"it could not start: {error}")
        await asyncio.to_thread(remove_tree, self._home)
        return str(self._why_off)

    def cut_power(self, why: str) -> None:
        self._why_off = self._why_off or why
        self._signal(signal.SIGKILL)

    def give_notice(self, left_s: float) -> None:
        disk.replace(self._disk / PREEMPTED_FILE, str(left_s).encode())

    def report_trouble(self, trouble: str) -> None:
        """The cluster warns of it, until it is replaced by the empty text."""
        disk.replace(self._disk / TROUBLE_FILE, trouble.encode())

    async def _start(self) -> asyncio.subprocess.Process:
        return await self._spawn({}, None)

    async def _spawn(self, variables: Mapping[str, str], log: IO[bytes] | None) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "ebbtide.agent", str(self._home / "agent.json")),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=self._disk,
            env={**os.environ, **ENVIRONMENT, **variables},  # without ENVIRONMENT, the agent would start itself again
            start_new_session=True,
            preexec_fn=functools.partial(linux.die_with, os.getpid()),  # the site's killer learns of it only later
        )

    async def _end_with_lease(self) -> None:
        await until_lease_expires(self._disk)
        self.cut_power("its lease ran out while its agent stood still")

    async def _watch(self, agent: int, on_change: Callable[[], None]) -> None:
        while not (self._disk / ENLISTED_FILE).exists():
            await asyncio.sleep(ENLISTED_POLL_S)
        self.enlisted = True
        on_change()
        while True:
            await asyncio.sleep(FROZEN_POLL_S)
            frozen = _is_stopped(agent) and await asyncio.to_thread(_all_stopped, agent)
            if frozen != self.frozen:
                self.frozen = frozen
                on_change()

    def _signal(self, number: signal.Signals) -> None:
        """Each task has a process group of its own. The agent's goes first, so that it starts no more of them.

        Once the agent is killed, its lifeline kills the other groups.
        """
        if self._group is None:
            return
        for group in itertools.chain([self._group], _groups(self._group) if number != signal.SIGKILL else ()):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, number)


def _members(session: int) -> Iterator[tuple[int, int]]:
    """The id and the group of each process of the session."""
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(pid) == session:
                yield pid, os.getpgid(pid)


def _groups(session: int) -> Iterator[int]:
    yield from {group for _, group in _members(session)}


def _is_stopped(pid: int) -> bool:
    with contextlib.suppress(psutil.Error):  # it has ended
        return psutil.Process(pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
    return True


def _all_stopped(session: int) -> bool:
    return all(_is_stopped(pid) for pid, _ in _members(session))
