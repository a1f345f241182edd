"""What the allocator is asked, and what it answers."""

from collections.abc import Mapping, Sequence
from enum import StrEnum

from msgspec import Struct

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.policy.base import LEAST_SHARE, Sharing
from ebbtide.protocol.jobs import Limits

Slots = Mapping[str, int]  # machine to a number of workers, never 0


class Stage(StrEnum):
    NEW = "new"  # not admitted yet (or resumed after a suspension); it holds nothing
    RECOVERING = "recovering"  # its term broke, and it needs a whole new set of seats
    RUNNING = "running"  # it has an assignment in its current term


class Demand(Struct):
    """One unfinished job, stated afresh for each pass. `ebbtide.pool.glue.demand_of` builds it.

    The allocator remembers no reservation: cores are taken exactly while some demand lists them. So a job that has
    ended, but whose seats are not yet freed, is listed as `busy` with size 0. A recovering job holds nothing, and
    `members` and `claim` say what it had; plan in the same instant as they are freed, and it gets them back.
    """

    job: str
    limits: Limits
    stage: Stage
    submitted_at: float
    size: int  # the workers that it wants
    members: Slots = {}  # the workers that own blocks, or that will once the assignment in flight is carried out
    held: Slots = {}  # members, newcomers and leavers
    coordinator: str | None = None  # the machine of the coordinator in charge
    pinned: Sequence[str] = ()  # machines of its other coordinator seats
    busy: bool = False  # an assignment is in flight, or the job is starting or ending: its workers stay where they are
    sharing: Sharing | None = None  # None if it wants a whole core for each worker
    claim: float | None = None  # the cores that it has been granted; None if each worker has a whole one
    memory_share: float = LEAST_SHARE  # of a slot, that each worker takes while it waits for a whole core
    exact: bool = False  # a person asked for `size`: it is granted whole or not at all
    anchored: bool = False  # its policy moves nothing, so it leaves a machine only if that is draining
    slack_s: float = 0.0
    reason: str = ""  # why it wants `size`
    avoid: Sequence[str] = ()  # machines that it has found slow
    pause_s: float = 0.0  # what a move would take out of its slack; 0 if it does not care
    suspects: Sequence[str] = ()  # machines on which its processes have failed repeatedly: their slots are taken last
    barred: str | None = None  # the suspect that is so probably broken that the job would rather wait for another
    arithmetic: Fingerprint = ""  # it may use only machines with this fingerprint; if empty, any that are alike

    @property
    def cores(self) -> float:
        """The cores that it wants."""
        return min(self.sharing.claim, self.size) if self.sharing else self.size

    @property
    def granted(self) -> float:
        """The cores that it has."""
        return (self.claim or sum(self.members.values())) if self.stage is Stage.RUNNING else 0


class Grant(Struct, frozen=True):
    """A job's whole next assignment, on machines that are up. Record it before the next pass."""

    job: str
    workers: dict[str, int]
    coordinator: str
    reason: str
    arithmetic: Fingerprint = ""  # of every machine in it
    claim: float | None = None  # None gives each worker a whole core

    @property
    def size(self) -> int:
        return sum(self.workers.values())


class Cause(StrEnum):
    """Why a job does not have what it wants. The demand stays queued whichever it is."""

    BOOTING = "booting"  # machines are on their way
    ADMISSION = "admission"  # the fixed sizes of older jobs fill the quota
    QUOTA = "quota"  # refused: the quota is used up
    CAPACITY = "capacity"  # refused: the cloud has no more machines
    BOOT_FAILURES = "boot-failures"  # refused: launches are held back because machines do not come up
    CLOUD_ERROR = "cloud-error"  # refused: the cloud rejects launches, for a reason that an operator must mend
    ARITHMETIC = "arithmetic"  # refused: the machines that can be had compute differently from the job's own
    TOO_LARGE = "too-large"  # refused: it would not fit in the quota even alone


class Wait(Struct, frozen=True):
    job: str
    cause: Cause
    size: int  # what it waits for
    reason: str

    @property
    def refused(self) -> bool:
        return self.cause not in (Cause.BOOTING, Cause.ADMISSION)


class Plan(Struct):
    grants: list[Grant] = []
    claims: dict[str, float | None] = {}  # new claims of jobs whose workers stay where they are
    waits: list[Wait] = []  # every job that waits now; one that was granted part of its growth is in both lists
    launch: int = 0  # machines to ask for, beyond those on their way
    launch_reason: str = ""
    too_many_coming: bool = False  # jobs could do without a whole machine of those on their way
    release: dict[str, str] = {}  # machine to reason; none of them holds a seat or is named by a grant
