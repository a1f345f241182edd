"""`python -m ebbtide.local CHANNEL FOLDER`: conducts one job, and then keeps its store until the channel closes.

It starts tasks as an agent does, from one template for each pretend host. Its supervisor removes the folder at the end.
"""

import asyncio
import os
import random
import signal
import socket
import sys
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from ebbtide.agent import channel
from ebbtide.agent.children import Base, Children, fork_first_base
from ebbtide.agent.machine import Ending
from ebbtide.base import linux, unsaved
from ebbtide.base.history import History
from ebbtide.base.task_folders import disk_of
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.job.process import supervisor
from ebbtide.launcher.cores.table import Cores, CoreTable
from ebbtide.local.conductor import Conductor, machine_name
from ebbtide.local.messages import JOB, REQUEST_FILE, STORE_FOLDER, Request
from ebbtide.protocol.agent_settings import Settings
from ebbtide.protocol.control import HEARTBEAT_S, Directive, JobReport, LaunchSpec
from ebbtide.runtime.mesh import target_name
from ebbtide.store import directory
from ebbtide.transport import sockets
from ebbtide.transport.authority import Authority
from ebbtide.transport.handshake import only
from ebbtide.transport.identity import CONTROLLER
from ebbtide.transport.link import Link, Server
from ebbtide.transport.network import Network

LOOPBACK = "127.0.0.1"
PAUSE_S = 1.1  # which changes even a time in whole seconds
BASE = -1  # A task's process has the task's number. The template of host h has BASE - 1 - h.
_DEFAULTS = {field.name: field.default for field in msgspec.structs.fields(Settings)}
_decode_report = msgspec.msgpack.Decoder(JobReport).decode


class Site:
    """Runs a `Conductor` on real processes and sockets."""

    def __init__(self, request: Request, folder: Path, caller: socket.socket, base: Base, lifeline: int) -> None:
        self._request, self._folder, self._caller, self._lifeline = request, folder, caller, lifeline
        self._loop, self._conductor = asyncio.get_running_loop(), Conductor(request)
        self._children = Children(self, base)
        self._ready_hosts: set[int] = set()
        self._pids: dict[int, int] = {}  # of the tasks that have been started and are not gone
        self._links: dict[str, Link] = {}
        self._told = b""
        # Departing workers keep their cores until their ranks have arrived.
        self._cores = Cores.create(2 * request.spec.limits.max_workers, None)
        self._core_table = CoreTable(self._cores, History("agent"))
        authority, listener = Authority.create(), sockets.listen(LOOPBACK)
        (shared := folder / "shared").mkdir()
        self._launch = LaunchSpec(
            request.spec,
            authority.issue(f"job-{JOB}"),
            directory.create(folder / STORE_FOLDER),
            code_key="",  # each host has the code already
            code_checksum="",
            environment=request.environment,
            shared=SharedFolder(str(shared)),
            unsaved=unsaved.USUAL,
            reserved=(str(folder),),
        )
        self._address = sockets.address_of(listener)
        admitted = only(self._launch.identity)
        self._server = Server(listener, authority.issue(CONTROLLER), Network(), CONTROLLER, admitted, self._on_link)
        self._children.start_base(BASE, _DEFAULTS["task_entry"])
        self._heartbeat()
        if request.disturbance:
            self._disturb_later(request.disturbance.gap_s, request.disturbance.easing)
        if request.pause_every_s:
            self._loop.call_later(request.pause_every_s, self._pause_ranks, request.pause_every_s)

    def on_message(self, number: int, message: channel.ChildMessage) -> None:
        match message:
            case channel.Ready() if number == BASE:
                for host in range(self._request.hosts):
                    self._children.start_template(BASE - 1 - host, BASE, self._settings_of(host))
            case channel.Ready():
                self._ready_hosts.add(BASE - 1 - number)
            case channel.Announce(pid) if number in self._pids:
                self._pids[number] = pid
            case channel.Listening(port) if number in self._conductor.tasks:
                self._conductor.tasks[number].address = f"{LOOPBACK}:{port}"
                self._direct()
        self._act()

    def on_output(self, number: int, data: bytes) -> None:
        sys.stdout.buffer.write(data)
        sys.stdout.flush()

    def on_stopped(self, number: int, stopped: bool) -> None:
        """Someone may stop a task on purpose, to look at it."""

    def on_gone(self, number: int, ending: Ending) -> None:
        if number <= BASE:
            raise ChildProcessError(f"a process that starts the job's workers has ended: {ending.why}")
        self._core_table.remove(self._pids.pop(number))
        self._conductor.on_task_gone(number, ending.why)
        self._act()

    def _settings_of(self, host: int) -> channel.JobSettings:
        (disk := disk_of(self._folder, machine_name(host))).mkdir(parents=True)
        (disk / "code").symlink_to(self._request.code)
        return channel.JobSettings(
            self._launch,
            folder=str(disk / "code"),
            machine=machine_name(host),
            host=LOOPBACK,
            controllers=[self._address],
            history=None,
            cores=self._cores,
            network=_DEFAULTS["network"],
            lifeline=self._lifeline,
            software=self._request.software,
        )

    def _on_link(self, link: Link) -> None:
        self._links[link.label] = link
        link.on_frame, link.on_close = self._on_report, lambda _: None
        self._direct()

    def _on_report(self, frame: bytes) -> None:
        if self._conductor.on_report(_decode_report(frame)):
            self._direct()
        self._act()

    def _heartbeat(self) -> None:
        self._loop.call_later(HEARTBEAT_S, self._heartbeat)
        self._children.heartbeat()
        self._direct()

    def _disturb_later(self, gap_s: float, easing: float) -> None:
        def disturb() -> None:
            if not self._conductor.summary.is_over:
                self._disturb_later(gap_s * (easing if self._conductor.summary.is_well_tried else 1.0), easing)
                self._direct(self._conductor.disturb())
                self._act()

        self._loop.call_later(gap_s * random.uniform(0.5, 1.5), disturb)

    def _pause_ranks(self, every_s: float) -> None:
        ranks = [pid for task in self._pids.values() if task for pid in linux.with_descendants(task) if pid != task]
        _signal(ranks, signal.SIGSTOP)
        self._loop.call_later(PAUSE_S, _signal, ranks, signal.SIGCONT)
        self._loop.call_later(every_s + PAUSE_S * bool(ranks), self._pause_ranks, every_s)

    def _direct(self, directive: Directive | None = None) -> None:
        order = self._conductor.coordinator
        if link := self._links.get(target_name(order.term, order.task)):
            link.send(msgspec.msgpack.encode(directive or self._conductor.directive()))

    def _act(self) -> None:
        """Brings the processes in line with the conductor's tasks, and tells the caller of any change."""
        summary = self._conductor.summary
        wanted = {} if summary.is_over else self._conductor.tasks
        for number in self._pids.keys() - wanted.keys():
            self._children.kill(number)
        for number, task in wanted.items():
            if number not in self._pids and task.host in self._ready_hosts:
                self._pids[number] = 0
                scratch = disk_of(self._folder, machine_name(task.host)) / f"process-{number}"
                self._children.start_task(number, BASE - 1 - task.host, task.order, str(scratch))
        news = msgspec.msgpack.encode(summary)
        if news != self._told and not (summary.is_over and self._pids):  # the tasks' last output comes first
            self._told = news
            self._caller.send(news)


def _signal(pids: Iterable[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


async def _serve(request: Request, folder: Path, caller: socket.socket, base: Base, lifeline: int) -> None:
    loop = asyncio.get_running_loop()
    crashed: asyncio.Future[None] = loop.create_future()

    def crash(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if not crashed.done():
            crashed.set_exception(context.get("exception") or RuntimeError(context["message"]))

    loop.set_exception_handler(crash)
    Site(request, folder, caller, base, lifeline)
    await crashed


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # the caller gets the same Ctrl-C, and reports it
    folder = Path(sys.argv[2])
    with socket.socket(fileno=int(sys.argv[1])) as inherited:
        caller = inherited.dup()  # to a low number, since the supervisor's `select` takes none above 1,023
    supervisor.fork_supervised(caller, str(folder))
    linux.raise_file_limit()
    base, lifeline = fork_first_base()
    request = msgspec.msgpack.decode((folder / REQUEST_FILE).read_bytes(), type=Request)
    uvloop.run(_serve(request, folder, caller, base, lifeline))


if __name__ == "__main__":
    main()
