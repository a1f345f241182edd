"""Part of admission, if `pool.admit_by_load` is on: a job that shares cores reserves only the room that it is given.

A new job is still measured on whole cores, with all of their memory. It will probably share soon after, so it may start
when the last few of those cores are still part of the others' room. While any job is in trouble, all count for their
fixed sizes, as if the setting were off. See journal/admitting-by-load.md.
"""

from collections.abc import Sequence

from msgspec import structs

from ebbtide.scheduler.plan import Demand, Stage

FORESIGHT_S = 200.0  # a job is short of slack if it would have none after this long at its present pace
# A new job's advance is at most the first part of its own cores, and the second of the room of the jobs that share.
ADVANCE_OF_OWN, ADVANCE_OF_ROOM = 0.25, 0.08
LEAST_SHARERS = 4  # fewer jobs give no advance, since they too seldom fill each other's waits


def counted_by_load(demands: Sequence[Demand]) -> Sequence[Demand]:
    if any(map(_is_in_trouble, demands)):
        return demands
    rooms = {d.job: d.granted for d in demands if d.stage is Stage.RUNNING and d.sharing and d.need}
    most = ADVANCE_OF_ROOM * sum(rooms.values()) if len(rooms) >= LEAST_SHARERS else 0.0

    def counted(demand: Demand) -> Demand:
        if demand.stage is Stage.NEW and demand.width == 1 and not demand.exact:
            return structs.replace(demand, advance=min(ADVANCE_OF_OWN * demand.cores, most))
        return structs.replace(demand, counts_by_load=True) if demand.job in rooms else demand

    return list(map(counted, demands))


def _is_in_trouble(demand: Demand) -> bool:
    """Whether it waits to recover or for whole cores, or shares and is not known to have slack enough."""
    if demand.stage is not Stage.RUNNING or not (demand.need and demand.size):
        return demand.stage is Stage.RECOVERING
    gain = demand.sharing.gain if demand.sharing else None
    return gain is None or demand.slack_s + gain * FORESIGHT_S < 0
