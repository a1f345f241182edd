"""The controller's HTTP API. Bodies are JSON, in which `bytes` travel as base64.

Every `/v1` route, and `/metrics`, wants `Authorization: Bearer TOKEN`. A failure answers with a `Problem`. Status 503
means "not the leader, or not just now": try the next address. Every POST takes an `Idempotency-Key` header, and a
repeated key takes no further effect. `{job}` is a job's id, or a name: that of the newest job that the token's
holder owns. `control.shell.routes` states the right that each route needs.

    POST /v1/jobs                          Submission    -> JobStatus
    GET  /v1/jobs?state=A,B&limit=N&before=P             -> list[JobSummary]   the newest N before P, oldest first
    GET  /v1/jobs?match=TEXT                             -> list[JobSummary]   with TEXT in their name, id or state
    GET  /v1/jobs/{job}?wait=S                           -> JobStatus          waits up to S for the job to end
    GET  /v1/jobs/{job}/logs?after=N&wait=S              -> Logs               waits up to S for more
    GET  /v1/jobs/{job}/result                           -> Result
    GET  /v1/jobs/{job}/outputs                          -> list[Output]       as of the last saved iteration
    GET  /v1/jobs/{job}/blocks/{block}                   -> its last saved state, raw, for `values.loads`
    GET  /v1/jobs/{job}/explain                          -> Explanation
    GET  /v1/jobs/{job}/series                           -> Series
    GET  /v1/jobs/{job}/resizes                          -> list[Resize]
    GET  /v1/jobs/{job}/seats                            -> list[TaskView]
    POST /v1/jobs/{job}/scale              Scale         -> ScaleStatus        pins the size
    GET  /v1/jobs/{job}/scale/{key}?wait=S               -> ScaleStatus        waits up to S while it is queued
    POST /v1/jobs/{job}/unpin                            -> JobStatus
    POST /v1/jobs/{job}/limits             LimitsChange  -> JobStatus
    POST /v1/jobs/{job}/suspend                          -> JobStatus
    POST /v1/jobs/{job}/resume             [Resume]      -> JobStatus          also a failed or cancelled job
    POST /v1/jobs/{job}/cancel                           -> JobStatus          once it has saved, or after 15 s
    POST /v1/jobs/{job}/delete?wait=S                    -> Deletion           waits up to S for the space to be free
    POST /v1/jobs/{job}/share              Share         -> JobStatus
    GET  /v1/users                                       -> list[User]
    POST /v1/users                         NewUser       -> Credential
    POST /v1/users/{user}                  UserChange    -> User
    POST /v1/users/{user}/renew                          -> Credential         ends the old token
    POST /v1/users/{user}/revoke                         -> User
    POST /v1/price                         Price         -> Price
    GET  /v1/storage?largest=N                           -> StoreUse
    GET  /v1/machines                                    -> list[MachineView]
    POST /v1/machines/{machine}/drain                    -> MachineView
    GET  /v1/hosts                                       -> list[HostView]
    POST /v1/hosts/{host}/cordon           [Cordon]      -> HostView           drains it, and keeps jobs off it
    POST /v1/hosts/{host}/uncordon                       -> HostView
    GET  /v1/packages                                    -> list[dict[str, str]]  each set that machines have
    GET  /v1/pool                                        -> PoolLimits
    POST /v1/pool                          PoolChange    -> PoolLimits
    GET  /v1/cost?since=T&until=T&period=S&by=owner      -> Cost
    GET  /v1/fleet                                       -> Fleet
    GET  /v1/fleet/series                                -> list[FleetSample]  a crash of the leader restarts it
    GET  /v1/handoff?wait=S&resize=1&phase=switching     -> HandoffView | null the next one to begin within S
    POST /v1/teardown?wait=S&save=0&close=1              -> Teardown           suspends jobs, releases machines
    GET  /metrics                                        -> Prometheus text, from standbys too
    GET  /health                                         -> Health             no token; 200 from standbys too

`ebbtide.protocol.data` lists the routes for bulk data.

Fields that end in `_at` are Unix times. Loads, slack and machine-minutes are in policy time (real time multiplied by
the cluster's `speed`, which is 1 outside replays); other durations are real seconds.
"""

import hashlib
from typing import Literal, Self

from msgspec import Struct, field

from ebbtide.job.printed import Printout
from ebbtide.job.spec import Folders, JobSpec, Limits
from ebbtide.protocol.control import Role

KEY_HEADER = "Idempotency-Key"
OPERATOR_NAME = "operator"  # holds the cluster's own token, and owns all that releases up to 0.5.0 recorded
NAME_END = "~"  # follows a user's name in a token or a recorded key. No name or key can contain it
MAX_KEY_CHARS = 128
MAX_CODE_BYTES = 32 << 20
MAX_SPEC_BYTES = 64 << 10
MAX_AFTER = 1000  # jobs that one may await
MAX_WAIT_S = 60.0
MAX_PAGE = 2000  # jobs in one page of a list
NO_SUCH_UPLOAD = "no_such_upload"  # the `Problem.code` of a submission whose `upload_of` does not have its files
DIFFERENT_JOB = "different_job"  # the `Problem.code` of a submission whose key has made another job
COPY_S = 1800.0  # how long a submission waits for the state that it starts from, or for another's upload of its files
CANCEL_S = 15.0  # how long a cancellation waits for a save to begin

JobState = Literal[
    "queued", "starting", "running", "recovering", "suspending", "suspended", "completed", "failed", "cancelled"
]
UNSAVABLE_S = 10.0  # a suspension or a shutdown gives up on a job whose ranks have been refused for this long
ENDED: frozenset[JobState] = frozenset({"completed", "failed", "cancelled"})
StopCause = Literal["request", "limit", "shutdown", "full_store", "cancel", "preempt"]
UserRole = Literal["viewer", "user", "operator"]
Permission = Literal["read", "steer", "delete"]  # on another's job. Each includes those before it


class Problem(Struct, frozen=True, omit_defaults=True):
    """The body of every answer that reports a failure."""

    error: str
    code: str | None = None  # set where a client acts on the kind of failure


class Environment(Struct, frozen=True):
    """What a job takes from the host of its submitter. No answer of the API shows it."""

    variables: dict[str, str] = {}
    chosen: list[str] = []  # those that were given by name. A repeated submission must give them the same values
    packages: dict[str, str] = {}  # the versions of the installed packages that the job imports
    remarks: list[str] = []  # for the submitter, once the job is accepted: which variables were left out
    contents: str = ""  # the checksum that its bundle would have without the files' times, which a repeat may change


class Submission(Struct, frozen=True):
    """A request to run a job."""

    spec: JobSpec
    code: bytes  # the zip that `shipping.write` makes
    from_job: str | None = None  # start from this job's saved state, instead of from `setup`
    keep_iterating: bool | None = None  # with `from_job`; False computes only the result. See `Origin`
    upload: str | None = None  # holds the job's large files; see `ebbtide.protocol.data`
    from_as_given: str | None = None  # what the user wrote, if the client has looked that up to get `from_job`
    environment: Environment = field(default_factory=Environment)
    after: list[str] = []  # the ids or names of jobs that must complete before it starts
    after_as_given: list[str] | None = None  # what the user wrote, if the client has looked that up to get `after`
    files_from: str | None = None  # a job that must complete too. This one's directory then gets that job's changes
    files_as_given: str | None = None  # what the user wrote, if the client has looked that up to get `files_from`
    upload_of: str | None = None  # in place of `upload`: the caller's job that has the same `code`, and its large files


class Place(Struct, frozen=True, gc=False):
    """Where a queued job stands, and why."""

    number: int  # 1 is next
    of: int
    higher: int  # of the jobs ahead of it, those with a higher priority
    own: int  # and its owner's older ones. The rest are other owners', and are ahead by fair share
    use: float  # its owner's recent use, in cores


class JobSummary(Struct, frozen=True, kw_only=True):
    """One job, as listings show it."""

    id: str
    name: str
    state: JobState
    reason: str  # why it waits, or has this size; the first line of the cause, if it failed
    policy: str
    limits: Limits
    workers: int  # that own blocks now
    wanted: int  # the size that it has asked for
    pinned: int | None
    iteration: int  # whole iterations done
    saved: int | None  # of which this many are durable
    # If it has a `claim`, the load and the thresholds are its machines': the share of them that their jobs need.
    load: float | None  # None once it is suspended or has ended, and likewise the next three
    upper: float | None
    lower: float | None
    slack_s: float | None
    resizes: int
    rollbacks: int
    machine_minutes: float
    submitted_at: float
    started_at: float | None  # the start of its first iteration
    finished_at: float | None  # the end of its last, or when it failed or was cancelled
    run_s: float = 0.0  # for how long it has held workers, which `Limits.max_time_s` limits
    stop_cause: StopCause | None = None  # why it is suspending or suspended
    time_s: float = 0.0  # from its first workers until its result is stored, less suspensions, in policy time
    late: str | None = None  # a sentence with the cause, if it is late, will be, or was when it stopped
    stored_bytes: int | None = None  # in the checkpoint store; None until it has been measured
    claim: float | None = None  # the shared cores that it needs to keep pace; None if each worker has its own
    width: int = 1  # the slots that each of its workers takes, for its threads or its memory
    how_to_resume: str | None = None  # if it has failed, or is cancelled or suspended: what is saved, and the command
    exit_status: int | None = None  # of a program that has ended, as `mpiexec` gives it. Any but 0 fails the job
    unsavable: str | None = None  # while its ranks cannot be saved: why, and what a stop would lose
    owner: str = OPERATOR_NAME  # who submitted it
    shared_with: dict[str, Permission] = {}
    place: Place | None = None  # while it is queued, from the first pass of the allocator
    preemptions: int = 0
    awaits: int = 0  # how many of the jobs that it is to start after have yet to complete
    is_outline: bool = False  # the caller may not read the job, so its code, parameters and errors are left out

    @property
    def has_stopped(self) -> bool:
        """Whether to stop waiting: it has ended, or was suspended unasked, so that nobody may come to resume it."""
        return self.state in ENDED or (self.state == "suspended" and self.stop_cause not in (None, "request"))


def token_holder(token: str) -> str:
    """Whose token this claims to be."""
    return token.partition(NAME_END)[0] if NAME_END in token else OPERATOR_NAME


def scoped_key(user: str, key: str) -> str:
    """An idempotency key as it is recorded, so that two people can choose the same one."""
    return key if user == OPERATOR_NAME else f"{user}{NAME_END}{key}"


def plain_key(scoped: str) -> str:
    return scoped.rpartition(NAME_END)[2]


def job_id(key: str) -> str:
    """Derived from the submission's `scoped_key`, so that a retry names the same job on any controller."""
    return "j" + hashlib.sha256(key.encode()).hexdigest()[:10]


def sortable(amount: float) -> str:
    """A time or a size as text that sorts as the number does."""
    return f"{min(amount, 1e15):023.6f}"


def list_position(job: JobSummary) -> str:
    """Jobs are listed in this order. As `before`, it asks for the page that ends just ahead of this job."""
    return f"{sortable(job.submitted_at)}-{job.id}"


class Deletion(Struct, frozen=True, omit_defaults=True):
    """The answer to a request to delete a job."""

    job: str  # the id
    erased: bool  # if not, the job is gone all the same, and its objects will follow
    denial: str | None = None  # why the checkpoint store does not allow that, until an operator mends it


class EnvironmentUse(Struct, frozen=True):
    """A shipped environment in the checkpoint store. It is stored once, and counts in no job's `stored_bytes`."""

    stored_bytes: int
    jobs: list[str]  # it stays until these have been deleted


class StoreUse(Struct, frozen=True, kw_only=True):
    """How full the checkpoint store is."""

    used_bytes: int  # by all jobs, with the libraries and environments that they share
    free_bytes: int | None  # None: the store cannot tell, and no capacity is stated
    reserved_bytes: int  # for running jobs. New jobs are refused while less than this is free
    largest: list[JobSummary]  # the ended jobs that store the most
    unfinished_bytes: int = 0  # of writes and uploads that are under way, or whose writer was killed
    shared_bytes: int = 0  # the part of `used_bytes` that is libraries and environments
    environments: list[EnvironmentUse] = []  # the largest


class ScaleStatus(Struct, frozen=True):
    """What has become of one request to pin a job's size."""

    key: str
    workers: int
    state: Literal["queued", "granted", "refused"]  # granted: the job has run at exactly this size
    reason: str
    asked_at: float


class Origin(Struct, frozen=True):
    """Where a job that was submitted with `from_job` began."""

    iteration: int
    result_only: bool  # it takes no step. The default, if the other job had stopped and is not being extended


class EditStatus(Struct, frozen=True):
    """The files of one `ebbtide put`, and whether the job has them.

    A program's edit is "taken" once no rollback goes back past it. Until then it is "saving", or "unsaved" while the
    job cannot be saved. An edit is "missed" if the job has completed first, and "dropped" if the job could not take it
    and has failed.
    """

    number: int
    files: str  # the first one's name, and how many more there are
    put_at: float
    state: Literal["waiting", "saving", "unsaved", "taken", "missed", "dropped"]
    iteration: int | None = None  # the whole iterations that the job had done when it last took the edit
    is_early: bool = False  # a program went back before it had saved the edit, and took it at an earlier point

    @property
    def is_pending(self) -> bool:
        return self.state in ("waiting", "saving")


class JobStatus(JobSummary, frozen=True, kw_only=True):
    """One job in full."""

    spec: JobSpec
    term: int  # the number of its current attempt, which rises with each restart from a checkpoint
    phase: str | None  # the coordinator's
    machines: dict[str, int]  # workers on each
    error: str | None  # the whole traceback or cause
    save_trouble: str | None
    request: ScaleStatus | None  # the newest
    shadow_s: float = 0.0  # the baseline estimate: what its iterations so far would take at fixed size, in policy time
    fixed_machine_minutes: float = 0.0  # what it would have been charged so far at fixed size: a core for each worker
    is_too_short: bool = False  # for a verdict on its lateness or its saving
    from_job: str | None = None
    files_from: str | None = None
    origin: Origin | None = None
    arithmetic: dict[str, str] = {}  # the fingerprint of the machines that computed its saved state
    slowed_save_s: float | None = None  # the least policy time between its saves, if the store's room has lengthened it
    is_store_full: bool = False  # that is the `save_trouble`
    copied: int | None = None  # the iteration of its fast copy, to which a crash would take it back
    copy_s: float | None = None  # how long that copy took to make, in the background
    is_read_only: bool = False  # its directory is, since the cluster has no shared folder and the job has no `folders`
    copy_trouble: str | None = None  # why it gets no fast copy, though it needs one
    edit: EditStatus | None = None  # the newest


class LogLine(Struct, frozen=True, omit_defaults=True):
    """One entry of a job's log."""

    at: float
    seat: int | None  # the task that printed it, or whose rank did; None for a remark of Ebbtide's
    text: str  # one or more lines, as printed
    rank: int | None = None  # if a rank printed it. This and the next three are as in `Printout`
    stream: int = 0
    offset: int = 0
    attempt: int = 0
    raw: bytes = b""  # what was printed, if that is not UTF-8

    @classmethod
    def of(cls, one: Printout) -> Self:
        text = one.data.decode(errors="replace")
        raw = b"" if text.encode() == one.data else one.data
        return cls(one.at, one.task, text, one.rank, one.stream, one.offset, one.attempt, raw)

    @property
    def data(self) -> bytes:
        return self.raw or self.text.encode()

    @property
    def printout(self) -> Printout:
        assert self.rank is not None and self.seat is not None
        return Printout(self.rank, self.stream, self.offset, self.data, self.at, self.attempt, self.seat)


class Logs(Struct, frozen=True):
    """One page of the part of a job's log that the controller holds: its remarks, and the newest output."""

    lines: list[LogLine]
    next: int  # the `after` of the next call
    ended: bool
    checkpoint: str = ""  # changes with each save, after which the checkpoint store may hold more output
    copy: str = ""  # likewise with each fast copy, and when one is lost
    is_unsavable: bool = False  # no checkpoint may come to fill a gap


class Result(Struct, frozen=True):
    """What a completed job's `result` returned."""

    value: bytes  # for `values.loads`
    digest: str
    iterations: int


class Output(Struct, frozen=True):
    """One value that a block has emitted."""

    iteration: int
    block: int
    value: bytes  # for `values.loads`


class Decision(Struct):
    """Something that the controller decided about a job. Repeats fold into one entry, with the newest message."""

    kind: str
    message: str
    first_at: float
    last_at: float
    count: int = 1


class Explanation(Struct, frozen=True):
    """Why a job has the size that it has."""

    job: JobStatus
    size: str  # why it has this size
    not_growing: str
    not_shrinking: str
    decisions: list[Decision]  # oldest first


class Sample(Struct, frozen=True):
    """One point of a job's time series. One with no workers marks where the job lost or gave up all of them."""

    at: float
    iteration: int
    workers: int
    load: float | None
    upper: float | None
    lower: float | None
    slack_s: float | None
    work_s: float | None  # worker-seconds of parallel work in one iteration, averaged since the sample before
    serial_s: float | None  # the seconds of an iteration that one block has to itself
    saved: int | None
    rollbacks: int  # so far
    claim: float | None = None  # as in `JobSummary`
    state_bytes: int = 0  # of all its ranks' memory, without what each had before its work began


class Series(Struct, frozen=True):
    """The whole run, thinned evenly as it grows."""

    spec: JobSpec
    speed: float
    samples: list[Sample]


class Resize(Struct, frozen=True):
    """One finished change of a job's workers or partition map."""

    at: float
    term: int
    epoch: int
    iteration: int
    from_workers: int
    to_workers: int  # equal to `from_workers` if blocks only moved
    moved_blocks: int
    pause_s: float
    reason: str


class TaskView(Struct, frozen=True):
    """One task of a job: a worker or a coordinator."""

    seat: int  # the task's number
    role: Role
    machine: str
    host: str
    pid: int  # 0 until it has started
    state: Literal["joining", "member", "leaving", "lost"]  # the coordinator in charge is a member


class RankView(Struct, frozen=True):
    """How one rank has spent the job's latest few seconds."""

    rank: int
    seat: int  # its worker's task
    machine: str  # empty if that worker has gone since
    memory_bytes: int
    cpu: float  # cores, outside its waits for other ranks
    waiting: float  # the part of the time for which it waited for other ranks, in MPI or between steps
    core_wait: float  # the part for which its worker waited for a shared core


class Ranks(Struct, frozen=True):
    """Empty until the job has iterated for a few seconds in its attempt, and under this leader."""

    ranks: list[RankView]
    age_s: float  # the figures come only as iterations end


class Scale(Struct, frozen=True, forbid_unknown_fields=True):
    """A request to pin a job's size."""

    workers: int


class LimitsChange(Struct, frozen=True, forbid_unknown_fields=True):
    """None leaves a limit as it is. The fixed size cannot change, since the promise is measured against it."""

    min_workers: int | None = None
    max_workers: int | None = None
    stretch: float | None = None
    max_time_s: float | None = None  # 0 removes this limit, and likewise those below
    max_cost: float | None = None
    reference_s: float | None = None
    reference_iterations: int | None = None  # a new `reference_s` without this is for the whole job
    priority: int | None = None


class Resume(Struct, frozen=True, forbid_unknown_fields=True):
    """What may change as a job is resumed. The limits are as in `LimitsChange`."""

    max_time_s: float | None = None
    max_cost: float | None = None
    new_arithmetic: bool = False  # it may go on with machines that compute differently from those that saved it
    folders: Folders | None = None  # as in `JobSpec`
    unsaved: tuple[str, ...] = ()  # these are added to the job's


class Cancel(Struct, frozen=True, forbid_unknown_fields=True):
    """How a job is cancelled."""

    now: bool = False  # it does not save first, and keeps its last checkpoint


class MachineView(Struct, frozen=True):
    """One machine of the pool."""

    id: str
    state: str
    host: str | None
    slots: int  # its cores
    used: int  # its workers, which can be more than `slots` where jobs share cores
    jobs: dict[str, int]  # workers of each job; 0 where it has only a coordinator
    launched_at: float
    draining: bool
    reason: str
    arithmetic: dict[str, str] = {}  # its fingerprint
    claimed: float = 0.0  # the cores that its workers need, with each job's `claim` divided evenly
    copies_bytes: int = 0  # the memory that jobs' fast copies take on it
    busy: float | None = None  # the measured share of its cores that was lately in use; whole cores always are
    offer: str = ""  # its market, type and zone, where the cloud has several


HostState = Literal["free", "held", "leaving", "left", "silent", "unfit"]


class HostView(Struct, frozen=True):
    """One of a team's own hosts. Of a cordoned one that no roster knows, only the first three fields are known."""

    name: str
    state: HostState
    cordon: str | None  # the reason, which may be empty, if it is cordoned
    machine: str | None = None  # that it runs
    obstacle: str | None = None  # why it is unfit
    address: str | None = None
    slots: int | None = None
    memory_bytes: int | None = None
    mode: str | None = None  # "namespaces", "plain" or "untraced"
    processor: str | None = None  # a rank moves only between hosts that agree in this
    weighs_ranks: bool = False  # whether urgent jobs are favoured there, through control groups
    release: str | None = None


class Cordon(Struct, frozen=True, forbid_unknown_fields=True):
    """A request to keep jobs off a host."""

    reason: str = ""


class PoolLimits(Struct, frozen=True):
    """The most machines that the pool may hold, and how many it keeps idle."""

    max_machines: int
    spare_machines: int


class PoolChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A change to `PoolLimits`. None leaves a limit as it is."""

    max_machines: int | None = None
    spare_machines: int | None = None


class Share(Struct, frozen=True, forbid_unknown_fields=True):
    """A request to set what another user may do with a job."""

    user: str
    allow: Permission | None  # None takes it back


class UserChange(Struct, frozen=True, forbid_unknown_fields=True):
    """None leaves a setting as it is."""

    role: UserRole | None = None
    max_cores: int | None = None  # 0 removes the quota


class NewUser(Struct, frozen=True, forbid_unknown_fields=True):
    """A request for a token, under a name that is new or was revoked."""

    name: str
    role: UserRole = "user"
    max_cores: int | None = None


class User(Struct, frozen=True):
    """Somebody who has, or had, a token."""

    name: str
    role: UserRole
    max_cores: int | None  # the quota: the most that the user's jobs may hold or need together
    is_revoked: bool
    jobs: int  # unfinished ones
    cores: float  # that they hold or need now


class Credential(Struct, frozen=True):
    """A user's new token, which no other answer shows."""

    user: User
    token: str


class Price(Struct, frozen=True, forbid_unknown_fields=True):
    """What machines cost."""

    machine_hour: float  # 0: no price is set
    currency: str = ""


class CostLine(Struct, frozen=True):
    """What one job, or all of one owner's, used in one period."""

    period_at: float  # the period's start
    job: str | None  # None in an owner's line, and for time that no job used: booting, idle and rounded-up minutes
    name: str
    machine_minutes: float
    # The same work at fixed size, under a scheduler that packs whole cores. A job's line counts a core for each worker,
    # and the line of no job counts the rest of that bill: cores left over, boots and rounded-up minutes.
    fixed_machine_minutes: float = 0.0
    is_too_short: bool = False  # the job is, for a verdict on its saving; or most of an owner's minutes are
    owner: str | None = None  # None for time that no job used
    money: float | None = None  # if a price is known


class MarketCost(Struct, frozen=True):
    """What the machines of one market and type cost."""

    market: str  # "spot" or "on-demand"; empty for machines of a release that did not record it
    type: str
    machine_minutes: float
    money: float | None = None  # if a price is known


class SparePart(Struct, frozen=True):
    """One part of the time that no job used."""

    name: Literal["boots", "idle", "rounding"]
    machine_minutes: float
    money: float | None = None  # if a price is known


class Cost(Struct, frozen=True):
    """The bill, by period and job."""

    lines: list[CostLine]
    machine_minutes: float  # their sum
    fixed_machine_minutes: float = 0.0
    price: Price | None = None
    money: float | None = None
    markets: list[MarketCost] = []  # they add up to the bill too. This and the next are left out for a plain user
    spare: list[SparePart] = []  # they add up to the lines of no job


class FleetSample(Struct, frozen=True, kw_only=True):
    """The pool at one moment."""

    at: float
    machines: int  # held, booting ones included
    booting: int
    spare: int  # up and empty
    slots_used: int  # the cores that jobs keep whole, or need to keep pace
    machine_minutes: float  # billed so far
    fixed_machine_minutes: float  # the same work at fixed size, under a scheduler that packs whole cores


class Fleet(FleetSample, frozen=True, kw_only=True):
    """The pool now, with its unfinished jobs."""

    speed: float
    limits: PoolLimits
    draining: int
    slots: int
    slots_busy: float = 0.0  # of those, by their machines' `busy`
    boot_s: float
    trouble: str | None  # why launches are held back
    queue: list[JobSummary]  # jobs that wait to start or to grow
    jobs: list[JobSummary]  # unfinished jobs, least slack first
    # These count all jobs, even if the two lists were limited or filtered.
    unfinished: int = 0
    running: int = 0
    waiting: int = 0
    omitted: int = 0  # entries of the two lists that match the filter, and are beyond the limit
    queued_machines: int = 0  # in the cloud's queue, and so not among `machines`
    is_too_short: bool = False  # most of `fixed_machine_minutes` is of jobs that are too short for a verdict


class HandoffView(Struct, frozen=True):
    """A move of blocks between workers that is under way."""

    job: str
    name: str
    term: int
    assignment: int
    phase: str
    from_workers: int
    to_workers: int
    parties: list[TaskView]  # the tasks that take part; those that join or leave come first


class Teardown(Struct, frozen=True):
    """The progress of stopping all jobs and releasing all machines."""

    cancelled: list[str]  # always empty, since a teardown suspends jobs
    machines_left: list[str]  # empty once the cloud lists none and no launch is in doubt
    suspended: list[str] = []  # the jobs that this request stopped
    saving: list[str] = []  # jobs that have yet to save; no machine is released before they have
    is_open: bool = False  # with `close`: some job has yet to stop, so the cluster still takes new work
    followed: list[str] = []  # jobs that a teardown has suspended, and for which some client has just waited
    leader: int = 0  # the number of its leader term


class Health(Struct, frozen=True):
    """One controller's own view of its state."""

    name: str
    leading: bool
    leader: int | None  # the number of its leader term
    pid: int
    warnings: list[str] = []  # what the operator must mend, such as a full disk
    came_up: list[str] = []  # if asked for: the `machine_digest` of each machine that has lately come up
    link_version: int = 0  # of its links to other processes; 0 up to release 0.5.0
    unusable_records: str | None = None  # why no controller can lead until an operator has acted


def unanswered_launch(token: str) -> str:
    """Stands for the machines of a launch in `Teardown.machines_left`."""
    return f"launch {token}, which the cloud has not answered"


def machine_digest(id: str) -> str:
    """Stands for a machine in an answer that needs no token."""
    return hashlib.sha256(id.encode()).hexdigest()[:12]
