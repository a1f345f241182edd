"""Workload files: a cloud, the jobs submitted to it, and what goes wrong. docs/simulating.md has an example."""

import itertools
import json
from collections import Counter
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import Meta, Struct

from ebbtide.base import userfiles
from ebbtide.base.text import explain_json_error
from ebbtide.job.spec import MAX_RANKS, Limits

MAX_BYTES = 256 * 2**20
MAX_ITERATIONS = 10_000_000
MAX_BLOCKS = 1_000_000
RANKS_PER_WORKER = 8

Seconds = Annotated[float, Meta(ge=0, le=1e9)]
Count = Annotated[int, Meta(ge=1, le=1_000_000)]
Sigma = Annotated[float, Meta(ge=0, le=5)]
Factor = Annotated[float, Meta(gt=0, le=1e6)]
Kind = Literal["stencil", "relaxation", "sweep"]
Moment = Literal["handoff"]
FaultKind = Literal[
    "kill_worker",
    "kill_machine",
    "kill_controller",
    "pause_machine",
    "pause_controller",
    "isolate_machine",
    "slow_machine",
    "fail_boot",
    "lose_reply",
]
LASTING_FAULTS = ("pause_machine", "pause_controller", "isolate_machine", "slow_machine")


class WorkloadError(ValueError):
    """The file cannot be used. The message names the file, the key and what is wrong."""


class _Strict(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


def _check_rising(key: str, values: list[float]) -> None:
    for before, after in itertools.pairwise(values):
        if after < before:
            raise ValueError(f"`{key}` must be in rising order, but {after:g} follows {before:g}")


class Cloud(_Strict, frozen=True):
    """The simulated cloud's terms. `capacity` lists (second, machines available from then on)."""

    slots_per_machine: Annotated[int, Meta(ge=1, le=4096)]
    boot_s: tuple[Seconds, Seconds]
    capacity: Annotated[list[tuple[Seconds, Annotated[int, Meta(ge=0)]]], Meta(min_length=1)]

    def __post_init__(self) -> None:
        _check_rising("boot_s", list(self.boot_s))
        _check_rising("capacity", [since_s for since_s, _ in self.capacity])
        if self.capacity[0][0] != 0:
            raise ValueError(f"`capacity` must begin at second 0, not {self.capacity[0][0]:g}")

    @property
    def quota(self) -> int:
        return self.capacity[0][1]


class Hot(_Strict, frozen=True):
    """A hot spot: this `fraction` of the blocks costs `factor` times as much, and moves `drift` blocks an iteration."""

    fraction: Annotated[float, Meta(ge=0, le=1)]
    factor: Factor
    drift: Annotated[float, Meta(ge=-1e6, le=1e6)] = 0.0


class Noise(_Strict, frozen=True):
    """Log-normal noise on each iteration's cost, with autocorrelation `rho`, and on each block's."""

    iteration: Sigma = 0.0
    rho: Annotated[float, Meta(ge=-1, le=1)] = 0.0
    block: Sigma = 0.0


class Job(_Strict, frozen=True):
    """One job of a workload. `work_s` lists (iteration, seconds of parallel work), and is interpolated between them."""

    name: Annotated[str, Meta(min_length=1, max_length=200)]
    kind: Kind
    submit_s: Seconds
    workers: Count
    min_workers: Count
    max_workers: Count
    iterations: Annotated[int, Meta(ge=1, le=MAX_ITERATIONS)]
    blocks: Annotated[int, Meta(ge=1, le=MAX_BLOCKS)]
    block_bytes: Annotated[int, Meta(ge=0, le=2**40)]
    work_s: Annotated[list[tuple[Annotated[float, Meta(ge=-1e12, le=1e12)], Seconds]], Meta(min_length=1)]
    serial_s: Seconds
    hot: Hot | None = None
    noise: Noise = Noise()

    def __post_init__(self) -> None:
        _check_rising("work_s", [iteration for iteration, _ in self.work_s])
        if not self.min_workers <= self.workers <= self.max_workers:
            raise ValueError(
                f"job {self.name}: `workers` ({self.workers}) must lie between"
                f" `min_workers` ({self.min_workers}) and `max_workers` ({self.max_workers})"
            )
        if self.workers > self.blocks:
            raise ValueError(f"job {self.name}: `workers` ({self.workers}) is more than `blocks` ({self.blocks})")

    @property
    def limits(self) -> Limits:
        return Limits(self.workers, self.min_workers, min(self.max_workers, self.blocks))

    def ranks(self, per_worker: int = RANKS_PER_WORKER) -> int:
        """Into how many ranks a replay groups its blocks. Each worker of the fixed size gets its stated blocks."""
        return min(self.blocks, self.workers * max(1, min(per_worker, MAX_RANKS // self.workers)))


class Fault(_Strict, frozen=True):
    """A fault to inject at `at_s`, or in the first handoff after that if `during` is set."""

    at_s: Seconds
    what: FaultKind
    count: Count = 1
    for_s: Seconds = 0.0
    factor: Factor | None = None
    during: Moment | None = None

    def __post_init__(self) -> None:
        if self.what in LASTING_FAULTS and not self.for_s:
            raise ValueError(f"{self.what} needs `for_s`")
        if self.what == "slow_machine" and self.factor is None:
            raise ValueError("slow_machine needs `factor`")


class Workload(_Strict, frozen=True):
    """The contents of a workload file."""

    name: str
    seed: int
    cloud: Cloud
    jobs: Annotated[list[Job], Meta(min_length=1)]
    faults: list[Fault] = []
    description: str = ""
    version: Literal[1] = 1

    def __post_init__(self) -> None:
        name, count = Counter(job.name for job in self.jobs).most_common(1)[0]
        if count > 1:
            raise ValueError(f"{count} jobs have the `name` {name}")
        slots = self.cloud.quota * self.cloud.slots_per_machine
        for job in self.jobs:
            if job.workers > slots:
                raise ValueError(f"job {job.name}: `workers` ({job.workers}) is more than `capacity` holds ({slots})")


_CHOICES = {"kind": get_args(Kind), "what": get_args(FaultKind), "during": get_args(Moment)}


def _without_repeats(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    found = dict(pairs)
    if len(found) < len(pairs):
        raise ValueError(f"the key `{Counter(key for key, _ in pairs).most_common(1)[0][0]}` is given twice")
    return found


def parse(document: Any, source: str = "the workload") -> Workload:
    """From decoded JSON. A whole number may be written 16, 16.0 or "16"."""
    try:
        return msgspec.convert(document, Workload, strict=False)
    except msgspec.ValidationError as error:
        choices = _CHOICES.get(str(error).rstrip("`").rpartition(".")[2], ())
        advice = f"; choose from {', '.join(choices)}" if choices else ""
        raise WorkloadError(f"{source}: {error}{advice}") from None


def load(path: str | Path) -> Workload:
    try:
        with open(path, "rb") as file:
            data = file.read(MAX_BYTES + 1)
    except OSError as error:
        raise WorkloadError(f"cannot read {path}: {error.strerror}") from None
    if len(data) > MAX_BYTES:
        raise WorkloadError(f"{path} is larger than {MAX_BYTES // 2**20} MiB")
    try:
        document = json.loads(data, object_pairs_hook=_without_repeats)
    except json.JSONDecodeError as error:
        raise WorkloadError(f"{path} is not valid JSON: {explain_json_error(error)}") from None
    except (ValueError, RecursionError) as error:
        raise WorkloadError(f"{path} is not valid JSON: {error}") from None
    return parse(document, str(path))


def save(workload: Workload, path: str | Path) -> None:
    userfiles.write_bytes(path, msgspec.json.encode(workload) + b"\n")
