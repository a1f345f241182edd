"""Who may have how much: admission, and the even sharing of a shortage."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.pool.plan import Cause, Demand, Stage, Wait

NEWCOMERS_PART = 0.03  # of the quota is lent only to keep a promise, so that a new job finds room in a crowd


def admit(demands: Sequence[Demand], quota_slots: int) -> tuple[list[Demand], list[Wait]]:
    """Jobs that have started, then new ones, oldest first, while all fixed sizes fit the quota."""
    admitted = [d for d in demands if d.stage is not Stage.NEW]
    waits = []
    promised = sum(d.limits.workers for d in admitted if d.size)
    ahead = 0
    for demand in sorted((d for d in demands if d.stage is Stage.NEW), key=lambda d: d.submitted_at):
        need = max(demand.limits.workers, demand.size)
        if need > quota_slots:
            reason = f"it needs {need} slots, and the whole quota has {quota_slots}"
            waits.append(Wait(demand.job, Cause.TOO_LARGE, need, reason))
        elif ahead or promised + need > quota_slots:
            reason = f"it needs {need} slots; running jobs are promised {promised} of the quota's {quota_slots}"
            waits.append(Wait(demand.job, Cause.ADMISSION, need, f"{reason}, and {ahead} older jobs wait"))
            ahead += 1
        else:
            promised += need
            admitted.append(demand)
    return admitted, waits


def within_quota(demands: Sequence[Demand], sizes: Sequence[int], quota: int, slots: int) -> list[int]:
    """What each job may grow to, if every job is to be able to return to its fixed size.

    Nobody is ever made to shrink, so slots beyond a fixed size are lent only out of what is promised to no one.
    Jobs that need them to be on time come first, least slack first.
    """
    wanted = [size if d.size > quota * slots else d.size for d, size in zip(demands, sizes, strict=True)]
    owed = [
        max(d.limits.workers, want if d.exact else min(size, want)) if d.size else 0
        for d, size, want in zip(demands, sizes, wanted, strict=True)
    ]
    lendable = (quota - math.floor(quota * NEWCOMERS_PART)) * slots
    if sum(map(max, wanted, owed)) <= lendable:
        return wanted
    left = quota * slots - sum(owed)
    needy = [at for at, d in enumerate(demands) if d.needed > owed[at]]
    for at in sorted(needy, key=lambda at: demands[at].slack_s):
        lent = max(min(min(demands[at].needed, wanted[at]) - owed[at], left), 0)
        owed[at] += lent
        left -= lent
    weights = np.array([d.limits.workers for d in demands])
    levels = _fill(np.array(owed), np.maximum(wanted, owed), weights, lendable)
    return list(map(min, wanted, levels.tolist()))


def within_capacity(demands: Sequence[Demand], sizes: Sequence[int], wanted: Sequence[int], slots: int) -> list[int]:
    """Each job's even part of too few slots: all fall short of what they need by the same factor."""
    if sum(wanted) <= slots:
        return list(wanted)
    want = np.array(wanted)
    least = np.array(
        [min(w, max(size, d.limits.min_workers)) for d, size, w in zip(demands, sizes, wanted, strict=True)]
    )
    # A job keeps pace at its fixed size, so asking for more than that earns no larger part.
    weights = np.minimum(want, [d.limits.workers for d in demands])
    return list(_fill(least, want, weights, slots).tolist())


def _fill(
    least: NDArray[np.int64], most: NDArray[np.int64], weights: NDArray[np.int64], total: int
) -> NDArray[np.int64]:
    """Raise all in proportion to their weights, each within its bounds, until `total` is handed out."""
    low, high = 0.0, float(most.max()) + 1
    for _ in range(24):
        level = (low + high) / 2
        if np.clip(np.floor(level * weights), least, most).sum() <= total:
            low = level
        else:
            high = level
    shares: NDArray[np.int64] = np.clip(np.floor(low * weights), least, most).astype(np.int64)
    # Equal jobs step up together, which can leave many slots over: they go one each to those next in line.
    next_in_line = np.flatnonzero(np.clip(np.floor(high * weights), least, most) > shares)
    shares[next_in_line[: max(0, total - int(shares.sum()))]] += 1
    return shares
