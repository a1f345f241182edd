"""What the allocator is asked, and what it answers."""

from collections.abc import Mapping, Sequence
from enum import StrEnum

from msgspec import Struct

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.protocol.jobs import Limits

Slots = Mapping[str, int]  # machine to a number of worker slots, never 0


class Stage(StrEnum):
    NEW = "new"  # not admitted yet (or resumed after a suspension); it holds nothing
    RECOVERING = "recovering"  # its term broke, and it needs a whole new set of seats
    RUNNING = "running"  # it has an assignment in its current term


class Demand(Struct):
    """One unfinished job, stated afresh for each pass. `ebbtide.pool.glue.demand_of` builds it.

    The allocator remembers no reservation: a slot is taken exactly while some demand lists it in `held`. So a job that
    has ended, but whose seats are not yet freed, is listed as `busy` with size 0. A recovering job holds nothing,
    and `members` says where it was; plan in the same instant as its slots are freed, and it gets them back.
    """

    job: str
    limits: Limits
    stage: Stage
    submitted_at: float
    size: int  # the workers that it wants
    members: Slots = {}  # the workers that own blocks
    held: Slots = {}  # members, newcomers and leavers
    coordinator: str | None = None  # the machine of the coordinator in charge
    pinned: Sequence[str] = ()  # machines of its other coordinator seats
    busy: bool = False  # an assignment is in flight, or the job is starting or ending: it gets no grant
    exact: bool = False  # a person asked for `size`: it is granted whole or not at all
    anchored: bool = False  # its policy moves nothing, so it leaves a machine only if that is draining
    thrifty: bool = False  # it shrinks only to save money, so not before that would
    slack_s: float = 0.0
    reason: str = ""  # why it wants `size`
    avoid: Sequence[str] = ()  # machines that it has found slow
    sizes: Sequence[int] = ()  # smaller sizes worth growing to if `size` cannot be had yet; empty means any
    enough: int | None = None  # a growth may stop here, if the rest would leave most of a new machine idle
    standby: int = 0  # further workers that it could need sooner than a machine boots
    needed: int = 0  # up to this size it grows to keep its promise, so it may borrow what is left for newcomers
    pause_s: float = 0.0  # what a move would take out of its slack; 0 if it does not care
    suspects: Sequence[str] = ()  # machines on which its processes have failed repeatedly: their slots are taken last
    barred: str | None = None  # the suspect that is so probably broken that the job would rather wait for another
    arithmetic: Fingerprint = ""  # it may use only machines with this fingerprint; if empty, any that are alike


class Grant(Struct, frozen=True):
    """A job's whole next assignment, on machines that are up. Record it before the next pass."""

    job: str
    workers: dict[str, int]
    coordinator: str
    reason: str
    arithmetic: Fingerprint = ""  # of every machine in it

    @property
    def size(self) -> int:
        return sum(self.workers.values())


class Cause(StrEnum):
    """Why a job does not have what it wants. The demand stays queued whichever it is."""

    BOOTING = "booting"  # machines are on their way
    ADMISSION = "admission"  # the fixed sizes of older jobs fill the quota
    NO_SAVING = "no-saving"  # its shrink would free no machine, or its growth would leave most of a new one idle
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
        return self.cause not in (Cause.BOOTING, Cause.ADMISSION, Cause.NO_SAVING)


class Plan(Struct):
    grants: list[Grant] = []
    waits: list[Wait] = []  # every job that waits now; one that was granted part of its growth is in both lists
    launch: int = 0  # machines to ask for, beyond those on their way
    launch_reason: str = ""
    too_many_coming: bool = False  # jobs could do without a whole machine of those on their way
    release: dict[str, str] = {}  # machine to reason; none of them holds a seat or is named by a grant
    spare_slots: int = 0  # the warm slots that it means to keep
