"""What an agent hands to a process that it has just forked."""

import socket
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from ebbtide.job.api import Job
from ebbtide.protocol.control import SeatOrder, Ticket
from ebbtide.runtime.core_table import Cores
from ebbtide.runtime.worker.workdir import WorkingDirectory


@dataclass(frozen=True)
class Seat:
    """All that one worker or coordinator knows as it starts."""

    order: SeatOrder
    ticket: Ticket
    machine: str
    listener: socket.socket  # bound and listening
    controllers: list[str]
    cores: Cores
    job: Job | str | None  # a worker's own job, or the reason why it would not load; a coordinator builds none
    serving: Callable[[], None]  # tells the agent, without blocking, that the seat serves a job with a live coordinator
    shipped: Path = Path()  # the job's files as they came, which nobody changes; the job's seats share its parent
    scratch: Path = Path()  # a worker's own folder, which is removed when it ends
    environment: dict[str, str] = field(default_factory=dict)  # as it was before the job's code ran
    load_s: float = 0.0  # how long the job's import and constructor took in this process
    workdir: WorkingDirectory | None = None  # a worker's
