"""What a cloud tells the agent that it starts: `python -m ebbtide.agent SETTINGS.json`.

The file holds the machine's credentials.
"""

from typing import Annotated

from msgspec import Meta, Struct, field

from ebbtide.protocol.control import ABANDONED_S
from ebbtide.transport.identity import Identity

# Files in the agent's directory, by which it and its cloud signal to each other.
ENLISTED_FILE = "enlisted"  # the agent makes it once it is up. From then on it powers off if it is abandoned
PREEMPTED_FILE = "preempted"  # the cloud makes it to give notice. It holds the real seconds left, or is empty
USUAL_NOTICE_S = 120.0  # what an empty one stands for
WARNED_FILE = "warned"  # the cloud makes it when the machine is likely to be ended, though no time is set yet
TROUBLE_FILE = "trouble"  # the cloud says in it what an operator must mend on this machine
LEASE_FILE = "lease"  # the agent keeps in it the number of its last heartbeat, and the seconds then left of its lease
LEASE_FORMAT = "<Qd"

Seconds = Annotated[float, Meta(gt=0)]


class Bootstrap(Struct, frozen=True):
    """Handed to each machine at launch, so that its agent can find the controllers and prove itself."""

    controllers: list[str]  # "host:port"
    identity: Identity  # named "launch-<token>"; the same for every call with one token
    speed: float = 1.0
    kernels: dict[str, str] | None = None  # for `arithmetic.kernels.with_kernels`; None leaves the host's own in force


class Timeouts(Struct, frozen=True, forbid_unknown_fields=True):
    """How long an agent waits for things, in real seconds."""

    abandoned_s: Seconds = ABANDONED_S  # with no controller heard and no live job served, before powering off
    unclaimed_s: Seconds = 100.0  # from launch, for a machine that no controller has ever accepted
    first_contact_s: Seconds = 15.0  # but at least this long from the agent's start, however slow the boot
    stopped_s: Seconds = 4.0  # a process that stays stopped for this long is ended
    linger_s: Seconds = 10.0  # a job's template outlives its last task by this much, for a quick new attempt


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """The whole settings file."""

    machine: str  # the provider's id
    host: str  # tasks listen here, and other machines dial it
    slots: Annotated[int, Meta(ge=1)]
    directory: str  # the machine's own scratch space
    bootstrap: Bootstrap = field(name="enlistment")
    memory_bytes: int | None = None  # for all slots together; by default, the host's
    # The CPUs that are this machine's alone. The agent and all that it starts are confined to them. None: shared CPUs.
    cpus: Annotated[list[int], Meta(min_length=1)] | None = None
    launched_at: float | None = None  # Unix time; by default, when the agent starts
    history: str | None = None  # by default, the folder that EBBTIDE_HISTORY names
    hidden: list[str] = []  # the host's files with credentials of the cluster, beside `directory`
    isolation_obstacle: str = ""  # if set, why the machine is to take only operators' jobs
    timeouts: Timeouts = Timeouts()
    task_entry: str = "ebbtide.runtime.main:run"  # called with a TaskContext in each forked process
    network: str = "ebbtide.transport.network:Network"  # the class through which the machine reaches others
