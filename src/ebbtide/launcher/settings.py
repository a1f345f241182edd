"""All that a worker's ranks need to know of their job and their machine."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol, TypeVar

from ebbtide.base.history import History
from ebbtide.base.isolation import Isolation
from ebbtide.directory.job_directory import JobDirectory
from ebbtide.job.inputs import Opened
from ebbtide.job.spec import JobSpec
from ebbtide.launcher.cores.table import CoreTable
from ebbtide.rank.messages import ReadInput
from ebbtide.snapshot.host import Host

T = TypeVar("T")


class Retry(Protocol):
    def __call__(self, call: Callable[[], T]) -> T:
        """Repeats a call that uses the checkpoint store, until the store answers."""


@dataclass(frozen=True, kw_only=True)
class Settings:
    job: str
    spec: JobSpec
    task: int
    machine: str
    address: str  # the IP address on which the ranks listen
    host: Host
    secret: bytes  # of the attempt's workers. Ranks get only keys that are derived from it, one for each placement.
    environment: Mapping[str, str]  # of the ranks, with no credential of the cluster
    code: Path  # the job's shipped files, which nothing may change
    scratch: Path  # the worker's own folder, which someone else removes after it
    mapped_files: Path  # keeps copies of the files that ranks map and this machine lacks
    shared_arrays: Path  # for `ebbtide.shared`. All of the attempt's ranks on this machine use it, and none is saved.
    directory: JobDirectory
    cores: CoreTable
    history: History
    speed: float
    slowdown: Callable[[], float]  # of a simulated machine
    retry: Retry
    read_streamed_input: Callable[[int], bytes | None]  # see `store/streamed_input.py`; called on a thread
    open_input: Callable[[ReadInput], Opened]  # called on a thread
    isolation: Isolation | None = None  # unless the job is an operator's
    software: str | None = None  # the host's copy of the job's environment
    has_inputs: bool = False
