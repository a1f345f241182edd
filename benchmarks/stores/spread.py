"""What each Garage node takes of the same writes, as the store gets more nodes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ebbtide.store.backends import open_blobs
from tests.store.rig import Rig, running

LOADS = (16 << 20, 32), (64 << 10, 480)  # an object's bytes, and how many are written
IDLE_S = 5.0


def cpu_seconds(rig: Rig) -> list[float]:
    """Of each node's launcher and Garage together."""

    def ticks(pid: int) -> int:
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))

    nodes = rig.processes.items()
    return [(ticks(one.pid) + ticks(rig.server_pid(number))) / os.sysconf("SC_CLK_TCK") for number, one in nodes]


def stored_mib(rig: Rig) -> list[float]:
    blocks = "blocks/??/??/" + "?" * 64
    return [sum(path.stat().st_size for path in member.data.glob(blocks)) / 2**20 for member in rig.members]


def gains(before: list[float], after: list[float]) -> str:
    each = [last - first for first, last in zip(before, after, strict=True)]
    return f"{sum(each) / len(each):.2f} ({min(each):.2f} to {max(each):.2f})"


def write(rig: Rig, size: int, count: int) -> None:
    """There are 32 clients, and each chooses its own node, as workers do."""
    clients = [open_blobs(rig.stores.blobs) for _ in range(32)]
    stored, cpu, start = stored_mib(rig), cpu_seconds(rig), time.perf_counter()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda i: clients[i % len(clients)].put(f"{size}/{i}", [os.urandom(size)]), range(count)))
    seconds = time.perf_counter() - start
    time.sleep(1)  # for the third copies
    print(
        f"{len(rig.members)} nodes, {count} x {size >> 10} KiB in {seconds:.1f} s: "
        f"MiB a node {gains(stored, stored_mib(rig))}; CPU s a node {gains(cpu, cpu_seconds(rig))}"
    )


def run(folder: Path, sizes: list[int]) -> None:
    for nodes in sizes:
        with running(folder / "garage", "garage", hosts=("127.0.0.1",) * nodes) as rig:
            cpu = cpu_seconds(rig)
            time.sleep(IDLE_S)
            print(f"{nodes} nodes, idle for {IDLE_S:g} s: CPU s a node {gains(cpu, cpu_seconds(rig))}")
            for size, count in LOADS:
                write(rig, size, count)
