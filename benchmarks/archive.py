"""Measures a controller that has very many ended jobs: its memory, its takeover, and the calls that reach them.

    python -m benchmarks.archive --jobs 100000

The jobs are written as records of ended jobs, as an older version left them, so the run times their migration too.
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from ebbtide.client import Client
from ebbtide.cluster import Cluster, ClusterConfig, up
from ebbtide.cluster.tomlfile import from_table
from ebbtide.control.core import records
from ebbtide.protocol.api import job_id
from ebbtide.protocol.jobs import JobSpec, Limits
from ebbtide.store.records import SqliteSpec, open_records

ROUND = 10_000  # jobs in the records at once: the most that an older version kept


async def write_ended_jobs(folder: Path, numbers: range) -> None:
    store, writes, limits = open_records(SqliteSpec(str(folder))), {}, Limits(8, 1, 64)
    now = time.time()
    for number in numbers:
        key, at = f"run-{number}", now - 60 + (number - numbers.start) * 1e-4
        id, spec = job_id(key), JobSpec(f"case-{number % 5000}", "job.py:Job", {"n": number}, 64, limits, "adaptive")
        writes[f"specs/{id}"] = records.encode(records.SpecRecord(key, spec, "checksum", at))
        writes[f"jobs/{id}"] = records.encode(records.JobRecord(limits, "cancelled", ended_at=at, finished_at=at))
        writes[f"seats/{id}"] = records.encode(records.SeatsRecord(slot_s={int(now // 3600 * 3600): 60.0}))
    leadership = await store.lead("benchmark")
    await leadership.commit(writes)
    await leadership.resign()
    await store.close()


def start_leader(cluster: Cluster) -> float:
    """Returns the seconds from starting the process until it leads."""
    controller, began = cluster.service("controller-0"), time.perf_counter()
    controller.start()
    while not ((health := cluster.health(controller)) and health.leading):
        time.sleep(0.005)
    return time.perf_counter() - began


def memory_mib(cluster: Cluster) -> float:
    status = Path(f"/proc/{cluster.service('controller-0').pid}/status").read_text()
    return int(status.partition("VmRSS:")[2].split()[0]) / 1024


def show_time(what: str, call: Callable[[int], object], times: int) -> None:
    taken = []
    for number in range(times):
        began = time.perf_counter()
        call(number)
        taken.append(time.perf_counter() - began)
    print(f"{what}: median {statistics.median(taken) * 1e3:.1f} ms, worst {max(taken) * 1e3:.1f} ms", flush=True)


def fill(cluster: Cluster, count: int) -> None:
    for first in range(0, count, ROUND):
        numbers = range(first, min(count, first + ROUND))
        cluster.service("controller-0").stop()
        asyncio.run(write_ended_jobs(cluster.directory / "records", numbers))
        takeover_s, memory, began = start_leader(cluster), memory_mib(cluster), time.perf_counter()
        last = cluster.directory / "checkpoints" / "jobs" / job_id(f"run-{numbers[-1]}")
        while not last.exists():
            time.sleep(0.2)
        print(
            f"{len(numbers)} jobs in the records, {first} archived: leads in {takeover_s:.2f} s, {memory:.0f} MiB; "
            f"migrated in {time.perf_counter() - began:.0f} s",
            flush=True,
        )
        time.sleep(3)


def measure(cluster: Cluster, client: Client, count: int) -> None:
    cluster.service("controller-0").stop()
    print(f"{count} archived: leads in {start_leader(cluster):.2f} s, {memory_mib(cluster):.0f} MiB", flush=True)
    if not count:
        return
    ids = [job_id(f"run-{number * 7919 % count}") for number in range(100)]
    show_time("status by id", lambda number: client.job(ids[number]), 100)
    show_time("status by name", lambda number: client.job(f"case-{number * 37 % min(count, 5000)}"), 100)
    marks = [client.job(id) for id in ids[:20]]
    show_time("a page of 1,000", lambda number: client.jobs(last=1000, before=marks[number]), 20)
    show_time("the largest ten", lambda _: client.storage(), 20)
    show_time("all jobs", lambda _: client.jobs(), 3)
    show_time("cost of all jobs", lambda _: client.cost(), 3)
    assert len(client.jobs()) == count
    show_time("delete", lambda number: client.delete(ids[number]), 20)
    print(f"memory afterwards: {memory_mib(cluster):.0f} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=100_000)
    parser.add_argument("--folder", help="where the cluster's directory is made")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        config = from_table({"directory": f"{folder}/cluster"}, ClusterConfig)
        with up(config) as cluster, cluster.client() as client:
            measure(cluster, client, 0)
            fill(cluster, options.jobs)
            measure(cluster, client, options.jobs)


if __name__ == "__main__":
    main()
