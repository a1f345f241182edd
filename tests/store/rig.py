"""Real store servers on loopback, and the faults that can be done to them."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

from ebbtide.store.servers.plan import LOOPBACK, Member, Stores, plan_stores
from ebbtide.store.servers.ready import member_status

TOOLS = Path(__file__).parents[2] / ".tools/bin"
PATIENCE_S = 50


def eventually(check: Callable[[], Any], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not check():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.1)


def wait_until_ready(stores: Stores, timeout_s: float = 60.0, members: Sequence[Member] | None = None) -> None:
    """Block until every member, or each of those given, has caught up and serves."""
    deadline = time.monotonic() + timeout_s
    members = stores.members if members is None else members
    with ThreadPoolExecutor() as threads:
        while True:
            standings = zip(members, threads.map(lambda member: member_status(stores, member), members), strict=True)
            waiting = [f"{member.name}: {found.detail}" for member, found in standings if not found.ready]
            if not waiting:
                return
            if time.monotonic() > deadline:
                raise TimeoutError("\n  ".join([f"the stores are not ready after {timeout_s:g} s:", *waiting]))
            time.sleep(0.2)


class Rig:
    """The members of one kind, by number."""

    def __init__(self, folder: Path, kind: str, hosts: tuple[str, ...] = LOOPBACK, **settings: Any) -> None:
        self._folder, self._kind = folder, kind
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.plan(hosts)
        for member in self.members:
            member.settings.write_bytes(
                msgspec.json.encode(msgspec.json.decode(member.settings.read_bytes()) | settings)
            )

    def plan(self, hosts: tuple[str, ...]) -> None:
        self.stores = plan_stores(self._folder, hosts, programs=TOOLS if TOOLS.exists() else None)
        self.members = [member for member in self.stores.members if member.name.startswith(self._kind)]

    def start(self, *numbers: int, flags: tuple[str, ...] = (), without: str = "") -> None:
        """`without` is Python that runs first, to take a safety rule out."""
        for number in numbers:
            python, _, module, settings = command = self.members[number].command
            if without:
                command = [python, "-c", f"{without}\nimport runpy; runpy.run_module({module!r})", settings]
            self.processes[number] = subprocess.Popen([*command, *flags], start_new_session=True)

    def ready(self, *numbers: int) -> None:
        wait_until_ready(self.stores, PATIENCE_S, [self.members[number] for number in numbers] or self.members)

    def detail(self, number: int) -> str:
        return member_status(self.stores, self.members[number]).detail

    def says(self, number: int, words: str) -> None:
        eventually(lambda: words in self.detail(number), f"member {number} says {words!r}")

    def signal(self, number: int, which: signal.Signals) -> None:
        os.killpg(self.processes[number].pid, which)

    def server_pid(self, number: int) -> int:
        pid = self.processes[number].pid
        return int(Path(f"/proc/{pid}/task/{pid}/children").read_text())

    def kill(self, *numbers: int) -> None:
        for number in numbers:
            with contextlib.suppress(ProcessLookupError):
                self.signal(number, signal.SIGKILL)
        for number in numbers:
            self.processes.pop(number).wait()
            subprocess.run(
                ["flock", self.members[number].settings.parent, "true"], check=True
            )  # the server is gone too

    def empty_disk(self, number: int) -> None:
        shutil.rmtree(self.members[number].data)

    def copy_disk(self, number: int) -> None:
        """A snapshot, as a crash at this moment would leave it."""
        data = self.members[number].data
        self.signal(number, signal.SIGSTOP)
        shutil.rmtree(data.with_name("old"), ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", data, data.with_name("old")], check=True)
        self.signal(number, signal.SIGCONT)

    def spoil_disk(self, number: int, how: str) -> None:
        self.empty_disk(number)
        if how == "old":
            data = self.members[number].data
            data.with_name("old").rename(data)


@contextlib.contextmanager
def running(folder: Path, kind: str, without: str = "", **settings: Any) -> Iterator[Rig]:
    rig = Rig(folder, kind, **settings)
    try:
        rig.start(*range(len(rig.members)), without=without)
        rig.ready()
        yield rig
    finally:
        rig.kill(*rig.processes)
        shutil.rmtree(folder)  # etcd reserves 128 MB for each member's log
