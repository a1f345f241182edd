"""From a policy's wish to a demand, and from a grant to seats: shared by the controller and the simulator."""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec import structs

from ebbtide.policy.base import Sharing, Wish
from ebbtide.pool.plan import Demand, Slots, Stage
from ebbtide.protocol.jobs import Limits


def demand_of(
    job: str,
    limits: Limits,
    stage: Stage,
    submitted_at: float,
    wish: Wish | None,
    members: Slots,
    held: Slots,
    coordinator: str | None,
    pinned: Sequence[str] = (),
    busy: bool = False,
    size: int | None = None,
    anchored: bool = False,
    memory_floor: int = 0,
    claim: float | None = None,
) -> Demand:
    """`size` overrides the wish, with whole cores, and is granted whole or not at all. It is 0 once a job has ended.

    `memory_floor` is the fewest workers whose memory holds the job's state. No shortage takes the job below it.
    """
    demand = Demand(job, limits, stage, submitted_at, limits.workers, members, held, coordinator, pinned, busy)
    demand.reason, demand.anchored, demand.claim = "its fixed size", anchored, claim
    if wish is not None:
        demand.slack_s, demand.pause_s, demand.avoid = wish.slack_s, wish.pause_s, wish.avoid
        demand.memory_share = wish.memory_share
    if size is not None:
        demand.size, demand.exact, demand.reason = size, True, "the size that was asked for"
    elif wish is not None:
        demand.size = min(max(wish.size, limits.min_workers), limits.max_workers)
        demand.reason, demand.sharing = wish.reason, wish.sharing
    elif members and (stage is Stage.RUNNING or (stage is Stage.RECOVERING and claim)):
        # Nothing is known of its load yet, as after a change of controller, so it stays as it is.
        size_now = sum(members.values())
        demand.size, demand.reason = min(max(size_now, limits.min_workers), limits.max_workers), "its limits"
        demand.sharing = Sharing(claim, claim / size_now) if claim else None
    if memory_floor > limits.min_workers:
        if wish is None and size is None and stage is not Stage.RUNNING:
            demand.size = min(max(demand.size, memory_floor), limits.max_workers)
        demand.limits = structs.replace(limits, min_workers=max(limits.min_workers, min(memory_floor, demand.size)))
    return demand


def slots_of(seats: Mapping[int, str]) -> dict[str, int]:
    return dict(Counter(seats.values()))


def reseat(members: Mapping[int, str], target: Slots, next_seat: int) -> tuple[dict[int, str], int]:
    """Seats for a grant, and the next unused number. The oldest members of each machine stay."""
    wanted, seats = dict(target), {}
    for seat, machine in sorted(members.items()):
        if wanted.get(machine, 0) > 0:
            wanted[machine] -= 1
            seats[seat] = machine
    for machine, count in sorted(wanted.items()):
        seats.update(dict.fromkeys(range(next_seat, next_seat + count), machine))
        next_seat += count
    return seats, next_seat
