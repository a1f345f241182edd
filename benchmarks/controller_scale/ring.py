"""Runs a workload's job as ring.c. The replay's own program is Python, whose ranks store twenty times as much."""

import shutil
import subprocess
import sys
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job


def build(folder: Path) -> Path:
    source, compiler = Path(__file__).with_suffix(".c"), Path(sys.executable).with_name("mpicc")
    subprocess.run([compiler, "-O2", source, "-o", folder / "ring"], check=True)
    return folder / "ring"


@dataclass(frozen=True)
class Ring:
    """A replay's `SleepingProgram`."""

    built: Path
    seed: int

    def prepare(self, job: Job, folder: Path, speed: float) -> list[str]:
        costs, firsts = Costs(job, self.seed), np.arange(job.workers) * job.blocks // job.workers
        by_iteration = [np.add.reduceat(costs.blocks(at), firsts, dtype=np.float64) for at in range(job.iterations)]
        (folder / "costs").write_bytes((np.transpose(by_iteration) / speed).tobytes())
        shutil.copy(self.built, folder / "ring")
        return ["./ring", str(job.iterations), str(job.serial_s / speed), str(_key(job)), "costs"]

    def answer(self, job: Job) -> str:
        words = np.arange(job.workers, dtype=np.uint64) + np.uint64(_key(job))
        for _ in range(job.iterations):
            words = _mix(words, np.roll(words, 1))
            words = _mix(words, words.sum())
        return str(words.sum())


def _key(job: Job) -> int:
    return zlib.crc32(job.name.encode())


def _mix(words: np.ndarray, other: np.ndarray) -> np.ndarray:
    return (words ^ words >> np.uint64(29)) * np.uint64(0x9E3779B97F4A7C15) + other
