"""The interface of a policy: the `Situation` that it is told, and the `Recommendation` that it makes."""

import math
from typing import NamedTuple, Protocol

from msgspec import Struct

from ebbtide.job.spec import Limits
from ebbtide.model.lateness import cautious_slack_s
from ebbtide.model.load import Load

PEAK_MEMORY = 2.2  # times the ranks' memory, while it is copied for a checkpoint
LEAST_SHARE = 1 / 16  # of a core for each worker, which bounds the processes of a machine
MOST_CORES = 1.25  # times its fixed size: what a job may be given while it catches up


class MachinesLoad(NamedTuple):
    """The mean over one job's machines. See `thresholds.py`."""

    load: float
    upper: float


class Situation(Struct, frozen=True):
    """What the controller knows of a job, beside its load."""

    now: float
    elapsed_s: float  # the job's time so far, less suspensions; rollbacks and outages count
    limits: Limits
    size: int  # members
    asked: int  # the size last recommended for, or on its way
    boot_s: float  # measured: about the longest that a machine takes to come
    slot_memory_bytes: int = 0  # a machine's memory for the slots of one worker; 0 if unknown
    need: float | None = None  # as last recorded, if it shares cores; None if each worker has a whole one
    machines_load: MachinesLoad | None = None  # if it shares
    ranks: int = 0
    speed: float = 1.0  # policy seconds to a real one
    round_trip_s: float = 0.0  # measured: between two machines
    ending_s: float = 0.0  # what storing a large job's final states is expected to take
    reserved_bytes: int = 0  # for all of its ranks, however little they take so far
    may_lend: bool = True  # false if each worker takes several slots
    admit_by_load: bool = False  # as in `PoolConfig`

    @property
    def has_spare_ranks(self) -> bool:
        return self.limits.has_spare(self.ranks)

    def clamp(self, size: int) -> int:
        return min(max(size, self.limits.min_workers), self.limits.max_workers)

    def slack_s(self, load: Load) -> float:
        """How much more time the job could lose and still be on time, were it to end now. A cautious bound."""
        return cautious_slack_s(load, self.limits.stretch, self.elapsed_s + self.ending_s)

    def memory_floor(self, load: Load) -> int:
        """The fewest workers whose memory holds the ranks. The fixed size is trusted to, if they fit in it at all."""
        slots = load.whole_bytes / self.slot_memory_bytes if self.slot_memory_bytes else 0.0
        return self.clamp(math.ceil(max(slots, min(PEAK_MEMORY * slots, self.limits.workers))))

    def memory_share(self, load: Load, workers: int) -> float:
        """The part of a slot that each of this many workers ties up with its memory."""
        ranks_bytes = PEAK_MEMORY * max(load.whole_bytes, self.reserved_bytes)
        own_bytes = max(load.worker_bytes - ranks_bytes / load.size, 0.0)
        return min(max((own_bytes + ranks_bytes / workers) / (self.slot_memory_bytes or math.inf), LEAST_SHARE), 1.0)


class Sharing(Struct, frozen=True):
    """What a job that shares cores with other jobs asks of the allocator. All are for its workers together."""

    cores: float  # the room that it is to be given: its need, over its upper threshold
    need: float  # the cores with which it just keeps pace
    use: float  # the cores that it has lately used
    least_share: float = LEAST_SHARE  # the part of a core, and of its memory, that each worker ties up even while idle
    is_packed: bool = False  # its messages are too many to cross the network, so it is kept on few machines
    has_spare_ranks: bool = False
    gain: float | None = None  # the slack that it has lately won in each second, or lost; None until that is measured

    @classmethod
    def as_recorded(cls, need: float | None, workers: int) -> "Sharing | None":
        """For a job of which only the record is known. It is given some room to spare, and is not spread."""
        if not (need and workers):
            return None
        return cls(min(1.1 * need, workers), need, need, min(need / workers, 1.0), is_packed=True)


class Recommendation(Struct, frozen=True):
    """The workers and cores that a policy wants for its job, with the figures that `explain` shows."""

    size: int
    reason: str  # with its numbers
    load: float = 0.0
    upper: float = 1.0
    lower: float = 0.0
    slack_s: float = 0.0  # the job with the least comes first
    avoid: list[str] = []  # slow machines that the job would like to leave
    probes_s: dict[str, float] = {}  # as in `Load`
    # What a move would cost it. Unless that is 0, the pool seldom moves it to save money while its slack cannot pay.
    pause_s: float = 0.0
    sharing: Sharing | None = None  # None asks for a whole core for each worker
    memory_share: float = 1.0  # of a slot, that each present worker takes until it has a whole core; all if unknown


class Policy(Protocol):
    """Decides for one job. A new controller builds a new policy, so it must keep nothing that is vital."""

    rebalances: bool  # whether the coordinator may move blocks among its members unasked

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        """Called about once a second, with the newest load. Calling it less often only delays decisions."""
