"""What an agent hands to a process that it has just forked."""

import socket
from collections.abc import Callable
from dataclasses import dataclass

from ebbtide.job.api import Job
from ebbtide.protocol.control import SeatOrder, Ticket


@dataclass(frozen=True)
class Seat:
    order: SeatOrder
    ticket: Ticket
    machine: str
    listener: socket.socket  # bound and listening
    controllers: list[str]
    job: Job | str  # the user's job, loaded before the fork; or the traceback of why it would not load
    serving: Callable[
        [], None
    ]  # tells the agent, without blocking, that this seat serves a job with a live coordinator
