"""What every policy is told and what it answers. All times are policy seconds."""

from typing import Protocol

from msgspec import Struct

from ebbtide.policy.load import Load
from ebbtide.protocol.jobs import Limits


class Situation(Struct, frozen=True):
    now: float
    elapsed_s: float  # since the job's first iteration, less suspensions; rollbacks and outages count
    limits: Limits
    size: int  # members
    asked: int  # the size last wished for, or on its way
    boot_s: float  # measured: about the longest that a machine takes to come
    slot_memory_bytes: int = 0  # 0 if unknown

    def clamp(self, size: int) -> int:
        return min(max(size, self.limits.min_workers), self.limits.max_workers)

    def slack_s(self, load: Load) -> float:
        """How much more time the job could lose and still be on time, were it to end now. A cautious bound."""
        return self.limits.stretch * (load.shadow_s - load.doubt_s) - self.elapsed_s


class Wish(Struct, frozen=True):
    size: int
    reason: str  # with its numbers
    load: float = 0.0
    upper: float = 1.0
    lower: float = 0.0
    slack_s: float = 0.0  # the job with the least comes first
    avoid: list[str] = []  # slow machines that the job would like to leave
    # Sizes between the present one and `size` that are worth a move if the whole cannot be had, largest first.
    steps: list[int] = []
    # Workers beyond `size` that the job could not wait a boot for, should its load turn: a call for warm spares.
    standby: int = 0
    # A shrink that only saves money: the job loses nothing by keeping its workers while nobody needs their slots.
    thrifty: bool = False
    # Of a growth: from this size on the job loses no slack whatever its load does, so the rest is only worth its price.
    enough: int | None = None
    # Of a growth: up to this size it is for the sake of the promise, not of the bill.
    needed: int = 0
    # What a move would cost it. Unless that is 0, the pool seldom moves it to save money while its slack cannot pay.
    pause_s: float = 0.0


class Policy(Protocol):
    """One instance for each job. It loses nothing vital if it is rebuilt after a controller restart."""

    rebalances: bool  # whether the coordinator may move blocks among its members unasked

    def decide(self, load: Load, situation: Situation) -> Wish:
        """Called about once a second, with the newest load. Calling it less often only delays decisions."""
