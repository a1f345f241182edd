"""Times for periodic work, on which all of a machine's processes agree without a word.

A tightly coupled job waits for each of its cores in turn. So it pays for eight workers' chores once if they are done at
one moment, and eight times if not. See journal/chores-at-one-moment.md. `now` is the machine's monotonic clock.
"""

import itertools

import xxhash

_EARLY_S = 0.002  # an event loop rounds its timers to milliseconds
_SLOT_S = 0.05


def until_beat(now: float, period_s: float) -> float:
    """The time to the next multiple of the period."""
    return period_s + _EARLY_S - (now + _EARLY_S) % period_s


def until_random_beat(now: float, mean_gap_s: float) -> float:
    """As `until_beat`, but in step with no job. The beats of a longer mean gap are among those of a shorter one."""
    for slot in itertools.count(int(now / _SLOT_S)):
        chance, place = divmod(xxhash.xxh32_intdigest(slot.to_bytes(8, signed=True)), 1 << 16)
        if (
            chance * mean_gap_s < _SLOT_S * (1 << 16)
            and (gap_s := (slot + place / (1 << 16)) * _SLOT_S - now) > _EARLY_S
        ):
            break
    return gap_s
