"""Measures the stores on this host, with real servers on loopback. Times are given as median / p99 / worst.

records  commits to SQLite and to etcd
blobs    writes and reads of a folder and of Garage
spread   the bytes and CPU time of each Garage node, for several numbers of nodes
bulk     a large array on its way into a job and out of one
"""

import asyncio
import itertools
import os
import resource
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.common import make_parser, show
from benchmarks.stores import bulk, spread
from ebbtide.store import directory, sqlite
from ebbtide.store.backends import open_blobs, open_records
from ebbtide.store.blobs import BlobsSpec
from ebbtide.store.records import RecordsSpec
from tests.store.rig import running


def timed(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


async def commits(name: str, spec: RecordsSpec) -> None:
    records = open_records(spec)
    leadership = await records.lead("benchmark")
    for size, count in [(1, 1000), (100, 200)]:
        seconds = []
        for turn in range(count):
            start = time.perf_counter()
            await leadership.commit({f"{size}/{turn}/{i}": bytes(500) for i in range(size)})
            seconds.append(time.perf_counter() - start)
        show(f"{name}: commit of {size} x 500 B, ms", seconds, f"; {size * count / sum(seconds):.0f} writes/s")
    start = time.perf_counter()
    await leadership.resign()
    loaded = await (await records.lead("benchmark")).load("")
    print(f"{name}: resign, lead and load {len(loaded)} records: {time.perf_counter() - start:.2f} s")
    await records.close()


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


def main() -> None:
    parser = make_parser("stores", __doc__)
    parser.add_argument("part", choices=["records", "blobs", "spread", "bulk"])
    parser.add_argument("--nodes", type=int, nargs="+", default=[3, 6], help="for spread")
    group = parser.add_argument_group("bulk", bulk.__doc__)
    group.add_argument("--gib", type=float, default=10)
    group.add_argument("--workers", type=int, default=8)
    group.add_argument("--store", choices=["folder", "s3"], default="folder")
    group.add_argument("--ways", nargs="+", choices=["in", "out"], default=["in", "out"])
    group.add_argument("--remote", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if options.part == "records":
            asyncio.run(commits("sqlite", sqlite.create(folder / "records")))
            with running(folder / "etcd", "etcd") as rig:
                asyncio.run(commits("etcd", rig.stores.records))
        elif options.part == "blobs":
            with running(folder / "garage", "garage") as rig:
                transfers("garage", rig.stores.blobs)
            transfers("directory", directory.create(folder / "blobs"))
        elif options.part == "spread":
            spread.run(folder, options.nodes)
        else:
            bulk.run(folder, options)


if __name__ == "__main__":
    main()
