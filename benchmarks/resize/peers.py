"""Runs the peers (MPI and torchrun) through `peers/run.py`, and works out their overheads and pauses."""

import json
import os
import subprocess
import sys
import tempfile
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from benchmarks.resize.answers import stencil_answer
from ebbtide.job.process.environment import ENVIRONMENT

PEERS = Path(__file__).parent.parent / "peers"
YIELD = {"MPIR_CVAR_ENABLE_HEAVY_YIELD": "1"}
TCP = {"MPIR_CVAR_NOLOCAL": "1", "MPIR_CVAR_CH4_NETMOD": "ofi", "FI_PROVIDER": "tcp", "FI_TCP_IFACE": "lo"}
TORCH = {
    "TORCH_DISABLE_SHARE_RDZV_TCP_STORE": "1",
    "RDZV": "last_call_timeout=1,keep_alive_interval=1",
    "TORCHRUN": "--monitor-interval=0.02",
    "GLOO_SOCKET_IFNAME": "lo",
}

Log = list[dict[str, Any]]


def run(kind: str, size: str, small: int, big: int, runs: int, settings: dict[str, str]) -> list[Log]:
    """The ends of each run's iterations, once its answer is known to be right."""
    crowded = YIELD if big > len(os.sched_getaffinity(0)) else {}  # spinning ranks would starve one another
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = {**os.environ, "PATH": path, **ENVIRONMENT, **crowded, **settings}  # as a worker has it
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "runs")
        command = [sys.executable, "run.py", *map(str, (out, kind, size, small, big, runs))]
        subprocess.run(command, cwd=PEERS, env=environment, check=True, stdout=subprocess.DEVNULL)
        records = [json.loads(line) for line in out.read_text().splitlines()]
    for record in records:
        if record["err"] or record["log"][-1]["digest"] != stencil_answer(size, record["log"][-1]["final"]):
            raise SystemExit(f"the peer {kind} failed: {record['err'] or 'wrong answer'}")
    return [[entry for entry in record["log"] if "t" in entry] for record in records]


def overheads_s(logs: list[Log]) -> list[float]:
    """The last iteration overlaps the teardown, and is left out."""
    return [after["t"] - before["t"] - after["compute"] for log in logs for before, after in pairwise(log[:-1])]


def pauses_s(logs: list[Log], growing: bool) -> list[float]:
    pauses = []
    for log in logs:
        gaps = [after["t"] - before["t"] for before, after in pairwise(log)]
        for at, (before, after) in enumerate(pairwise(log)):
            if before["n"] != after["n"] and (after["n"] > before["n"]) == growing:
                pauses.append(max(gaps[max(0, at - 1) : at + 3]) - median(gaps))
    return pauses
