"""The interface of a policy: the `Situation` that it is told, and the `Recommendation` that it makes."""

import math
from typing import Protocol

from msgspec import Struct

from ebbtide.job.spec import Limits
from ebbtide.model.lateness import cautious_slack_s
from ebbtide.model.load import Load

PEAK_MEMORY = 2.2  # times the ranks' memory, while it is copied for a checkpoint
LEAST_SHARE = 1 / 16  # of a core for each worker, which bounds the processes of a machine


class Situation(Struct, frozen=True):
    """What the controller knows of a job, beside its load."""

    now: float
    elapsed_s: float  # the job's time so far, less suspensions; rollbacks and outages count
    limits: Limits
    size: int  # members
    asked: int  # the size last recommended for, or on its way
    boot_s: float  # measured: about the longest that a machine takes to come
    slot_memory_bytes: int = 0  # a machine's memory for the slots of one worker; 0 if unknown
    claim: float | None = None  # the cores that it has been granted; None if each worker has a whole one
    round_trip_s: float = 0.0  # measured: between two machines
    ending_s: float = 0.0  # what storing a large job's final states is expected to take
    reserved_bytes: int = 0  # for all of its ranks, however little they take so far
    may_lend: bool = True  # false if each worker takes several slots
    is_uneven: bool = False  # measured: the machines differ much in speed, so spreading a job wastes the faster ones
    has_idle_priority: bool = False  # every machine can confine a job to the time that its others leave idle

    def clamp(self, size: int) -> int:
        return min(max(size, self.limits.min_workers), self.limits.max_workers)

    def slack_s(self, load: Load) -> float:
        """How much more time the job could lose and still be on time, were it to end now. A cautious bound."""
        return cautious_slack_s(load, self.limits.stretch, self.elapsed_s + self.ending_s)

    def memory_floor(self, load: Load) -> int:
        """The fewest workers whose memory holds the ranks. The fixed size is trusted to, if they fit in it at all."""
        slots = load.whole_bytes / self.slot_memory_bytes if self.slot_memory_bytes else 0.0
        return self.clamp(math.ceil(max(slots, min(PEAK_MEMORY * slots, self.limits.workers))))


class Sharing(Struct, frozen=True):
    """What a job that shares cores with other jobs asks of the allocator."""

    claim: float  # cores, for all of its workers together
    least_share: float = LEAST_SHARE  # the part of a core, and of its memory, that each worker ties up even while idle
    spread: float = 1.0  # the most workers that it wants on one machine, for each of that machine's cores
    serial_part: float = 0.0  # of the claim is used by its serial phases,
    serial_machine: str = ""  # which run here
    memory_bound: bool = False  # it is best kept apart from other jobs that are
    stays_together: bool = False  # spreading would slow it, so it is packed like a job with whole cores,
    may_lodge: bool = False  # but it can afford to give its machines up, and run in the time that others leave idle
    yields: bool = False  # it lodges, and can afford to run only in idle time, whatever its claim
    needs_home: bool = False  # it lodges, and can no longer afford to

    @property
    def is_undemanding(self) -> bool:
        """Whether it can do with less than its claim, so that no machine need be held for that."""
        return self.yields and self.may_lodge


class Recommendation(Struct, frozen=True):
    """The workers and cores that a policy wants for its job, with the figures that `explain` shows."""

    size: int
    reason: str  # with its numbers
    load: float = 0.0
    upper: float = 1.0
    lower: float = 0.0
    slack_s: float = 0.0  # the job with the least comes first
    avoid: list[str] = []  # slow machines that the job would like to leave
    # What a move would cost it. Unless that is 0, the pool seldom moves it to save money while its slack cannot pay.
    pause_s: float = 0.0
    sharing: Sharing | None = None  # None asks for a whole core for each worker
    memory_share: float = 1.0  # of a slot, that each present worker takes until it has a whole core; all if unknown


class Policy(Protocol):
    """Decides for one job. A new controller builds a new policy, so it must keep nothing that is vital."""

    rebalances: bool  # whether the coordinator may move blocks among its members unasked

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        """Called about once a second, with the newest load. Calling it less often only delays decisions."""
