"""What an agent and its workers cost, and how soon it reports: `python -m benchmarks.agent [MODULE ...]`.

The workers are the real runtime, with a job that imports the modules named, waiting for a coordinator. Times run
to the report's arrival at the controller.
"""

import asyncio
import os
import re
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from tests.agent.rig import Rig, parent_of

ROUNDS = 20


def mebibytes(pid: int, field: str) -> float:
    return (
        sum(map(int, re.findall(rf"^{field}\w*: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text(), re.M))) / 1024
    )


def cpu_s(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def timed(rig: Rig, *seats: int) -> float:
    began = time.perf_counter()
    rig.order(*seats)
    for seat in seats:
        await rig.running(seat)
    return time.perf_counter() - began


def show(what: str, seconds: list[float]) -> None:
    print(f"{what}: median {statistics.median(seconds) * 1e3:.1f} ms, worst {max(seconds) * 1e3:.1f} ms")


async def measure(rig: Rig) -> None:
    rig.add_job(on_import="\n".join(f"import {module}" for module in sys.argv[1:]))
    began = time.perf_counter()
    await rig.start(slots=16, entry="ebbtide.runtime.main:run")
    await rig.until(lambda: rig.report)
    show("agent's start to first report", [time.perf_counter() - began])
    print(f"an empty machine: {sum(mebibytes(pid, 'Private') for pid in rig.family()):.1f} MiB unshared,", end=" ")
    print(f"{sum(mebibytes(pid, 'Pss_Anon') for pid in rig.family()):.1f} MiB of heap in all")
    show("a job's first seat (fetch, load, fork)", [await timed(rig, 1)])
    starts, deaths, terms = [], [], []
    for seat in range(2, 2 + ROUNDS):
        await asyncio.sleep(0.1)
        starts.append(await timed(rig, seat))
        await asyncio.sleep(0.1)
        began = time.perf_counter()
        os.kill(rig.seat(seat).pid, signal.SIGKILL)
        await rig.ended(seat)
        deaths.append(time.perf_counter() - began)
    for first in range(100, 100 + 16 * ROUNDS, 16):
        terms.append(await timed(rig, *range(first, first + 16)))
        await asyncio.sleep(0.2)
    show("one more seat", starts)
    show("SIGKILL to report", deaths)
    show("a new term (16 workers replace 16)", terms)
    await asyncio.sleep(1)
    workers = rig.family("ebb-worker")
    print(f"an idle worker: {statistics.median(mebibytes(pid, 'Private') for pid in workers):.1f} MiB,", end=" ")
    print(f"{statistics.median(map(cpu_s, workers)) * 1e3:.1f} ms of CPU so far")
    print(f"its keeper: {statistics.median(mebibytes(parent_of(pid), 'Private') for pid in workers):.1f} MiB")
    before = cpu_s(rig.agent.pid)
    await asyncio.sleep(10)
    print(f"the agent, with 16 seats: {(cpu_s(rig.agent.pid) - before) * 100:.2f} ms of CPU a second")


async def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(Path(folder))
        try:
            await measure(rig)
        finally:
            rig.close()


if __name__ == "__main__":
    uvloop.run(main())
