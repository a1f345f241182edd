"""Works out overheads and pauses from what a watched job emitted. Nothing here is Ebbtide's own estimate."""

from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean, median
from typing import Any

import numpy as np
from numpy.typing import NDArray

USUAL_OVER = 20  # iterations before a change


@dataclass
class Iteration:
    """The timings of one iteration."""

    ended_at: float  # Unix time
    wall_s: float
    overhead_s: float  # wall time, less the serial time and the busiest worker's stated costs
    cpu_s: float  # of one rank
    workers: int
    moved: int  # blocks that have just changed owner


@dataclass
class Pause:
    """What one resize cost."""

    sizes: tuple[int, int]
    longest_s: float  # the peers' measure: the longest overhead around the moves, less the median one
    total_s: float  # all extra overhead from the request on. Signed, so that noise cancels instead of adding up
    boundaries: int
    took_s: float  # from the request until the last block computes on its new owner
    iteration_s: float  # the shorter of the two sizes'
    copied: bool  # a checkpoint's copy fell among the iterations that either measure looks at
    stages_s: tuple[float, float, float]  # the total's parts: before the first move, in the moves, and after them


def iterations(
    outputs: Sequence[tuple[int, int, Any]], blocks: int, costs: Callable[[int], NDArray[Any]], serial_s: float
) -> list[Iteration]:
    """All but the first. Each is timed on the clocks of the workers that also saw the one before it end."""
    numbers: defaultdict[str, int] = defaultdict(lambda: len(numbers))
    arrivals: defaultdict[int, dict[int, int]] = defaultdict(dict)
    clocks: defaultdict[int, dict[str, list[float]]] = defaultdict(dict)
    for iteration, block, value in outputs:
        if isinstance(value, str):
            arrivals[iteration][block] = numbers[value]
        else:
            clocks[iteration].setdefault(value[0], value[1:])
    owners, found = np.zeros(blocks, int), []
    for iteration in range(len(clocks)):
        owners[list(arrivals[iteration])] = list(arrivals[iteration].values())
        if iteration:
            before, after = clocks[iteration - 1], clocks[iteration]
            steps = [np.subtract(after[worker], before[worker]) for worker in before.keys() & after.keys()]
            ended_at = fmean(clock[1] for clock in after.values())
            if not steps:  # every witness has moved, so only Unix time is left to compare
                steps = [np.array([ended_at - fmean(clock[1] for clock in before.values()), 0, 0])]
            wall_s, _, cpu_s = np.mean(steps, axis=0)
            overhead_s = wall_s - serial_s - np.bincount(owners, costs(iteration)).max()
            found.append(Iteration(ended_at, wall_s, overhead_s, cpu_s, len(set(owners)), len(arrivals[iteration])))
    return found


def pauses(run: list[Iteration], asked_at: Sequence[float], saved: Collection[int] = ()) -> list[Pause]:
    """One for each request. Its iterations run from the request to one past its last move, for the leavers' exits."""
    starts = [sum(one.ended_at < moment for one in run) for moment in asked_at]
    found, quiet_from = [], 1
    for asked, first, end in zip(asked_at, starts, [*starts, len(run)][1:], strict=True):
        last = next((at for at in range(first, end) if run[at].workers != run[first - 1].workers), end)
        while last + 1 < end and run[last + 1].moved:  # its waves have no gaps: a later move is a rebalance
            last += 1
        if last == end or last + 2 > len(run):
            continue
        moves = [at for at in range(first, last + 1) if run[at].moved]
        since = min(max(quiet_from, first - USUAL_OVER), first - 1)  # a rebalance may have only just ended
        usual = [one.overhead_s for one in run[since:first]]
        # A checkpoint's copy among the usual iterations would raise their mean above any pause.
        usual = [overhead_s for overhead_s in usual if overhead_s <= 2 * abs(median(usual))]
        before_s, during_s, after_s = (
            sum(one.overhead_s - fmean(usual) for one in run[since:until])
            for since, until in pairwise((first, moves[0], last + 1, last + 2))
        )
        total_s, stages_s = before_s + during_s + after_s, (before_s, during_s, after_s)
        longest_s = max(one.overhead_s for one in run[moves[0] - 1 : last + 3]) - median(one.overhead_s for one in run)
        sizes = run[first - 1].workers, run[last].workers
        iteration_s = min(run[first - 1].wall_s, run[last + 1].wall_s)
        copied = any(at + 1 in saved for at in range(min(first, moves[0] - 1), last + 3))
        took_s = run[last].ended_at - asked
        found.append(Pause(sizes, longest_s, total_s, len(moves), took_s, iteration_s, copied, stages_s))
        quiet_from = last + 2
    return found
