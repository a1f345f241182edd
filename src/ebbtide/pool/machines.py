"""The ledger's records, and the one table of a machine's legal moves."""

from enum import StrEnum

from msgspec import Struct

RECORD_VERSION = 1


class State(StrEnum):
    BOOTING = "booting"  # billed, and its agent has not been heard yet
    UP = "up"
    DRAINING = "draining"  # an operator or a preemption notice wants it empty
    RELEASING = "releasing"  # recorded before terminate is called, and never undone: the cloud has no fencing
    GONE = "gone"  # remembered a while, so that a lagging listing cannot bring it back as an orphan


MOVES: dict[State, frozenset[State]] = {
    State.BOOTING: frozenset({State.UP, State.RELEASING}),
    State.UP: frozenset({State.DRAINING, State.RELEASING}),
    State.DRAINING: frozenset({State.UP, State.RELEASING}),
    State.RELEASING: frozenset({State.GONE}),
    State.GONE: frozenset({State.RELEASING}),  # still listed long after it was terminated
}


class Machine(Struct):
    id: str
    token: str
    launched_at: float  # billed from here
    state: State
    since: float  # when it entered `state`
    reason: str  # why it did
    slots: int
    preempted: bool = False
    ended_at: float | None = None  # billed until here
    version: int = RECORD_VERSION


class Launch(Struct):
    """One launch call, recorded before it is made and kept until its machines are known."""

    token: str
    count: int
    asked_at: float
    reason: str
    version: int = RECORD_VERSION


class Totals(Struct):
    """What outlives the records of single machines."""

    billed_periods: int = 0  # of machines that are gone
    launched: int = 0
    failed_boots: int = 0
    orphans: int = 0
    boots_s: list[float] = []  # the latest few
    failures_in_a_row: int = 0  # rounds of failed boots since a machine last came up
    last_failure_at: float = 0.0
    version: int = RECORD_VERSION


class Sighting(Struct, frozen=True):
    """A machine as the cloud names it, in a launch reply or a listing."""

    id: str
    token: str
    launched_at: float  # in policy seconds, like `now`
