"""What the etcd and Garage launchers share: the command line, the folder, the server's process and peer requests."""

import argparse
import asyncio
import contextlib
import fcntl
import functools
import logging
import os
import shutil
import signal
import ssl
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Generic, TypeVar

import aiohttp
import msgspec
import uvloop
from aiohttp import web

from ebbtide.base import linux
from ebbtide.base.diskspace import is_full, lacks_room
from ebbtide.store import disk, etcd_gateway
from ebbtide.store.servers.programs import LaunchError
from ebbtide.store.servers.settings import MemberSettings, MemberStatus, Peer
from ebbtide.transport.identity import Identity, client_context

STOP_S = 3.0
LOCK_S = 10.0
ROOM_POLL_S = 1.0
FULL_DISK_RETRY_S = 60.0  # the server may need less room than we wait for, so it is tried this often anyway
HAS_SERVED = "has-served"  # kept outside the data folder, to tell an emptied disk from that of a new cluster
FAILED_STARTS = 4  # in a row, before the launcher gives up

S = TypeVar("S", bound=MemberSettings)
T = TypeVar("T")
log = logging.getLogger(__name__)


def copy_to_log(line: str) -> None:
    """Copies a line of the server's output to the launcher's log, unless the log's disk is full."""
    with contextlib.suppress(OSError):
        print(line, file=sys.stderr)


def write_certificates(folder: Path, identity: Identity) -> list[Path]:
    """Returns the files of the authority, the certificate and the key."""
    disk.make_folder(folder)
    files = {
        folder / "ca.pem": identity.ca_pem,
        folder / "cert.pem": identity.cert_pem,
        folder / "key.pem": identity.key_pem,
    }
    for path, text in files.items():
        if not path.exists() or path.read_text() != text:
            disk.replace(path, text.encode())
    return list(files)


class Launcher(Generic[S]):
    """Keeps one server running. A subclass says when it is safe to start, and what the other launchers may ask."""

    program: str
    room_to_start_bytes: int  # a server that exits with less than this free is taken to have died of a full disk

    def __init__(self, settings: S, folder: Path, accept_loss: bool) -> None:
        self.settings = settings
        self.folder = folder
        self.data = folder / settings.data
        self.accept_loss = accept_loss
        self.status = MemberStatus(False, "starting")
        self.failed_starts = self.progress = self.server_pid = 0
        self.programs = folder / settings.programs if settings.programs else None
        self._lock = self._lock_folder()
        self.certificates = write_certificates(folder, settings.identity)

    @functools.cached_property
    def session(self) -> aiohttp.ClientSession:
        """Opened late, so that a launcher that cannot start ends its log with the cause."""
        return etcd_gateway.open_session(client_context(self.settings.identity.ca_pem, self.settings.identity))

    @property
    def has_served(self) -> bool:
        return (self.folder / HAS_SERVED).exists()

    def note_serving(self) -> None:
        if not self.has_served:
            disk.replace(self.folder / HAS_SERVED, b"")
        self.set_status("serving", ready=True)

    def peer_routes(self) -> Mapping[str, Callable[..., Awaitable[Any]]]:
        """The requests that this launcher answers for the others, by path. The query gives their arguments."""
        raise NotImplementedError

    async def run_server_once(self) -> None:
        """Starts the server once that is safe, and returns when it has exited."""
        raise NotImplementedError

    def warning(self) -> str | None:
        """What the operator must fix, although the member may be serving. It may block on the disk."""
        return self._disk_is_full if lacks_room(self.data) else None

    async def run(self) -> None:
        async def status() -> MemberStatus:
            warning = await asyncio.to_thread(self.warning)
            return msgspec.structs.replace(self.status, warning=warning, progress=self.progress)

        app = web.Application(client_max_size=1024)
        for name, answer in {"standing": status, **self.peer_routes()}.items():
            app.router.add_get(f"/{name}", _handler(answer))
        ca, certificate, key = self.certificates
        members_only = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=ca)
        members_only.verify_mode = ssl.CERT_REQUIRED
        members_only.load_cert_chain(certificate, key)
        async with self.session, self.serving(app, self.settings.me.launcher_port, members_only):
            while self.failed_starts < FAILED_STARTS:
                self.failed_starts += 1  # until it serves
                try:
                    self.claim_disk()
                    await self.run_server_once()
                    self.accept_loss = False
                except OSError as error:
                    if not is_full(error):
                        raise
                self.set_status(f"{self.program} has exited")
                await self._wait_for_room()
                await asyncio.sleep(0.2 * 2**self.failed_starts)
        raise LaunchError(f"{self.program} failed {FAILED_STARTS} times in a row; its own messages are above")

    async def _wait_for_room(self) -> None:
        """A start that fails on a full disk is not counted, or an intact data folder would in the end be set aside."""
        deadline = time.monotonic() + FULL_DISK_RETRY_S
        while time.monotonic() < deadline and await asyncio.to_thread(lacks_room, self.data, self.room_to_start_bytes):
            self.failed_starts = 0
            self.set_status(f"{self._disk_is_full}; {self.program} waits for {self.room_to_start_bytes >> 20} MiB")
            await asyncio.sleep(ROOM_POLL_S)

    @property
    def _disk_is_full(self) -> str:
        return f"the disk is full: no space is left in {self.data}"

    @property
    def disk_seems_unusable(self) -> bool:
        """This is the third start in a row, and the server has not served yet."""
        return self.failed_starts == 3

    def set_aside(self, folder: Path) -> None:
        """Moves unusable data out of the way. What was confirmed is then on the other members alone."""
        if folder.exists():
            is_mount = folder.is_mount()  # which cannot be renamed
            discarded = folder / "old.discarded" if is_mount else folder.with_suffix(".discarded")
            log.warning("%s cannot run on %s; moving it to %s, and starting afresh", self.program, folder, discarded)
            shutil.rmtree(discarded, ignore_errors=True)
            for child in list(folder.iterdir()) if is_mount else ():
                discarded.mkdir(exist_ok=True)
                child.rename(discarded / child.name)
            if not is_mount:
                folder.rename(discarded)

    def set_status(self, detail: str, *, ready: bool = False, answers: bool = False) -> None:
        if (now := MemberStatus(ready, detail, answers=answers)) != self.status:
            self.status = now
            log.info("%s: %s", self.settings.me.name, detail)

    async def ask(self, peer: Peer, question: str, reply: type[T], seconds: float, **arguments: str) -> T | None:
        """Calls one of another launcher's `peer_routes`. Returns None if that launcher does not answer."""
        try:
            timeout = aiohttp.ClientTimeout(total=seconds)
            async with self.session.get(
                f"{peer.launcher_url}/{question}", params=arguments, timeout=timeout, raise_for_status=True
            ) as got:
                return msgspec.json.decode(await got.read(), type=reply)
        except (aiohttp.ClientError, OSError):
            return None

    @contextlib.asynccontextmanager
    async def serving(self, app: web.Application, port: int, context: ssl.SSLContext) -> AsyncIterator[None]:
        runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1, auto_decompress=False)
        await runner.setup()
        try:
            await web.TCPSite(runner, self.settings.listen, port, ssl_context=context, backlog=4096).start()
            yield
        finally:
            await runner.cleanup()

    async def supervise(
        self,
        command: Sequence[str],
        environment: Mapping[str, str],
        on_line: Callable[[str], None],
        *beside: Callable[[], Awaitable[object]],
    ) -> None:
        """Runs a program until it exits or a coroutine `beside` it returns. The program dies with this process."""
        server = await asyncio.create_subprocess_exec(
            *command,
            cwd=self.folder,
            env=environment,  # not inherited, since a stray variable would override a setting
            stdin=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
            limit=1 << 24,
            pass_fds=[self._lock],  # so that a successor waits until this server is really gone
            preexec_fn=functools.partial(linux.die_with, os.getpid()),
        )
        self.server_pid = server.pid

        async def read_log() -> None:
            assert server.stderr is not None
            async for line in server.stderr:
                on_line(line.decode(errors="replace").rstrip())

        tasks = [asyncio.ensure_future(work()) for work in (read_log, *beside)]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks[1:]:
                task.cancel()
            await _stop(server)
            tasks[0].cancel()

    def _lock_folder(self) -> int:
        lock = os.open(self.folder, os.O_RDONLY)
        deadline = time.monotonic() + LOCK_S
        while time.monotonic() < deadline:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return lock
            time.sleep(0.05)
        raise LaunchError(f"{self.settings.me.name} is already running in {self.folder}")

    def claim_disk(self) -> None:
        label, ours = self.data / "ebbtide-member", f"format 1 {self.settings.cluster} {self.settings.me.name}"
        disk.make_folder(self.data)
        if not label.exists():
            disk.replace(label, ours.encode())
        if (found := label.read_text(errors="replace")) != ours:
            raise LaunchError(f"{self.data} is another member's disk: it is labelled {found!r}, and this is {ours!r}")


def _handler(answer: Callable[..., Awaitable[Any]]) -> Callable[[web.Request], Awaitable[web.Response]]:
    async def handle(request: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(await answer(**request.query)), content_type="application/json")

    return handle


async def _stop(server: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        server.terminate()
        try:
            async with asyncio.timeout(STOP_S):
                await server.wait()
        except TimeoutError:
            server.kill()
    await server.wait()


def main(kind: type[Launcher[S]], settings_type: type[S]) -> None:
    parser = argparse.ArgumentParser(f"python -m ebbtide.store.servers.{kind.program}", description=kind.__doc__)
    parser.add_argument("settings", type=Path)
    parser.add_argument(
        "--accept-loss",
        action="store_true",
        help="trust this disk without checking it against the other members, once; confirmed writes may be lost",
    )
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")

    async def run() -> None:
        settings = msgspec.json.decode(arguments.settings.read_bytes(), type=settings_type)
        work = asyncio.create_task(kind(settings, arguments.settings.absolute().parent, arguments.accept_loss).run())
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, work.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await work

    try:
        uvloop.run(run())
    except (LaunchError, OSError, msgspec.DecodeError) as error:
        sys.exit(f"{arguments.settings}: {error}")
