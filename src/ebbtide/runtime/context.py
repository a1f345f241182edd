"""What an agent hands to a process that it has just forked."""

import socket
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from ebbtide.base.trouble import Trouble
from ebbtide.job.printed import Printout
from ebbtide.launcher.cores.table import Cores
from ebbtide.protocol.control import LaunchSpec, TaskOrder
from ebbtide.transport.network import Network


@dataclass(frozen=True)
class TaskContext:
    """Everything that a worker or coordinator is given as it starts."""

    order: TaskOrder
    launch: LaunchSpec
    machine: str
    network: Network
    listener: socket.socket  # bound and listening
    controllers: list[str]
    cores: Cores
    serving: Callable[[], None]  # renews the machine's lease, without blocking: call it while the job makes progress
    scratch: Path = Path()  # a worker's own folder, which is removed when it ends
    # Tells the agent the address and number of the worker's coordinator, to ask when the lease runs low.
    coordinated_by: Callable[[str, int], None] = lambda address, task: None
    code: Path = Path()  # the machine's copy of the job's shipped files
    software: str | None = None  # the host's copy of the job's environment
    code_failure: Trouble | None = None  # what is wrong with those files, if the job cannot run
    slowdown: Callable[[], float] = lambda: 1.0  # of a simulated machine
    show: Callable[[Printout], None] = lambda printout: None  # passes output to the live log, without blocking
    # Raises if a worker's folders have been removed. It is told whether the job seems to have failed.
    check_folders: Callable[[bool], None] = lambda has_failed: None
