"""The list of checks, and what each has found."""

from collections.abc import Collection

from msgspec import Struct

MOST_SHOWN = 10

# Name -> the promise that it serves (0: the evidence itself), and what it demands.
CHECKS = {
    "readable": (0, "Every file is whole, but for its last line"),
    "complete": (0, "Every party that another names has left its own record"),
    "one-map": (1, "An epoch is named once, and all its workers take up the same map"),
    "one-epoch": (1, "Every worker computes an iteration under the epoch named for it"),
    "once-each": (1, "An iteration ends only when each member has computed it, once and in order"),
    "one-leader": (1, "A spell of leadership belongs to one controller"),
    "saved-whole": (2, "A saved checkpoint holds each block once, from one term and one boundary"),
    "saved-forward": (2, "Only the current term saves, and only later iterations"),
    "rollback": (2, "A term begins from the last saved checkpoint, in every worker"),
    "kept": (2, "Nothing that a later term restores was deleted before"),
    "inherited": (2, "A new leader finds all that its predecessors recorded"),
    "reopened": (2, "A job that has ended goes on only in a new term, and a completed one never"),
    "told": (2, "What a client is told is recorded, and never goes back"),
    "handed-over": (3, "A block that moves is given, taken and then acknowledged"),
    "released-after": (3, "A member is let go only after its blocks, its iteration and its checkpoint part"),
    "dismissed-after": (3, "A process is ended only after its seat was given up"),
    "machine-empty": (3, "A machine is released only when empty, on record first, and never used again"),
    "request-once": (4, "A key has one effect and one fate, whoever answers it"),
    "granted-true": (4, "A job has run at each size that was reported as granted"),
    "assignment-once": (4, "An assignment is numbered once and applied at most once"),
    "seat-once": (4, "A seat is started at most once, where it was assigned"),
    "launch-once": (4, "A launch token is on record, and buys one set of machines"),
    "no-leak": (4, "No machine is billed for 120 s with no leader's care and no job to serve"),
    "keeps-size": (5, "A job that wants no fewer workers is not made smaller"),
    "keeps-claim": (5, "A job that wants no fewer cores is not guaranteed fewer"),
    "keeps-running": (5, "Running jobs iterate on when the cloud refuses machines"),
    "on-a-core": (5, "A worker's blocks compute only while it has a core"),
    "cores-fit": (5, "No more workers have a core at once than their machine has cores"),
    "same-bits": (6, "A checkpoint of an iteration has the same digest in every term, and so has the answer"),
    "right-answer": (6, "The answer equals that of a run in one process"),
}


class Check(Struct):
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
            if len(self.examples) < MOST_SHOWN:
                self.examples.append(complaint % details)
        return bool(holds)


class Faults(Struct):
    """Blows that an injector recorded, and how many the coordinators' records place inside a handoff."""

    struck: int = 0
    in_handoff: int = 0
    in_switch: int = 0  # of those, after the new epoch was named
    handoff_blows_at: list[float] = []  # the `at` of each blow in a handoff
    by_kind: dict[str, tuple[int, int]] = {}  # struck, and in a handoff


class Verdict(Struct):
    ok: bool
    checks: list[Check]
    faults: Faults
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
