"""What an idle worker costs: its own memory, and the time from the order to start it until it runs."""

import asyncio
import re
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.common import show
from tests.agent.rig import Rig

WORKERS = 16


def private_mib(pid: int) -> float:
    rollup = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return sum(map(int, re.findall(r"^Private\w*: +(\d+)", rollup, re.M))) / 1024


async def measure() -> None:
    """The agent and the workers are real. They wait for a coordinator that never comes."""
    with tempfile.TemporaryDirectory() as folder:
        rig, starts = Rig(Path(folder)), []
        try:
            rig.add_job()
            await rig.start(slots=WORKERS, entry="ebbtide.runtime.main:run")
            await rig.until(lambda: rig.report)
            for count in range(1, WORKERS + 1):
                began = time.perf_counter()
                rig.order(*range(1, count + 1))
                await rig.running(count)
                starts.append(time.perf_counter() - began)
                await asyncio.sleep(0.1)
            await asyncio.sleep(1)
            show("starting a job's first worker on a machine", starts[:1])
            show("starting one more", starts[1:])
            print(f"  an idle worker: {statistics.median(map(private_mib, rig.family('ebb-worker'))):.1f} MiB")
        finally:
            rig.close()
