"""Messages among the seats of one job.

They travel on links that name the job and term, and only seats of that same term are let in. A link delivers in order
and once, or it breaks; a broken link between members ends the term. Messages from different seats may overtake one
another, so a receiver keeps any that is early.

The coordinator names each iteration's epoch once, one iteration ahead: `Go` for k+1 leaves when every member has
finished k-1. So naming is never on an iteration's path, and no two workers are more than one iteration apart.
"""

from msgspec import Struct

from ebbtide.job.collectives import Contribution, Verdict
from ebbtide.job.output import Emitted
from ebbtide.net.pace import Urgency
from ebbtide.policy.priority import Priority
from ebbtide.protocol.control import Change
from ebbtide.store.checkpoint import Extent, Manifest, Piece

SETUP = -1  # the number of the round in which the blocks are set up


class _Message(Struct, frozen=True, array_like=True, tag=True):
    pass


class Place(Struct, frozen=True, array_like=True):
    address: str  # "host:port"
    machine: str


class Epoch(Struct, frozen=True, array_like=True):
    """Who owns each block from iteration `first` on. The members are the seats that own any."""

    number: int
    first: int
    owners: list[int]
    coordinator: int


class SaveOrder(Struct, frozen=True, array_like=True):
    constants: bool  # they are not stored yet
    inline_bytes: int  # a part this small goes to the coordinator, which stores many as one object
    files: bool = False  # the term may end with this checkpoint, so store the job's files first


# Coordinator to worker.


class Prepare(_Message, frozen=True):
    """Get ready, while iterating, for a new map. A higher `plan` cancels a lower."""

    plan: int
    places: dict[int, Place]  # of the seats not yet introduced
    peers: list[int]  # connect to these
    gives: dict[int, int]  # block to its future owner
    takes: list[int]


class Go(_Message, frozen=True):
    """Names an iteration's epoch, to its members and to those of the iteration before."""

    iteration: int
    epoch: int
    new: Epoch | None = None  # if it begins here
    save: SaveOrder | None = None  # copy the blocks at this boundary, before any moves
    restore: list[Extent] | None = None  # where this worker's blocks are, when a term begins from a checkpoint
    pieces: list[Piece] = []  # those very blocks, if they are small: opening the store costs more than reading them
    moving: bool = False  # a handoff is under way, so memory that is ready for arriving blocks is still wanted
    save_soon: bool = False  # have memory ready for a copy
    stopped: bool = False  # with `restore`: the iterations are over, so wait for `Finish`
    new_constants: bool = False  # with `restore`: the states come from another job, so call this job's `constant`
    priority: Priority | None = None  # for shared cores; None if each worker keeps a whole core
    share: float = 1.0  # with `priority`: the job's claim, divided among its workers


class Proceed(_Message, frozen=True):
    """To a worker whose blocks all voted to stop after `iteration`: another block did not."""

    iteration: int


class SaveFinalStates(_Message, frozen=True):
    """Every block voted to stop, after `iteration` whole iterations. Save them before `result` has a chance to fail."""

    iteration: int
    save: SaveOrder


class Finish(_Message, frozen=True):
    """The final states are stored. Work out the result, and save it."""

    iteration: int
    save: SaveOrder


class Urge(_Message, frozen=True):
    """How much of the network the worker's part of a large checkpoint may take, from now on."""

    urgency: Urgency


class Probe(_Message, frozen=True):
    wave: int
    iteration: int
    serving: bool  # the iteration is not yet overdue, so the worker's machine should stay on even with no controller


# Worker to coordinator.


class Ready(_Message, frozen=True):
    plan: int


class Delayed(_Message, frozen=True):
    """`Ready` may take this much longer, since blocks are being built or newcomers are warming up."""

    plan: int
    for_s: float


class Done(_Message, frozen=True):
    iteration: int
    epoch: int
    stop: bool
    timings: bytes  # float32 seconds, [owned block, phase]
    sent: int  # messages of this iteration, to other workers
    received: int
    partners: dict[int, list[int]] | None = None  # now and then
    sizes: dict[int, int] | None = None  # bytes of state and variables
    edge_bytes: int = 0  # with `partners`: what one block sent to one partner on another worker, on average
    queued_s: float = 0.0  # the part of `timings` in which the kernel ran other processes on the worker's core
    ideal_s: float = 0.0  # the worker's ideal clock, which restarts with each epoch
    probe_s: float = 0.0  # what a fixed computation took on the worker's core; now and then
    machine_cores: int = 0  # 0 if its blocks slept instead of computing
    used_s: float = 0.0  # core-seconds that other jobs could not have had, since the last iteration
    core_wait_s: float = 0.0  # spent waiting for the core scheduler, with a block ready to run
    turns: int = 0  # stretches of computing, each ended by a wait for other workers
    sent_bytes: int = 0  # to other workers
    memory_bytes: int = 0  # the worker's own memory; now and then


class Blocked(_Message, frozen=True):
    """Answers a probe, if none of this worker's blocks can run."""

    wave: int
    sent: int
    received: int
    waits: list[str]


class Cleared(_Message, frozen=True):
    """Every block given away at this boundary has been acknowledged. A leaver has stored its files too."""

    iteration: int
    seconds: float


class Part(_Message, frozen=True):
    """A worker's part of a checkpoint: stored already, or small enough to hand over."""

    iteration: int
    extents: list[Extent]
    pieces: list[Piece]
    cpu_s: float  # to copy and store it
    has_files: bool = False  # the job has written files in this worker's working directory


class SaveDelayed(_Message, frozen=True):
    cause: str


class Lost(_Message, frozen=True):
    seat: int
    cause: str


class Damaged(_Message, frozen=True):
    cause: str


class Failed(_Message, frozen=True):
    cause: str


# Worker to worker.


class Large(Struct, frozen=True, array_like=True, gc=False):
    """Stands for a large message. The sender keeps its memory unchanged until the receiver has the bytes."""

    number: int
    nbytes: int
    table: bytes  # where the receiver is to read them in the sender's memory; if empty, they follow as fragments


class Letters(_Message, frozen=True):
    iteration: int
    epoch: int
    letters: list[tuple[int, int, bytes | Large, float]]  # key, destination block, payload, ideal time of arrival


class Fragment(_Message, frozen=True):
    """The next bytes of large message `number`."""

    iteration: int
    number: int
    pieces: list[memoryview]


class Returned(_Message, frozen=True):
    """These large messages have been read from their sender's memory."""

    iteration: int
    numbers: list[int]


class Contribute(_Message, frozen=True):
    """A part in a collective, on its way to the worker that merges it."""

    iteration: int
    contribution: Contribution


class TableOffer(Struct, array_like=True, frozen=True):
    """Where to find a table for reductions. `worker.table_reductions` explains the steps."""

    pid: int
    descriptor: int
    name: str
    in_use: bool  # from the next collective on


class Resolve(_Message, frozen=True):
    """A collective's result, on its way back."""

    iteration: int
    verdict: Verdict
    table: TableOffer | None = None


class OfferRing(_Message, frozen=True):
    """Offers a queue in shared memory for the sender's further traffic. `worker.neighbours` explains the steps."""

    pid: int
    descriptor: int
    name: str
    address: int  # of a byte in the sender's memory, for the receiver to try reading


class AcceptRing(_Message, frozen=True):
    reads_memory: bool


class UseRing(_Message, frozen=True):
    """The sender's further traffic is in the ring."""


class Wake(_Message, frozen=True):
    """There is a message in the ring, for a reader that has said it would sleep."""


class Slice(_Message, frozen=True):
    """The next bytes of an encoded message that is too long to send whole."""

    data: memoryview
    last: bool


class Stock(_Message, frozen=True):
    """Heads a parcel: the constant data of a block that the receiver will own."""

    plan: int
    block: int
    state_bytes: int = 0


class Move(_Message, frozen=True):
    """Heads a parcel: a block's state and variables, to compute `iteration` from. Its unsaved output comes along."""

    iteration: int
    block: int
    outputs: list[Emitted]
    variable_bytes: int = 0  # at the end of the parcel


class WarmUp(_Message, frozen=True):
    """Heads a parcel: a recorded step, for a newcomer to replay before it joins. It answers with `Warmed`."""

    plan: int
    slow_s: float  # what the first calls cost the sender


class Warmed(_Message, frozen=True):
    plan: int


class Parcel(_Message, frozen=True):
    """A parcel that is small enough for an ordinary link."""

    head: Stock | Move | WarmUp
    body: memoryview


class Acknowledge(_Message, frozen=True):
    iteration: int
    block: int


class BulkPort(_Message, frozen=True):
    """Asks where to send large parcels (port 0), or answers."""

    port: int


# Coordinator to its successor.


class Succeed(_Message, frozen=True):
    """Take charge from `epoch.first`, which is named already. Every earlier iteration is done."""

    epoch: Epoch
    assignment: int
    plan: int
    retired: list[int]
    changes: list[Change]
    running_s: float
    gauge: bytes
    base: Manifest | None
    save_in_s: float
    roads: tuple[float, bool]  # how slow moves have been, and whether any was timed
    eligible_s: float = 0.0  # until the job is within its claim again


PeerMessage = (
    Prepare
    | Go
    | Resolve
    | Proceed
    | SaveFinalStates
    | Finish
    | Urge
    | Probe
    | Ready
    | Delayed
    | Contribute
    | Done
    | Blocked
    | Cleared
    | Part
    | SaveDelayed
    | Lost
    | Damaged
    | Failed
    | Letters
    | Fragment
    | Returned
    | OfferRing
    | AcceptRing
    | UseRing
    | Wake
    | Slice
    | Parcel
    | Warmed
    | Acknowledge
    | BulkPort
    | Succeed
)
