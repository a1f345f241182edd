"""Measures the record and checkpoint stores on this machine, with real servers on loopback.

python -m benchmarks.stores [records] [takeover] [blobs] [outage]
"""

import asyncio
import functools
import itertools
import os
import resource
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from ebbtide.store import directory, sqlite
from ebbtide.store.blobs import BlobsError, BlobsSpec, MissingBlobError, open_blobs
from ebbtide.store.records import RecordsSpec, open_records
from tests.store.rig import Rig, running
from tests.store.test_etcd_members import etcd_leader
from tests.store.test_records_contract import COUNTER

FAULTS = (signal.SIGKILL, signal.SIGSTOP)


def timed(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def spread(seconds: list[float]) -> str:
    return f"median {statistics.median(seconds) * 1e3:.1f} ms, worst of {len(seconds)} {max(seconds) * 1e3:.1f} ms"


async def commits(name: str, spec: RecordsSpec) -> None:
    records = open_records(spec)
    spell = await records.lead("benchmark")
    for size, count in [(1, 1000), (100, 200)]:
        seconds = []
        for turn in range(count):
            start = time.perf_counter()
            await spell.commit({f"{size}/{turn}/{i}": bytes(500) for i in range(size)})
            seconds.append(time.perf_counter() - start)
        print(f"{name}: commit of {size} x 500 B: {spread(seconds)}; {size * count / sum(seconds):.0f} writes/s")
    start = time.perf_counter()
    await spell.resign()
    loaded = await (await records.lead("benchmark")).load("")
    print(f"{name}: resign, lead and load {len(loaded)} records: {time.perf_counter() - start:.2f} s")
    await records.close()


async def takeover(spec: RecordsSpec, fault: signal.Signals, also: Callable[[], None] = lambda: None) -> float:
    leader = await asyncio.create_subprocess_exec(
        sys.executable, "-c", COUNTER, msgspec.json.encode(spec), stdout=asyncio.subprocess.PIPE
    )
    assert leader.stdout is not None
    await leader.stdout.readline()
    records = open_records(spec)
    standby = asyncio.create_task(records.lead("standby"))
    await asyncio.sleep(1)
    start = time.perf_counter()
    leader.send_signal(fault)
    also()
    await standby
    seconds = time.perf_counter() - start
    await records.close()
    if leader.returncode is None:
        leader.kill()
    await leader.communicate()
    return seconds


async def stall(rig: Rig, fault: Callable[[], object]) -> float:
    """The longest commit around a fault."""
    records = open_records(rig.stores.records)
    spell = await records.lead("benchmark")
    work, longest = asyncio.create_task(asyncio.to_thread(fault)), 0.0
    until = time.perf_counter() + 0.5
    while not work.done() or time.perf_counter() < until:
        start = time.perf_counter()
        await spell.commit({"key": b"x"})
        longest = max(longest, time.perf_counter() - start)
    await records.close()
    return longest


def restart(rig: Rig, number: int) -> None:
    rig.kill(number)
    rig.empty_disk(number)
    rig.start(number)
    rig.ready()


async def measure_records(folder: Path) -> None:
    await commits("sqlite", sqlite.found(folder / "records"))
    with running(folder / "etcd", "etcd") as rig:
        await commits("etcd", rig.stores.records)
        for fault in FAULTS:
            faulted, returning = [], []
            for _ in range(4):
                number = await etcd_leader(rig)
                faulted.append(await stall(rig, functools.partial(rig.signal, number, fault)))
                returning.append(await stall(rig, functools.partial(restart, rig, number)))
            print(f"etcd: longest commit after {fault.name} of its leader: {spread(faulted)}")
            print(f"etcd: longest commit while that member returns empty: {spread(returning)}")


async def measure_takeover(folder: Path) -> None:
    with running(folder / "etcd", "etcd") as rig:
        for name, spec in [("sqlite", sqlite.found(folder / "records")), ("etcd", rig.stores.records)]:
            for fault in FAULTS:
                print(f"{name}: takeover after {fault.name}: {spread([await takeover(spec, fault) for _ in range(3)])}")
        seconds = []
        for _ in range(5):
            number = await etcd_leader(rig)
            pause = functools.partial(rig.signal, number, signal.SIGSTOP)
            seconds.append(await takeover(rig.stores.records, signal.SIGKILL, pause))
            restart(rig, number)
        print(f"etcd: takeover when etcd's leader falls silent at the same moment: {spread(seconds)}")


def transfers(name: str, spec: BlobsSpec) -> None:
    for size, count, threads in [
        (1 << 10, 100, 1),
        (1 << 10, 600, 24),
        (64 << 10, 600, 24),
        (256 << 20, 1, 1),
        (64 << 20, 12, 6),
    ]:
        data, keys = os.urandom(size), [f"{size}-{threads}/{i}" for i in range(count)]
        clients = itertools.cycle([open_blobs(spec) for _ in range(min(threads, 6))])
        memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        with ThreadPoolExecutor(threads) as pool:
            put = timed(lambda: list(pool.map(lambda key: next(clients).put(key, [data]), keys)))  # noqa: B023
            memory = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - memory
            get = timed(lambda: list(pool.map(lambda key: len(next(clients).get(key, 0, size)), keys)))  # noqa: B023
        mib = size * count / 2**20
        print(
            f"{name}: {count} x {size >> 10} KiB, {threads} at once: put {count / put:.0f}/s, {mib / put:.0f} MiB/s "
            f"(peak memory +{memory >> 10} MiB); get {count / get:.0f}/s, {mib / get:.0f} MiB/s"
        )


async def measure_blobs(folder: Path) -> None:
    with running(folder / "garage", "garage") as rig:
        transfers("garage", rig.stores.blobs)
        print(f"garage: an emptied node is whole again after {timed(lambda: restart(rig, 1)):.1f} s")
    transfers("directory", directory.found(folder / "blobs"))


async def measure_outage(folder: Path) -> None:
    with running(folder / "garage", "garage") as rig:
        for fault in FAULTS:
            rig.signal(1, fault)
            start, puts, gets = time.perf_counter(), [], []
            for turn in range(1000):
                blobs, key = open_blobs(rig.stores.blobs), f"{fault.name}/{turn}"
                puts.append(timed(functools.partial(blobs.put, key, [os.urandom(1 << 20)])))
                gets.append(timed(functools.partial(blobs.get, key, 0, 1 << 20)))
                try:
                    blobs.get("never/written")
                except MissingBlobError:
                    break
                except BlobsError:
                    pass
            print(f"garage: after {fault.name} of a node: put {spread(puts)}; get {spread(gets)}")
            print(f"garage: absences are confirmed again after {time.perf_counter() - start:.1f} s")
            restart(rig, 1)


if __name__ == "__main__":
    parts = {"records": measure_records, "takeover": measure_takeover, "blobs": measure_blobs, "outage": measure_outage}
    if not set(sys.argv[1:]) <= set(parts):
        sys.exit(__doc__)
    for part in sys.argv[1:] or parts:
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(parts[part](Path(scratch)))
