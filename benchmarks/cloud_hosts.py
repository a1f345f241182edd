"""How the simulated cloud bears many hosts: `python benchmarks/cloud_hosts.py [HOSTS]`.

The cloud is the real process, over TLS. The hosts are stand-ins on real sockets, whose machines come up at once.
"""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from ebbtide.cloud.provider import CloudError, Enlistment
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import SimulatedProvider, open_session, server_name
from ebbtide.cloud.simulated.settings import Settings, host_token
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.net.authority import Authority
from ebbtide.net.sockets import raise_file_limit


async def stand_in(spec: SimulatedSpec, name: str, running: dict[str, int]) -> None:
    async with open_session(spec) as session, session.ws_connect("/link", server_hostname=server_name(spec)) as link:
        await link.send_bytes(msgspec.msgpack.encode(m.SignUp(name, "only", 1)))
        async for frame in link:
            if frame.type is aiohttp.WSMsgType.BINARY:
                ids = [boot.id for boot in msgspec.msgpack.decode(frame.data, type=m.Wanted).machines]
                running[name] = len(ids)
                await link.send_bytes(msgspec.msgpack.encode(m.Running(ids, ids, {})))


async def measure(spec: SimulatedSpec, pid: int, hosts: int, enlistment: Enlistment) -> None:
    def cpu_s() -> float:
        fields = Path(f"/proc/{pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    @contextlib.asynccontextmanager
    async def timed(what: str, done: Callable[[], bool] = lambda: True) -> AsyncIterator[None]:
        began, began_cpu_s = time.monotonic(), cpu_s()
        yield
        while not done():
            await asyncio.sleep(0.01)
        print(f"{what:40} {time.monotonic() - began:7.2f} s   the cloud's CPU {cpu_s() - began_cpu_s:5.2f} s")

    cloud, running = SimulatedProvider(spec, "bench"), dict[str, int]()
    while True:
        with contextlib.suppress(CloudError):
            await cloud.status()
            break
        await asyncio.sleep(0.1)
    as_host = msgspec.structs.replace(spec, token=host_token(spec.token))
    async with timed(f"{hosts} hosts sign up at once", lambda: len(running) == hosts):
        tasks = [asyncio.create_task(stand_in(as_host, f"host-{number}", running)) for number in range(hosts)]
    async with timed("a machine boots on each", lambda: sum(running.values()) == hosts):
        ids = [instance.id for instance in await cloud.launch("all", hosts, enlistment)]
    async with timed("nothing but heartbeats"):
        await asyncio.sleep(1.25 * m.HEARTBEAT_S)
    async with timed("100 listings"):
        for _ in range(100):
            await cloud.instances()
    async with timed("all are terminated", lambda: not any(running.values())):
        await cloud.terminate(ids)
    for task in tasks:
        task.cancel()
    await asyncio.gather(cloud.close(), *tasks, return_exceptions=True)


def main() -> None:
    hosts = int(sys.argv[1]) if len(sys.argv) > 1 else 1000
    raise_file_limit()
    authority = Authority.create()
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    spec = SimulatedSpec(f"https://127.0.0.1:{port}", authority.secret_for("cloud"), authority.ca_pem)
    with tempfile.TemporaryDirectory() as folder:
        settings = Settings(
            directory=folder,
            port=port,
            token=spec.token,
            identity=authority.issue("cloud"),
            boot_s=(0, 0),
            capacity=[(0, hosts)],
            local=False,
        )
        Path(folder, "settings.json").write_bytes(msgspec.json.encode(settings))
        with subprocess.Popen([sys.executable, "-m", "ebbtide.cloud.simulated", f"{folder}/settings.json"]) as cloud:
            try:
                uvloop.run(measure(spec, cloud.pid, hosts, Enlistment([], authority.issue("launch-all"))))
            finally:
                cloud.terminate()


if __name__ == "__main__":
    main()
