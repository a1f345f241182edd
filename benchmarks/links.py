"""Round trips on a link, and bulk transfer beside a computing main thread: `python benchmarks/links.py`.

Two processes on loopback. A listener on 127.0.0.2 counts as another host, so it gets TLS.
"""

import asyncio
import multiprocessing
import statistics
import threading
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import uvloop

from ebbtide.net import bulk, handshake, link, sockets
from ebbtide.net.authority import Authority

IDENTITY = Authority.create().issue("job-1")
HOSTS = {"plain": "127.0.0.1", "TLS": "127.0.0.2"}
PARCEL_MIB = 64
FLEET = 1400  # machines and coordinators
FORK = multiprocessing.get_context("fork")


def echo(listener):
    async def serve():
        def on_link(new):
            new.on_frame = new.send

        link.Server(listener, IDENTITY, target="t", secret_for=handshake.only(IDENTITY), on_link=on_link)
        await asyncio.Event().wait()

    uvloop.run(serve())


async def round_trips(address: str, count: int) -> float:
    """Seconds to dial and make `count` round trips of 100 bytes."""
    done, left, began = asyncio.Event(), count, time.perf_counter()

    def on_frame(frame):
        nonlocal left
        left -= 1
        if left:
            dialled.send(frame)
        else:
            done.set()

    dialled = link.DialledLink(
        address, IDENTITY, server="job-1", target="t", label="", on_frame=on_frame, on_close=print
    )
    dialled.send(bytes(100))
    await done.wait()
    dialled.close()
    return time.perf_counter() - began


def measure_link(name: str, host: str) -> None:
    with sockets.listen(host) as listener:
        server, address = FORK.Process(target=echo, args=(listener,)), sockets.address_of(listener)
        server.start()

    async def measure():
        first = statistics.median([await round_trips(address, 1) for _ in range(100)])
        trip = statistics.median([await round_trips(address, 2000) for _ in range(5)]) / 2000
        print(f"{name}: dial to first answer {first * 1e3:.2f} ms, round trip {trip * 1e6:.0f} us")

    uvloop.run(measure())
    server.kill()


def measure_takeover(name: str, host: str) -> None:
    """The listener's CPU time when a whole fleet dials it at once."""
    with sockets.listen(host) as listener:
        server, address = FORK.Process(target=echo, args=(listener,)), sockets.address_of(listener)
        server.start()

    async def dial_all():
        await asyncio.gather(*(round_trips(address, 1) for _ in range(FLEET)))

    uvloop.run(dial_all())
    cpu_s = int(Path(f"/proc/{server.pid}/schedstat").read_text().split()[0]) / 1e9
    print(f"{name}: {FLEET} dials at once cost the listener {cpu_s:.2f} s of CPU")
    server.kill()


GRID = np.ones(20_000)
WORK: dict[str, Callable[[], object]] = {
    "idle": lambda: time.sleep(0.001),
    "NumPy": lambda: GRID * GRID + GRID,
    "pure Python": lambda: sum(number for number in range(1000)),
}


def send(address, work, go):
    body = np.ones(PARCEL_MIB << 20, np.uint8)
    sender = bulk.BulkSender(address, IDENTITY, "t", print)
    sender.send(b"ready", [])
    go.wait()
    sender.send(b"parcel", [body.data])
    while True:
        work()


def measure_bulk(host: str, work: Callable[[], object]) -> float:
    arrived, go = threading.Event(), FORK.Event()
    listener = bulk.BulkListener(host, IDENTITY, "t", lambda *_: arrived.set())
    sender = FORK.Process(target=send, args=(f"{host}:{listener.port}", work, go))
    sender.start()
    arrived.wait()
    arrived.clear()
    began = time.perf_counter()
    go.set()
    while not arrived.is_set():
        work()
    seconds = time.perf_counter() - began
    sender.kill()
    listener.close()
    return PARCEL_MIB / seconds


if __name__ == "__main__":
    sockets.raise_file_limit()
    for name, host in HOSTS.items():
        measure_link(name, host)
        measure_takeover(name, host)
        for doing, work in WORK.items():
            rate = statistics.median(measure_bulk(host, work) for _ in range(3))
            print(f"{name}: {PARCEL_MIB} MiB parcel, both main threads {doing}: {rate:.0f} MiB/s", flush=True)
