"""What the allocator is asked (a `Demand` for each job), and what it answers (a `Plan`)."""

import math
from collections.abc import Mapping, Sequence
from enum import StrEnum

from msgspec import Struct, structs

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.autoscale.policy import MachinesLoad, Recommendation, Sharing
from ebbtide.job.spec import Limits

ROUNDING = 1e-6  # cores
PAUSES_OF_SLACK = 10.0  # the slack that a move to save money asks for: one pause in a hundred is this much longer

Slots = Mapping[str, int]  # from machine to a number of workers, never 0


class Stage(StrEnum):
    """Where a job stands, as far as the allocator cares."""

    NEW = "new"  # not admitted yet (or resumed after a suspension); it holds nothing
    RECOVERING = "recovering"  # its attempt has failed, and it needs a whole new set of tasks
    RUNNING = "running"  # it has an assignment in its current attempt


class OwnerQuota(Struct, frozen=True):
    """The most cores that one owner's jobs are guaranteed together."""

    owner: str
    cores: int

    def __str__(self) -> str:
        return f"{self.owner}'s quota of {self.cores} core{'s' * (self.cores != 1)}"


class Ground(StrEnum):
    """Why a job may start ahead of others that wait. `admit_queue` explains each."""

    SPARE = "spare"
    TIME_LIMIT = "time limit"
    PREEMPTIBLE = "preemptible"


class Turn(Struct, frozen=True, kw_only=True):
    """Where a job stands among all that hold or want cores, and what is sure about when it gives its own up."""

    place: int = 0  # the lowest goes first, and among equals the oldest
    priority: int = 0
    limit_s: float = math.inf  # what is left of its time limit
    stopping_s: float = 0.0  # how long it may then take to save
    is_preemptible: bool = False
    may_borrow: bool = False  # it may start on cores that it would have to give back
    yields_to: int | None = None  # the least priority of a job ahead of it for which it may be preempted now
    is_stopping: bool = False
    is_backfilled: bool = False  # it has started ahead of jobs that still wait

    @property
    def keeps_cores(self) -> bool:
        return not (self.is_preemptible or self.is_stopping)


class Demand(Struct):
    """One unfinished job, stated afresh for each pass. `demand_of` builds it.

    The allocator remembers no reservation: cores are taken exactly while some demand lists them. So a job that has
    ended, but whose tasks are not yet freed, is listed as `busy` with size 0. A recovering job holds nothing, and
    `members` and `need` say what it had; plan in the same instant as they are freed, and it gets them back.
    """

    job: str
    limits: Limits
    stage: Stage
    submitted_at: float
    size: int  # the workers that it wants
    members: Slots = {}  # the workers that own blocks, or that will once the assignment in flight is carried out
    held: Slots = {}  # members, newcomers and leavers
    coordinator: str | None = None  # the machine of the coordinator in charge
    other_coordinators: Sequence[str] = ()  # the machines of a coordinator that is arriving or leaving
    busy: bool = False  # an assignment is in flight, or the job is starting or ending: its workers stay where they are
    sharing: Sharing | None = None  # None if it wants a whole core for each worker
    need: float | None = None  # as last recorded, if it shares cores; None if each worker has a whole one
    memory_share: float = 1.0  # of a slot, that each worker takes while it waits for a whole core; all if unknown
    exact: bool = False  # a person asked for `size`: it is granted whole or not at all
    anchored: bool = False  # its policy moves nothing, so it leaves a machine only if that is draining or barred
    slack_s: float = 0.0
    reason: str = ""  # why it wants `size`
    avoid: Sequence[str] = ()  # machines that it has found slow
    pause_s: float = 0.0  # what a move would take out of its slack; 0 if it does not care
    iteration_s: float = 0.0  # from one of its boundaries to the next; 0 if unknown
    ships_environment: bool = False  # so a machine that is new to it may need minutes to start a task
    suspects: Sequence[str] = ()  # machines on which its processes have failed repeatedly: their slots are taken last
    barred: Sequence[str] = ()  # the suspects that are so probably broken that the job would rather wait for others
    may_be_at_fault: bool = False  # its processes crash or are killed, so another machine may be no better
    arithmetic: Fingerprint = ""  # it may use only machines with this fingerprint; if empty, any that are alike
    unused_libraries: Sequence[str] = ()  # it may go to machines that differ from its own only in these
    probes_s: Mapping[str, float] = {}  # what a fixed computation takes on each of its machines
    size_before_pin: int = 0  # if `size` has yet to be granted: what it starts with where that does not fit the quota
    granted_pin: int = 0  # the last size that a person asked for, and was granted
    regains: int = 0  # though `exact`, it returns to this size in any steps, since no waiting request is about those
    immovable: bool = False  # its workers cannot leave their machines
    awaits_store: bool = False  # its attempt has broken, and it can use no new machine until the store is back
    kept_quota: float = 0.0  # the cores that stay reserved for it while it wants no workers
    owner_quota: OwnerQuota | None = None
    turn: Turn = Turn()
    width: int = 1  # the slots of each worker. If there are several, it has neither `sharing` nor a `need`
    counts_by_load: bool = False  # it shares, and reserves only the room that it is given. See `admit_load`
    advance: float = 0.0  # the cores that this new job may take from the room of such jobs, while it is measured

    @property
    def cores(self) -> float:
        """The cores that it wants."""
        return min(self.sharing.cores, self.size) if self.sharing else self.size * self.width

    @property
    def fixed_cores(self) -> int:
        return self.limits.workers * self.width

    @property
    def granted(self) -> float:
        """The cores that it has."""
        return self.last_granted if self.stage is Stage.RUNNING else 0

    @property
    def last_granted(self) -> float:
        """The cores that it has, or that it had when its attempt failed. Shared ones count up to its fixed size."""
        if self.stage is Stage.NEW:
            return 0
        return min(self.cores, self.fixed_cores) if self.need else sum(self.members.values()) * self.width

    @property
    def reserved(self) -> float:
        """The cores of the quota that no other job may take, once this one is admitted.

        They are its fixed size. A new job is admitted with all that it asks for, and a pin keeps what it was granted.
        """
        if not self.size:
            return self.kept_quota
        if self.counts_by_load:
            return self.last_granted
        pinned = min(self.cores, max(self.last_granted, self.granted_pin * self.width)) if self.exact else 0
        return max(self.fixed_cores, math.ceil(self.cores) if self.stage is Stage.NEW else pinned)

    @property
    def kept_cores(self) -> float:
        """Its reserved cores, and any that it has been lent, which are never taken back."""
        return max(self.reserved, self.last_granted)

    def at_fixed_size(self) -> "Demand":
        """As it counts against its owner's quota, and against loans beyond a fixed size, which are never taken back."""
        return structs.replace(self, counts_by_load=False) if self.counts_by_load else self

    @property
    def has_slack_to_move(self) -> bool:
        return self.slack_s >= PAUSES_OF_SLACK * self.pause_s

    @property
    def gives_way(self) -> bool:
        """Whether its workers can be counted on to move, where a wider one needs their slots."""
        return self.width == 1 and (bool(self.need) or not (self.anchored or self.immovable))

    def slots_on(self, machine: str) -> int:
        return self.held.get(machine, 0) * self.width

    def leaves(self, machine: str) -> bool:
        """Whether it moves off a machine that is closed, though not draining."""
        return not self.immovable and (not self.anchored or machine in self.barred)

    def backing_off(self) -> "Demand":
        """What a recovering job states while it pauses: it wants no machine, and keeps its part of the quota."""
        return Demand(self.job, self.limits, self.stage, self.submitted_at, 0, kept_quota=self.reserved)


class Grant(Struct, frozen=True):
    """A job's whole next assignment, on machines that are up. Record it before the next pass."""

    job: str
    workers: dict[str, int]
    coordinator: str
    reason: str
    arithmetic: Fingerprint = ""  # of every machine in it
    need: float | None = None  # None gives each worker a whole core
    width: int = 1

    @property
    def size(self) -> int:
        return sum(self.workers.values())


class Cause(StrEnum):
    """Why a job does not have what it wants. The demand stays queued whichever it is."""

    BOOTING = "booting"  # machines are on their way
    CLOUD_QUEUE = "cloud-queue"  # machines are asked for, and wait in the cloud's queue
    ADMISSION = "admission"  # the fixed sizes of the jobs ahead of it fill the quota
    OWNER_ADMISSION = "owner-admission"  # its owner's other jobs fill that owner's quota
    OWNER_QUOTA = "owner-quota"  # refused: its owner's quota has no room for this size
    QUOTA = "quota"  # refused: the quota is used up
    CAPACITY = "capacity"  # refused: the cloud has no more machines
    BOOT_FAILURES = "boot-failures"  # refused: launches are held back because machines do not come up
    CLOUD_ERROR = "cloud-error"  # refused: the cloud rejects launches, for a reason that an operator must mend
    ARITHMETIC = "arithmetic"  # refused: the machines that can be had compute differently from the job's own
    TOO_LARGE = "too-large"  # refused: it would not fit in the quota even alone


class Wait(Struct, frozen=True):
    """Why a job does not get what it wants, in words for its owner."""

    job: str
    cause: Cause
    size: int  # what it waits for
    reason: str

    @property
    def refused(self) -> bool:
        return self.cause not in (Cause.BOOTING, Cause.CLOUD_QUEUE, Cause.ADMISSION, Cause.OWNER_ADMISSION)


class Wish(Struct, frozen=True, kw_only=True):
    """What a launch is for, as far as the choice among the cloud's offers cares."""

    slots: float = 1.0
    width: int = 1  # of the widest waiting worker
    arithmetic: Fingerprint = ""  # that the machines must have, if any
    quota_to_spare: float = math.inf  # the slots by which the quota may shrink, through buying smaller machines
    is_pressing: bool = True  # some job cannot wait for spot machines
    is_optional: bool = False  # it would only replace on-demand machines, so its refusal is no shortage


class Plan(Struct):
    """All that one pass of the allocator has decided."""

    grants: list[Grant] = []
    needs: dict[str, float | None] = {}  # to be recorded, for jobs whose workers stay where they are
    loads: dict[str, MachinesLoad] = {}  # of jobs that share; most passes leave it empty
    waits: list[Wait] = []  # every job that waits now; one that was granted part of its growth is in both lists
    backfilled: dict[str, Ground] = {}  # new jobs that are admitted ahead of their turn
    preempted: dict[str, str] = {}  # jobs to suspend, each with the job that it makes room for
    yielding: set[str] = set()  # jobs that share, and give way on their machines to any that is short of slack
    is_urgent: bool = False  # jobs that have to leave a machine were left to the next pass, which should come soon
    launch: int = 0  # machines to ask for, beyond those on their way
    launch_reason: str = ""
    choice: int = 0  # the offer to ask for
    wish: Wish = Wish()
    drain: dict[str, str] = {}  # machine to reason
    too_many_coming: bool = False  # jobs could do without a whole machine of those on their way
    release: dict[str, str] = {}  # machine to reason; none of them holds a task or is named by a grant
    leaving: set[str] = set()  # the machines that are released once they are empty and their time has come


def demand_of(
    job: str,
    limits: Limits,
    stage: Stage,
    submitted_at: float,
    recommendation: Recommendation | None,
    members: Slots,
    held: Slots,
    coordinator: str | None,
    other_coordinators: Sequence[str] = (),
    busy: bool = False,
    size: int | None = None,
    anchored: bool = False,
    memory_floor: int = 0,
    need: float | None = None,
) -> Demand:
    """Builds a job's demand from its policy's recommendation, for the controller and the simulator alike.

    `size` overrides the recommendation, with whole cores, and is granted in full or not at all. It is 0 once a job has
    ended. `memory_floor` is the fewest workers whose memory holds the job's state; no shortage takes the job below it.
    """
    demand = Demand(
        job, limits, stage, submitted_at, limits.workers, members, held, coordinator, other_coordinators, busy
    )
    demand.reason, demand.anchored, demand.need = "its fixed size", anchored, need
    if recommendation is not None:
        demand.slack_s, demand.pause_s, demand.avoid = (
            recommendation.slack_s,
            recommendation.pause_s,
            recommendation.avoid,
        )
        demand.memory_share, demand.probes_s = recommendation.memory_share, recommendation.probes_s
    if size is not None:
        demand.size, demand.exact, demand.reason = size, True, "the size that was asked for"
    elif recommendation is not None:
        demand.size = min(max(recommendation.size, limits.min_workers), limits.max_workers)
        demand.reason, demand.sharing = recommendation.reason, recommendation.sharing
    elif members and (stage is Stage.RUNNING or (stage is Stage.RECOVERING and need)):
        # Nothing is known of its load yet, as after a change of controller, so it stays as it is.
        size_now = sum(members.values())
        demand.size, demand.reason = (
            min(max(size_now, limits.min_workers), limits.max_workers),
            "its present size, within its limits",
        )
        demand.sharing = Sharing.as_recorded(need, size_now)
    if memory_floor > limits.min_workers:
        if recommendation is None and size is None and stage is not Stage.RUNNING:
            demand.size = min(max(demand.size, memory_floor), limits.max_workers)
        demand.limits = structs.replace(limits, min_workers=max(limits.min_workers, min(memory_floor, demand.size)))
    return demand


def assign_tasks(members: Mapping[int, str], target: Slots, next_task: int) -> tuple[dict[int, str], int]:
    """The machine of each task under a grant, and the next unused task number. Each machine's oldest members stay."""
    wanted, tasks = dict(target), {}
    for task, machine in sorted(members.items()):
        if wanted.get(machine, 0) > 0:
            wanted[machine] -= 1
            tasks[task] = machine
    for machine, count in sorted(wanted.items()):
        tasks.update(dict.fromkeys(range(next_task, next_task + count), machine))
        next_task += count
    return tasks, next_task
