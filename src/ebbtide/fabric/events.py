"""What a rank's message library and its MPI tell their worker."""

from enum import IntEnum

from msgspec import Struct


class Counters(Struct, frozen=True):
    """A rank's totals over its whole life. The times advance whenever the rank sends, receives or waits."""

    messages_sent: int = 0
    messages_taken: int = 0  # have arrived whole, whether or not the program has received them
    bytes_sent: int = 0
    bytes_taken: int = 0
    collectives: int = 0  # blocking collectives over all ranks that the rank has entered
    waits: int = 0  # stretches of work that ended in a wait
    awaited: int = -1  # with `idle_s`: the rank that it waits for, or -1 if that is not known
    library_s: float = 0.0  # processor time in calls, outside waits
    work_s: float = 0.0  # the program's own time, between its calls: see `Port.allow_work`
    wait_s: float = 0.0
    wait_cpu_s: float = 0.0  # the part of `wait_s` in which the rank held a core
    clock_s: float = 0.0  # when the rank would have got this far under an ideal MPI, at the job's fixed size
    idle_s: float = 0.0  # for how long the rank has been in a wait in which nothing has happened; 0 if it is in none


class LinkFault(IntEnum):
    CUT = 0  # the connection ended or timed out, and bytes may be lost
    FORGED = 1  # a record failed its check, and nothing from it was used
    UNREACHABLE = 2  # no link could be made for a long time; nothing is lost, and the rank keeps dialling


class Joined(Struct, frozen=True):
    """A process of the rank is in `MPI_Init`. A script may run several MPI programs, one after the other."""

    pid: int


class Left(Struct, frozen=True):
    """That process is through `MPI_Finalize`, which it leaves only once every rank has entered it."""


class Detached(Struct, frozen=True):
    """The latest drain is complete."""


class Broken(Struct, frozen=True):
    """The link to rank `peer` has failed. If bytes may be lost, no drain of this rank will ever complete."""

    peer: int
    fault: LinkFault
    cause: str


class Fence(Struct, frozen=True):
    """The rank waits until all ranks have come as far, and then needs the values of all. Only Open MPI does this."""

    number: int  # how many fences the rank has passed in its life
    values: dict[str, str]


class Aborted(Struct, frozen=True):
    """The program has called `MPI_Abort`, or MPI has met a fatal error."""

    status: int


class Unsupported(Struct, frozen=True):
    """The program needs something that cannot work here, so the job must fail."""

    cause: str


Event = Joined | Left | Detached | Broken | Fence | Aborted | Unsupported
