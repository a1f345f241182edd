"""Decides what the repeats of a recording show. There is no I/O here.

Each fresh process plays the recording twice. The *cold* run comes first, and is just what a worker would compute if the
block had moved to it. The *warm* run comes after the cold one and after the job's earliest recordings, so it sees what
hooks leave behind. The processes have very different clocks, and different bytes in memory that was never written.

A leaf on which the processes disagree merely varies, and proves nothing. A leaf on which they agree with each other but
not with the block's owner is hidden state, unless a reason below explains it. In doubt the job goes on.
"""

import math
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass, field

from ebbtide.runtime.repeats.outcome import SENT, SEPARATOR, Leaf, Outcome
from ebbtide.runtime.repeats.survey import Residue

ROUNDING = 1e-11  # relative. Libraries that choose their kernels by timing them differ by less from process to process


@dataclass(frozen=True)
class Finding:
    hidden: str | None = None  # what differs, if there is hidden state
    doubt: str | None = None  # otherwise why the difference proves nothing, if there is one
    varying: set[str] = field(default_factory=set)  # the leaves that are not worth comparing again
    coarse: bool = False  # the hidden state shows in whole numbers, which compiled code may have drawn alike by chance


def differences(one: Outcome, other: Outcome, ignored: Container[str] = ()) -> list[str]:
    """The paths of the leaves that both outcomes have and that differ, earliest first."""
    theirs = other.leaves
    return [
        path
        for path, leaf in one.leaves.items()
        if path in theirs and leaf.text != theirs[path].text and path not in ignored
    ]


def leftovers(owner: Outcome, repeat: Outcome, paths: Iterable[str], residue: Residue) -> set[str]:
    """Those of the differing leaves that may be no more than old contents of a scratch array, in a message.

    Solvers send such bytes all the time, in the corners of a face or the tail of a buffer, and receivers ignore them.
    An array that was computed from hidden state differs all over, and is not blank in a fresh process.
    """

    def may_be_leftover(ours: Leaf, theirs: Leaf) -> bool:
        unequal = sum(left != right for left, right in zip(ours.sample, theirs.sample, strict=False))
        return ours.array and (unequal < len(ours.sample) or len(set(theirs.sample)) < 2)

    if residue.places == residue.plain:
        return set()
    return {path for path in paths if SENT in path and may_be_leftover(owner.leaves[path], repeat.leaves[path])}


def judge(owner: Outcome, cold: Sequence[Outcome], warm: Sequence[Outcome], residue: Residue) -> Finding:
    """`cold` and `warm` have an outcome from each process."""
    if seeded := _seeded_earlier(cold, warm):
        return Finding(f"{_name(seeded)} comes from a random generator that an earlier hook has seeded")
    # If the cold run raises, so would a real move, which is loud. Blocks may still spoil what they share until then.
    raised = all(run.stopped for run in cold) and not any(run.stopped for run in warm)
    repeats = warm if raised else cold
    unequal = differences(owner, repeats[0])
    unequal = differences(owner, repeats[0], leftovers(owner, repeats[0], unequal, residue))
    if _is_random(repeats):
        return Finding(None, "it draws random numbers that have no fixed seed" if unequal else None, set(unequal))
    varying = _varying(repeats) | _varying(warm)
    steady = [path for path in unequal if not _merely_varies(path, varying, [*repeats, *warm])]
    # Where the warm run differs from the cold one, running the job's code is seen to cause the difference.
    caused = set(differences(cold[0], warm[0]))
    excuse = _excuse(owner, repeats, steady, bool(residue.places))
    for path in steady:
        if path in caused or not excuse:
            ours, theirs = owner.leaves[path].text, repeats[0].leaves[path].text
            hidden = f"{_name(path)} is {ours:.200} on its worker, but {theirs:.200} in a fresh process"
            return Finding(
                hidden, coarse=bool(residue.opaque) and all(map(float.is_integer, repeats[0].leaves[path].sample))
            )
    if unequal:
        why = excuse if steady else "it depends on the clock, or on something else that varies from run to run"
        return Finding(None, f"{_name(unequal[0])} differs because {why}", varying | set(unequal))
    return Finding(None, None if owner.stopped else repeats[0].stopped, varying)


def changed_by_probe(usual: Sequence[Outcome], altered: Sequence[Outcome]) -> str | None:
    """The name of a leaf that is the same in all usual runs, and another in all altered ones."""
    if _is_random(usual) or _is_random(altered) or any(run.stopped or run.read_outside for run in usual):
        return None
    varying = _varying(usual) | _varying(altered)
    paths = differences(usual[0], altered[0])
    return next((_name(path) for path in paths if not _merely_varies(path, varying, [*usual, *altered])), None)


def _name(path: str) -> str:
    return path.replace(SEPARATOR, "")


def _is_random(runs: Sequence[Outcome]) -> bool:
    """Even runs that agree may do so by chance: two tosses of a coin often do."""
    return any(run.drew_entropy or run.generators != runs[0].generators for run in runs)


def _varying(runs: Sequence[Outcome]) -> set[str]:
    paths = {path for run in runs for path in run.leaves}
    return {path for path in paths if len(_texts(path, runs)) > 1}


def _texts(path: str, runs: Sequence[Outcome]) -> set[str | None]:
    return {leaf.text if (leaf := run.leaves.get(path)) else None for run in runs}


def _merely_varies(path: str, varying: set[str], runs: Sequence[Outcome]) -> bool:
    """The leaf varies, or lies in a container whose shape does, or is a container of nothing but such leaves."""
    parts = path.split(SEPARATOR)
    if any(SEPARATOR.join(parts[:end]) in varying for end in range(1, len(parts) + 1)):
        return True
    if not runs[0].leaves[path].container:
        return False
    prefix = path + SEPARATOR
    items = {key for run in runs for key, leaf in run.leaves.items() if key.startswith(prefix) and not leaf.container}
    return bool(items) and items <= varying


def _seeded_earlier(cold: Sequence[Outcome], warm: Sequence[Outcome]) -> str | None:
    """A leaf that is random in a fresh process, and fixed once the job's earliest hooks have run there."""
    if _is_random(warm) or any(run.stopped or run.read_outside for run in (*cold, *warm)):
        return None
    fixed = (path for path in warm[0].leaves if len(_texts(path, warm)) == 1)
    if _is_random(cold):
        return next((path for path in fixed if len(_texts(path, cold)) > 1), None)
    # A generator in compiled code cannot be watched, so only a value that is too rich to recur by chance will do.
    rich = (path for path in fixed if len(warm[0].leaves[path].sample) > 1)
    return next((path for path in rich if len(_texts(path, cold) | _texts(path, warm)) > len(cold)), None)


def _excuse(owner: Outcome, repeats: Sequence[Outcome], steady: list[str], has_residue: bool) -> str | None:
    """Why fresh processes might agree with each other and not with the owner, although no state is hidden."""
    if any(run.read_outside for run in repeats):
        return "it reads a file that has changed since, asks about its process, or runs another program"
    if steady and _within_rounding(owner.leaves[steady[0]], repeats[0].leaves[steady[0]]):
        return "another process rounds it differently"
    return None if has_residue else "it depends on something outside the job's own code"


def _within_rounding(one: Leaf, other: Leaf) -> bool:
    if one.sample == other.sample or len(one.sample) != len(other.sample):
        return False
    scale = max(map(abs, one.sample))
    pairs = zip(one.sample, other.sample, strict=True)
    return math.isfinite(scale) and all(abs(left - right) <= ROUNDING * scale for left, right in pairs)
