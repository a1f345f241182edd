"""The allocator's first step: which jobs may run, and how many cores each may have of the quota or of a shortage."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from ebbtide.base.work import Work
from ebbtide.scheduler.admit_queue import Queue
from ebbtide.scheduler.plan import ROUNDING, Cause, Demand, OwnerQuota, Stage, Wait
from ebbtide.scheduler.sizes import Sizes


def admit(demands: Sequence[Demand], quota_slots: int, sizes: Sizes | None = None) -> tuple[Queue, list[Wait]]:
    """The jobs that may run: those that have started, and then new ones in order while all reservations fit.

    A job that waits for its owner's quota holds up only that owner's later jobs. `Queue` says who may pass a job that
    waits for the pool's. With no `sizes`, the quota is as one machine.
    """
    started = [d for d in demands if d.stage is not Stage.NEW]
    queue, owners, waits = Queue(started, quota_slots, sizes), _OwnersRoom(started), []
    for asked in sorted((d for d in demands if d.stage is Stage.NEW), key=lambda d: (d.turn.place, d.submitted_at)):
        demand = asked
        if 0 < asked.size_before_pin < asked.size and asked.reserved > min(queue.free, owners.left(asked)):
            what = "its pin" if asked.exact else "the size that its memory calls for"
            demand = structs.replace(asked, size=asked.size_before_pin, reason=f"{what} does not fit the quota yet")
        need = math.ceil(demand.reserved)
        if need > quota_slots:
            reason = f"it needs {need} slots, and the whole quota has {quota_slots}"
            waits.append(Wait(demand.job, Cause.TOO_LARGE, need, reason))
        elif sizes and demand.width > 1 and (size := need // demand.width) > (most := sizes.most_workers(demand.width)):
            reason = f"it needs {size} workers of {demand.width} slots each, and the whole quota holds {most} of those"
            waits.append(Wait(demand.job, Cause.TOO_LARGE, need, reason))
        elif wait := owners.reserve(demand, need) or queue.offer(demand, need):
            waits.append(wait)
    return queue, waits


class _OwnersRoom:
    """What each owner's quota has left for new jobs. Cores beyond a fixed size count, since none are taken back."""

    def __init__(self, started: Sequence[Demand]) -> None:
        self._used: dict[OwnerQuota, float] = defaultdict(float)
        self._waiting: Counter[OwnerQuota] = Counter()
        for demand in started:
            if demand.owner_quota:
                self._used[demand.owner_quota] += demand.at_fixed_size().kept_cores

    def left(self, demand: Demand) -> float:
        quota = demand.owner_quota
        return quota.cores - self._used[quota] + ROUNDING if quota else math.inf

    def reserve(self, demand: Demand, need: int) -> Wait | None:
        """Takes a new job's cores from its owner's quota, or else says why the job waits."""
        if (quota := demand.owner_quota) is None:
            return None
        if need > quota.cores:
            return beyond_owner_quota(demand.job, need, quota)
        if not self._waiting[quota] and need <= self.left(demand):
            self._used[quota] += need
            return None
        reason = f"it needs {need} of {quota}, and their other jobs have {math.ceil(self._used[quota] - ROUNDING)}"
        reason += f"; {self._waiting[quota]} of theirs wait ahead of it" if self._waiting[quota] else ""
        self._waiting[quota] += 1
        return Wait(demand.job, Cause.OWNER_ADMISSION, need, reason)


def beyond_owner_quota(job: str, need: int, quota: OwnerQuota) -> Wait:
    return Wait(job, Cause.OWNER_QUOTA, need, f"it needs {need} cores, which is more than {quota}")


def owners_caps(demands: Sequence[Demand]) -> Work[dict[str, float]]:
    """The cores that its owner's quota leaves to each job that wants more. That is shared out as the pool's is."""
    by_owner: dict[OwnerQuota, list[Demand]] = defaultdict(list)
    for demand in demands:
        if demand.owner_quota:
            by_owner[demand.owner_quota].append(demand)
    caps: dict[str, float] = {}
    for quota, own in by_owner.items():
        not_yet_freed = sum(max(d.granted - max(d.cores, d.reserved), 0) for d in own)
        allowed, _ = within_quota(own, [d.granted for d in own], quota.cores - not_yet_freed, {})
        for demand, cores in zip(own, allowed, strict=True):
            # A job keeps the right to its fixed size, though the quota has been lowered since it was admitted.
            if (cap := max(cores, demand.reserved)) < demand.cores - ROUNDING:
                caps[demand.job] = cap
        yield
    return caps


def within_quota(
    demands: Sequence[Demand], has: Sequence[float], quota_slots: float, caps: Mapping[str, float]
) -> tuple[list[float], float]:
    """The cores that each job may have, if all are to be able to return to its fixed size; and those kept for pins.

    No job is ever made to shrink, even by a quota that is lowered. So cores beyond a fixed size come only from the part
    of the quota that is neither reserved nor in use. Pins get that part first, each in full or not at all.
    `caps` are those of `owners_caps`. No cores are kept for a pin that has one.
    """
    wanted = [min(caps.get(d.job, d.cores), max(quota_slots, d.last_granted)) for d in demands]
    owed = [max(d.reserved, min(now, want)) for d, now, want in zip(demands, has, wanted, strict=True)]
    unreserved, unused = quota_slots - sum(d.reserved for d in demands), quota_slots - sum(owed)
    pins = [n for n, d in enumerate(demands) if d.exact and d.cores > owed[n] and d.job not in caps]
    gathering = 0.0
    for n in sorted(pins, key=lambda n: demands[n].submitted_at):
        demand, more = demands[n], demands[n].cores - owed[n]
        if more > unused + ROUNDING:
            wanted[n] = max(has[n], demand.regains * demand.width) if has[n] and demand.need is None else owed[n]
        # A pin that waits only for lent cores keeps others from borrowing them again.
        if more <= unreserved + ROUNDING:
            owed[n], unreserved, unused = demand.cores, unreserved - more, unused - more
            gathering += demand.cores - wanted[n]
    if sum(map(max, wanted, owed)) <= quota_slots:
        return wanted, gathering
    levels = _fill(demands, owed, list(map(max, wanted, owed)), [d.fixed_cores for d in demands], quota_slots)
    return list(map(min, wanted, levels)), gathering


def within_capacity(demands: Sequence[Demand], has: Sequence[float], wanted: list[float], slots: int) -> list[float]:
    """Each job's fair part of the cores in a shortage: all fall short of what they need by the same factor.

    A part that is too small for a start, a recovery or a pin goes to the jobs that are below their fixed sizes, and
    then to pins that it completes. It is lent to no policy, so that it can grow until it is of use.
    """
    least = [
        min(want, max(now, d.limits.min_workers * d.cores / max(d.size, 1)))
        for d, now, want in zip(demands, has, wanted, strict=True)
    ]
    # A job keeps pace at its fixed size, so asking for more than that earns no larger part.
    weights = [min(want, d.fixed_cores) for d, want in zip(demands, wanted, strict=True)]
    fair = _fill(demands, least, wanted, weights, slots)
    usable = [_usable(*figures, slots) for figures in zip(demands, fair, wanted, strict=True)]
    if usable == fair:
        return fair
    most = [
        part
        if part < whole or d.stage is Stage.NEW
        else max(part, min(want, d.regains * d.width if d.exact else d.reserved))
        for d, part, whole, want in zip(demands, usable, fair, wanted, strict=True)
    ]
    shares = _fill(demands, usable, most, weights, slots)
    left = slots - sum(shares)
    pins = [n for n, d in enumerate(demands) if d.exact and d.stage is Stage.RUNNING]
    for n in sorted(pins, key=lambda n: demands[n].submitted_at):
        if (more := wanted[n] - shares[n]) <= left + ROUNDING:
            shares[n], left = wanted[n], left - more
    return list(map(max, fair, shares))


def _usable(demand: Demand, share: float, wanted: float, slots: int) -> float:
    """How much of its share a job can put to use, in a pool of so many slots."""
    if demand.stage is not Stage.RUNNING:
        return 0.0 if share > slots or (demand.stage is Stage.NEW and share < wanted) else share
    if demand.exact and demand.need is None and share < wanted:
        return min(share, max(demand.granted, demand.regains * demand.width))
    return share


def _fill(
    demands: Sequence[Demand], least: list[float], most: list[float], weights: Sequence[float], total: float
) -> list[float]:
    """Raises all shares in proportion to their weights, each within its bounds, until `total` is handed out."""
    whole, bounds, scale = np.array([d.sharing is None for d in demands]), np.array([least, most]), np.array(weights)

    def shares_at(level: float) -> NDArray[np.float64]:
        shares: NDArray[np.float64] = np.clip(np.where(whole, np.floor(level * scale), level * scale), *bounds)
        return shares

    low, high = 0.0, max(most) + 1
    for _ in range(24):
        level = (low + high) / 2
        low, high = (level, high) if shares_at(level).sum() <= total else (low, level)
    shares = shares_at(low)
    # Equal jobs step up together, which can leave many cores over: they go one each to those next in line.
    next_in_line = np.flatnonzero(whole & (shares_at(high) >= shares + 1))
    shares[next_in_line[: max(0, int(total - shares.sum()))]] += 1
    return list(shares.tolist())
