"""Moves a large array into a job and out of one, and compares each leg with `cp` and `sync` of the same bytes.

In: `ebbtide submit` uploads a .npy file, and the blocks read their rows of it. Out: the blocks write their rows, and
`ebbtide result --save` fetches them, followed by `sync`. With --remote the command runs in a mount namespace
that hides the cluster's directory, as if on another host with only client.json. Every row is checked.
With a folder it needs 2.2 times the array's size on the disk, and with S3 (three local nodes) 4.5 times.
"""

import argparse
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

import ebbtide
from ebbtide.cluster import CloudConfig, ClusterConfig, up

COLUMNS, BLOCK_ROWS = 1 << 17, 64  # a row is 1 MiB


class Rows(ebbtide.Job):
    """Each block reads its rows of `path`, or writes them if there is none, and reports when it began and ended."""

    def __init__(self, gib, path=None):
        self.rows = round(gib * 1024)
        self.blocks, self.input = self.rows // BLOCK_ROWS, path and ebbtide.Input(path)

    def setup(self, block):
        return {}

    def step(self, block, state):
        return True

    def result(self, block, state):
        block.allreduce(0)
        first, began = block.index * BLOCK_ROWS, time.time()
        region = slice(first, first + BLOCK_ROWS)
        if self.input:
            check_rows(self.input[region], first)
        else:
            block.write("u", make_rows(first), region, self.rows)
        return block.allreduce(time.time(), "max") - block.allreduce(began, "min")


def make_rows(first: int) -> np.ndarray:
    """Random, so that no store can compress them. Each row begins with its number."""
    rows = np.random.default_rng(first).integers(0, 1 << 63, COLUMNS) ^ np.arange(first, first + BLOCK_ROWS)[:, None]
    rows[:, 0] = np.arange(first, first + BLOCK_ROWS)
    return rows


def check_rows(rows: np.ndarray, first: int) -> None:
    numbers = np.arange(first, first + BLOCK_ROWS)
    assert (rows[:, 0] == numbers).all() and len(set(rows[:, -1] ^ numbers)) == 1


def timed(*command: object) -> tuple[float, float]:
    """Seconds, and the peak of the command's memory in MiB."""
    began = time.monotonic()
    process = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    complaint = process.stderr.read()
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, complaint.decode()
    return time.monotonic() - began, usage.ru_maxrss / 1024


def copy_s(path: Path) -> float:
    """The quicker of two copies, since the first may pay for memory that the machine has never touched."""
    copy, seconds = path.with_name("copy"), []
    for _ in range(2):
        seconds.append(timed("cp", "--reflink=never", path, copy)[0] + timed("sync", copy)[0])
        copy.unlink()
    os.sync()
    return min(seconds)


class Watcher(threading.Thread):
    """Keeps the peak memory of each kind of process, and the slowest answer to a request for the job's status."""

    def __init__(self, client: ebbtide.Client, controllers: list[int]) -> None:
        super().__init__(daemon=True)
        self.client, self.controllers, self.done = client, controllers, threading.Event()
        self.peaks: dict[str, float] = {}
        self.slowest_s = 0.0

    def run(self) -> None:
        while not self.done.wait(0.1):
            began = time.monotonic()
            jobs = self.client.jobs()
            self.slowest_s = max(self.slowest_s, time.monotonic() - began)
            tasks = [(task.role, task.pid) for job in jobs for task in self.client.seats(job.id)]
            for role, pid in [*(("controller", pid) for pid in self.controllers), *tasks]:
                with suppress(OSError, IndexError):
                    peak = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024
                    self.peaks[role] = max(self.peaks.get(role, 0), peak)


@contextmanager
def cluster_in(folder: Path, options: argparse.Namespace) -> Iterator[tuple[ebbtide.Client, list[object]]]:
    """Yields a client, and the start of a command that reaches the cluster."""
    cloud = CloudConfig(slots_per_machine=options.workers, boot_s=(0, 0))
    config = ClusterConfig(directory=str(folder / "cluster"), cloud=cloud, replicated=options.store == "s3")
    with up(config) as cluster, cluster.client() as client:
        access = shutil.copy(folder / "cluster" / "client.json", folder)
        addresses = ebbtide.client.access.read_access(Path(access)).addresses
        watcher = Watcher(client, [client.health(address).pid for address in addresses])
        watcher.start()
        hidden = ["unshare", "-rm", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', folder / "cluster"]
        yield (
            client,
            [*(hidden if options.remote else []), "env", f"EBBTIDE_CLUSTER={access}", sys.executable, "-m", "ebbtide"],
        )
        watcher.done.set()
        watcher.join()
        peaks = ", ".join(f"{role} {peak:.0f}" for role, peak in watcher.peaks.items())
        print(f"  peak MiB: {peaks}; slowest other request: {watcher.slowest_s * 1e3:.0f} ms")
    shutil.rmtree(folder / "cluster")


def run_job(client: ebbtide.Client, command: list[object], options: argparse.Namespace, *words: str) -> tuple:
    words = "-p", f"gib={options.gib}", "-n", options.workers, "--policy", "fixed", *words
    submitted = timed(*command, "submit", f"{__file__}:Rows", *words)
    status = client.wait("rows")
    assert status.state == "completed", status.error
    return submitted, client.result("rows")


def report(legs: dict[str, float], copy: float, gib: float, client_mib: float) -> None:
    for name, seconds in {"cp and sync": copy, **legs, "both legs": sum(legs.values())}.items():
        print(f"  {name:14} {seconds:6.1f} s {gib / seconds:6.2f} GiB/s  {copy / seconds:5.2f} of cp's speed")
    print(f"  peak MiB: client {client_mib:.0f}", flush=True)


def way_in(folder: Path, options: argparse.Namespace) -> None:
    path, rows = folder / "in.npy", round(options.gib * 1024)
    with open(path, "wb") as file:
        np.lib.format.write_array_header_1_0(file, {"descr": "<i8", "fortran_order": False, "shape": (rows, COLUMNS)})
        file.writelines(make_rows(first).data for first in range(0, rows, BLOCK_ROWS))
    timed("sync", path)
    copy = copy_s(path)
    with cluster_in(folder, options) as (client, command):
        (upload_s, client_mib), read_s = run_job(client, command, options, "-p", f"path={path}")
        report({"upload": upload_s, "blocks read": read_s}, copy, options.gib, client_mib)
    path.unlink()


def way_out(folder: Path, options: argparse.Namespace) -> None:
    path = folder / "out.npy"
    with cluster_in(folder, options) as (client, command):
        _, write_s = run_job(client, command, options)
        fetch_s, client_mib = timed(*command, "result", "rows", "--array", "u", "--save", path)
        fetch_s += timed("sync", path)[0]
    os.sync()
    report({"blocks write": write_s, "fetch and sync": fetch_s}, copy_s(path), options.gib, client_mib)
    fetched = ebbtide.Input(path)
    for first in range(0, len(fetched), BLOCK_ROWS):
        assert np.array_equal(fetched[first : first + BLOCK_ROWS], make_rows(first))
    path.unlink()


def run(folder: Path, options: argparse.Namespace) -> None:
    for way in options.ways:
        print(f"{options.gib:g} GiB {way}, {options.store}, {options.workers} workers{', remote' * options.remote}")
        (way_in if way == "in" else way_out)(folder, options)
