"""A real agent, and just enough of a controller to give it orders."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from ebbtide.base import control_groups
from ebbtide.job import values
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol.agent_settings import Bootstrap, Settings, Timeouts
from ebbtide.protocol.control import LaunchSpec, MachineReport, Orders, Role, TaskOrder, TaskStatus
from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.transport import link, sockets
from ebbtide.transport.authority import Authority
from ebbtide.transport.network import Network
from tests import bundles

T = TypeVar("T")

JOB = """
import os, signal, subprocess, sys, time
import ebbtide
{on_import}
class Probe(ebbtide.Job):
    blocks = {blocks}
    def setup(self, block): return {{}}
    def step(self, block, state): return self.act(None) or time.sleep(600)
    def act(self, context):
{act}
"""


def is_running(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def parent_of(pid: int) -> int:
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()[1])


class Rig:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.authority = Authority.create()
        self.blobs = directory.create(folder / "blobs")
        self.launch_specs: dict[str, LaunchSpec] = {}
        self.tasks: list[TaskOrder] = []
        self.serial = 0
        self.answering = True
        self.report: MachineReport | None = None
        self.logs: dict[int, str] = {}
        self.link: link.Link | None = None
        self._reported = asyncio.Event()

    async def start(
        self,
        slots: int = 4,
        entry: str = "tests.agent.tasks:run",
        cpus: list[int] | None = None,
        **timeouts: float,
    ) -> None:
        listener = sockets.listen("127.0.0.1")
        bootstrap = Bootstrap([sockets.address_of(listener)], self.authority.issue("launch-1"))
        self.server = link.Server(
            listener,
            self.authority.issue("controller"),
            Network(),
            target="controller",
            secret_for=self.authority.secret_for,
            on_link=self._on_link,
        )
        settings = Settings(
            machine="m-1",
            host="127.0.0.1",
            slots=slots,
            cpus=cpus,
            directory=str(self.folder / "machine"),
            bootstrap=bootstrap,
            history=str(self.folder / "history"),
            timeouts=Timeouts(**timeouts),
            task_entry=entry,
        )
        (self.folder / "agent.json").write_bytes(msgspec.json.encode(settings))
        command = [sys.executable, "-m", "ebbtide.agent", str(self.folder / "agent.json")]
        self.agent = subprocess.Popen(command, cwd=Path(__file__).parents[2], start_new_session=True)

    def close(self) -> None:
        if self.agent.poll() is None:
            os.killpg(self.agent.pid, signal.SIGKILL)
            self.agent.wait()
        control_groups.remove_after_kill(control_groups.machine_name(self.folder / "machine"))
        self.server.close()
        if self.link:
            self.link.close()

    def write_probe(self, name: str, act: str, on_import: str, blocks: int) -> str:
        """Returns the target of a job that runs `act` once, and then sleeps unless that returns True."""
        source, act = self.folder / f"{name}.py", textwrap.indent(textwrap.dedent(act), " " * 8)
        source.write_text(JOB.format(on_import=on_import, act=act, blocks=blocks))
        return f"{source}:Probe"

    def add_job(self, name: str = "j", act: str = "pass", on_import: str = "", **spec: Any) -> None:
        archive, entry = bundles.bundle(self.write_probe(name, act, on_import, 4))
        key = f"jobs/{name}/code.zip"
        open_blobs(self.blobs).put(key, [archive])
        job = JobSpec(name, entry, {}, 4, Limits(2, 1, 4), "fixed", **spec)
        identity = self.authority.issue(f"job-{name}")
        self.launch_specs[name] = LaunchSpec(job, identity, self.blobs, key, values.checksum([archive]))

    def order(self, *tasks: int | tuple[str, int], role: Role = "worker") -> None:
        pairs = [("j", task) if isinstance(task, int) else task for task in tasks]
        self.tasks = [TaskOrder(job, 1, task, role) for job, task in pairs]
        self.serial += 1
        self._send_orders()

    def task(self, number: int) -> TaskStatus | None:
        return next((task for task in self.report.tasks if task.task == number), None) if self.report else None

    async def running(self, number: int) -> TaskStatus:
        return await self.until(lambda: (task := self.task(number)) and task.port and task)

    async def ended(self, number: int) -> str:
        return await self.until(lambda: (task := self.task(number)) and task.ended)

    async def until(self, condition: Callable[[], T | None], timeout_s: float = 40) -> T:
        deadline = time.monotonic() + timeout_s
        while not (result := condition()):
            assert time.monotonic() < deadline, f"timed out; last report {self.report}, logs {self.logs}"
            self._reported.clear()
            timer = asyncio.get_running_loop().call_later(0.05, self._reported.set)
            await self._reported.wait()
            timer.cancel()
        return result

    def family(self, name: str = "", parent: int | None = None) -> list[int]:
        """The live processes of the agent's session whose names begin with `name`, and that `parent` has, if given."""
        found = []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                if os.getsid(pid) == self.agent.pid:
                    head, _, tail = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")
                    state, ppid = tail.split()[:2]
                    if state != "Z" and head.partition("(")[2].startswith(name) and parent in (None, int(ppid)):
                        found.append(pid)
        return found

    def history(self, event: str) -> list[dict[str, Any]]:
        lines = [line for path in self.folder.glob("history/agent-*") for line in path.read_bytes().splitlines()]
        return [entry for entry in map(msgspec.json.decode, lines) if entry["e"] == event]

    def _on_link(self, new: link.Link) -> None:
        self.link = new
        new.on_frame = self._on_report

    def _on_report(self, frame: bytes) -> None:
        self.report = msgspec.msgpack.decode(frame, type=MachineReport)
        for chunk in self.report.logs:
            printed = b"".join(one.data for one in chunk.printouts).decode(errors="replace")
            self.logs[chunk.task] = self.logs.get(chunk.task, "") + chunk.text + printed
        self._send_orders()
        self._reported.set()

    def _send_orders(self) -> None:
        if self.link and self.report and self.answering:
            lacking = {order.job for order in self.tasks} - set(self.report.launch_specs)
            launch_specs = {job: self.launch_specs[job] for job in lacking}
            self.link.send(
                msgspec.msgpack.encode(Orders(1, self.serial, self.report.incarnation, self.tasks, launch_specs))
            )
