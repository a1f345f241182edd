"""What an agent hands to a process that it has just forked."""

import socket
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from ebbtide.job.ranks.rank import Ranks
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
    ranks: Ranks | str | None  # builds a worker's blocks; or why the job would not load; a coordinator builds none
    serving: Callable[[], None]  # tells the agent, without blocking, that the seat serves a job with a live coordinator
    scratch: Path = Path()  # a worker's own folder, which is removed when it ends
    load_s: float = 0.0  # how long the job's import and constructor took in this process
    workdir: WorkingDirectory | None = None  # a worker's
