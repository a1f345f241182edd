"""What a replay or a simulation found. Times are the workload's seconds."""

from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct, field

from ebbtide.base import userfiles


class Resize(Struct):
    """One decision that changed the members or the partition map; the sizes are equal for a mere move."""

    at_s: float
    iteration: int
    from_workers: int = field(name="from")
    to_workers: int = field(name="to")
    pause_s: float = 0.0


class JobOutcome(Struct):
    """What happened to one job of the workload."""

    name: str
    submitted_s: float
    started_s: float | None = None
    finished_s: float | None = None
    answer_ok: bool | None = None
    faults_hit: int = 0
    rollbacks: int = 0
    resizes: list[Resize] = []
    details: dict[str, Any] = {}


class WorkloadReport(Struct):
    """The result of running one workload under one policy."""

    mode: Literal["replay", "simulate"]
    policy: str
    machine_minutes: float
    machines_left: int
    longest_leak_s: float
    faults_fired: int
    jobs: list[JobOutcome]
    workload: str = ""
    audit_ok: bool | None = None  # whether a replay's history keeps every promise
    details: dict[str, Any] = {}  # whatever else the mode measured
    version: int = 1


def write(report: WorkloadReport, path: str | Path) -> None:
    userfiles.write_bytes(path, msgspec.json.encode(report) + b"\n")
