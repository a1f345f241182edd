"""The list of checks, and the audit's result. The names of checks and of JSON fields are a stable format."""

from collections.abc import Collection

from msgspec import Struct, field

MAX_EXAMPLES = 10

# Name -> the promise that it serves (0: the evidence itself), and what it demands.
CHECKS = {
    "readable": (0, "Every file is whole, but for its last line"),
    "complete": (0, "Every process that another mentions has left its own history"),
    "one-map": (1, "An epoch is announced once, and all its workers use the same map"),
    "one-epoch": (1, "Every worker computes an iteration under the epoch announced for it"),
    "once-each": (1, "An iteration ends only when each member has computed it, once and in order"),
    "one-leader": (1, "A leader term belongs to one controller"),
    "saved-whole": (2, "A checkpoint or fast copy holds each block once, from one attempt and one boundary"),
    "saved-forward": (2, "Only the current attempt saves, and only later iterations"),
    "rollback": (2, "An attempt begins from the last saved checkpoint or a later fast copy, in every worker"),
    "kept": (2, "Nothing that a later attempt restores was deleted before"),
    "inherited": (2, "A new leader finds all that its predecessors recorded"),
    "reopened": (2, "A job that has ended goes on only in a new attempt, and a completed one never"),
    "told": (2, "What a client is told is recorded, and never goes back"),
    "handed-over": (3, "A block that moves is given, taken and then acknowledged"),
    "released-after": (3, "A worker is released only once its blocks, iteration and checkpoint are safe"),
    "dismissed-after": (3, "A process is ended only after its task was recorded as freed or lost"),
    "machine-empty": (3, "A machine is released only when empty, on record first, and never used again"),
    "request-once": (4, "An idempotency key has one effect and one outcome, whichever leader answers"),
    "granted-true": (4, "A job has run at each size that was reported as granted"),
    "assignment-once": (4, "An assignment is numbered once and applied at most once"),
    "seat-once": (4, "A task is started at most once, where it was assigned"),
    "launch-once": (4, "A launch token is on record, and buys one set of machines"),
    "no-leak": (4, "No machine is billed for 120 s while no leader tracks it and no job uses it"),
    "keeps-size": (5, "A job that wants no fewer workers is not made smaller"),
    "keeps-running": (5, "Running jobs iterate on when the cloud refuses machines"),
    "on-a-core": (5, "A worker's blocks compute only while it has a core, unless they float"),
    "cores-fit": (5, "No more cores are held at once, or used by floating ranks, than their machine has"),
    "same-bits": (6, "A checkpoint of an iteration has the same digest in every attempt, and so has the answer"),
    "right-answer": (6, "The answer equals that of an undisturbed run"),
}


class Check(Struct):
    """One rule that a history must keep, with the count of facts that it examined and of those that broke it."""

    name: str
    promise: int
    demands: str
    facts: int = 0  # how many it examined; with none, this history says nothing either way
    broken: int = 0
    examples: list[str] = []
    skipped: bool = False

    def expect(self, holds: object, complaint: str, *details: object) -> bool:
        """Counts one fact. The complaint is a %-format, filled in only if it is needed."""
        self.facts += 1
        if not holds:
            self.broken += 1
            if len(self.examples) < MAX_EXAMPLES:
                self.examples.append(complaint % details)
        return bool(holds)


class FaultCounts(Struct):
    """How many faults an injector recorded, and how many of them fell inside a handoff."""

    struck: int = 0
    in_handoff: int = 0
    in_switch: int = 0  # of those, after the new epoch was announced
    handoff_faults_at: list[float] = field(default_factory=list, name="handoff_blows_at")  # the `at` of each of those
    by_kind: dict[str, tuple[int, int]] = {}  # struck, and in a handoff


class Verdict(Struct):
    """The result of an audit, which `ebbtide audit --json` prints."""

    ok: bool
    checks: list[Check]
    faults: FaultCounts
    files: int
    lines: int
    jobs: int
    longest_leak_s: float
    version: int = 1

    @property
    def complaints(self) -> list[str]:
        return [f"{check.name}: {example}" for check in self.checks if not check.skipped for example in check.examples]


Checks = dict[str, Check]


def new_checks(skip: Collection[str]) -> Checks:
    return {name: Check(name, *about, skipped=name in skip) for name, about in CHECKS.items()}
