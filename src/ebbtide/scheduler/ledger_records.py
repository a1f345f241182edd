"""The ledger's records, and the one table of a machine's legal transitions."""

from enum import StrEnum
from typing import TypeVar

import msgspec
from msgspec import Struct

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.cloud.spec import Offer

RECORD_VERSION = 4  # earlier versions lack some fields, and are read with their defaults
PREFIX = "pool/"
MACHINES, LAUNCHES, TOTALS = f"{PREFIX}machines/", f"{PREFIX}launches/", f"{PREFIX}totals"


class State(StrEnum):
    """The stages of a machine's life, in order."""

    QUEUED = "queued"  # it waits in the cloud's queue, as in Slurm's: neither billed nor timed
    BOOTING = "booting"  # billed, and its agent has not been heard yet
    UP = "up"
    DRAINING = "draining"  # an operator or the cloud wants it empty, or a spot machine has come in its place
    RELEASING = "releasing"  # recorded before terminate is called, and never undone: the cloud has no fencing
    GONE = "gone"  # remembered a while, so that a lagging listing cannot bring it back as an orphan


TRANSITIONS: dict[State, frozenset[State]] = {
    State.QUEUED: frozenset({State.BOOTING, State.RELEASING}),
    State.BOOTING: frozenset({State.UP, State.RELEASING}),
    State.UP: frozenset({State.DRAINING, State.RELEASING}),
    State.DRAINING: frozenset({State.UP, State.RELEASING}),  # up again if its host's cordon is lifted
    State.RELEASING: frozenset({State.GONE}),
    State.GONE: frozenset({State.RELEASING}),  # still listed long after it was terminated
}


class Machine(Struct):
    """The stored record of one machine."""

    id: str
    token: str
    launched_at: float  # billed from here. Until it has `started`, this is when it was asked for
    state: State
    since: float  # when it entered `state`
    reason: str  # why it did
    slots: int
    preempted: bool = False
    overdue: bool = False  # so late in booting that it is no longer counted on
    ended_at: float | None = None  # billed until here
    arithmetic: Fingerprint = ""  # as its agent last reported
    unheard_since: float | None = None  # after an outage of the controller: its last sign of life
    started: bool = True  # false for one that has not left the cloud's queue, and so costs nothing
    ends_at: float | None = None  # when the notice of its preemption runs out, if its agent has said
    offer: Offer = Offer()  # as it stood when the machine was bought
    up_at: float | None = None
    version: int = RECORD_VERSION

    @property
    def billed_as(self) -> str:
        """Its key in `Totals.billed_to`. A cloud may use an id again, but not within one launch."""
        return f"{self.token}/{self.id}"


class Launch(Struct):
    """One launch call, recorded before it is made and kept until its machines are known."""

    token: str
    count: int
    asked_at: float
    reason: str
    version: int = RECORD_VERSION


class Tally(Struct, frozen=True, omit_defaults=True):
    """What some machines have cost."""

    minutes: float = 0.0
    boots: float = 0.0  # this and the next two are parts of `minutes`
    rounding: float = 0.0
    priced: float = 0.0  # of offers that state a price
    money: float = 0.0  # for those
    slot_minutes: float = 0.0

    def plus(self, other: "Tally", times: float = 1.0) -> "Tally":
        pairs = zip(msgspec.structs.astuple(self), msgspec.structs.astuple(other), strict=True)
        return Tally(*(ours + times * theirs for ours, theirs in pairs))


Tallies = dict[str, Tally]  # by market and type, as in "spot c7a.4xlarge"


class Totals(Struct):
    """Counts that outlive the records of single machines."""

    billed_periods: float = 0  # of machines that are gone
    billed_to: dict[str, float] = {}  # the latest machines' shares of those, oldest first: one may be listed again
    billed_on: dict[str, tuple[str, float]] = {}  # by own host: the token and share of its last machine before those
    tallies: Tallies = {}  # of machines that are gone. Versions before 4 kept none
    arithmetics: dict[str, int] = {}  # by type: a digest of the fingerprint that it last delivered
    launched: int = 0
    failed_boots: int = 0
    orphans: int = 0
    boots_s: list[float] = []  # the latest few
    queued_s: list[float] = []  # how long the latest few machines waited in the cloud's queue
    failures_in_a_row: int = 0  # rounds of failed boots since a machine last came up
    last_failure_at: float = 0.0
    last_failure: str = ""  # why, if that is known
    last_boot_at: float = 0.0
    leader_is_new: bool = False  # it has inherited machines, and not yet led for a whole billing period
    version: int = RECORD_VERSION


class Sighting(Struct, frozen=True):
    """A machine as the cloud names it, in a launch reply or a listing."""

    id: str
    token: str
    launched_at: float  # in policy seconds, like `now`
    slots: int = 0  # this and the rest are as in `Instance`
    queued: str = ""
    ends_at: float | None = None


class Note(Struct, frozen=True):
    """One line for the event log."""

    at: float
    machine: str | None
    kind: str
    text: str
    is_planned: bool = False  # a release that follows from what jobs have given up, and so comes after that


class Actions(Struct):
    """Commit `writes` first, in order. Only then may the calls be made, and each answer is reported to the ledger."""

    writes: dict[str, bytes | None] = {}
    joined: list[str] = []  # keys of `writes`: machines that are up and not yet on record, as they must be to be used
    launch: list[Launch] = []
    terminate: list[str] = []
    power_off: list[str] = []  # those of `terminate` that an earlier call has not ended: tell their agents too
    list_now: bool = False
    lost: list[str] = []  # machines that were up and have left service: any task on them is lost
    notes: list[Note] = []


class _Versioned(Struct):
    version: int


Record = TypeVar("Record", Machine, Launch, Totals)


def decode(key: str, value: bytes, kind: type[Record]) -> Record:
    try:
        version = msgspec.json.decode(value, type=_Versioned).version
        if 1 <= version <= RECORD_VERSION:
            return msgspec.structs.replace(msgspec.json.decode(value, type=kind), version=RECORD_VERSION)
    except msgspec.DecodeError as error:
        raise ValueError(f"record {key} is damaged: {error}") from None
    raise ValueError(f"record {key} has version {version}, and this release reads versions up to {RECORD_VERSION}")
