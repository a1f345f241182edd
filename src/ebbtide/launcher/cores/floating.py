"""Ranks that share cores *float*: the kernel runs them on any CPU that no worker keeps whole. Their worker steers it.

The kernel shares a CPU by its threads' weights, which fall by a fifth with each step of niceness. On a dedicated
machine, a rank is the nicer the less it computes, and the more slack its job has. A job with far more slack than
another is a *guest*, whose ranks run only in idle time. On any machine, a worker that is beyond its claim pauses its
ranks while one that is within its claim goes short. See journal/cores-through-the-kernel.md and journal/guests.md.
"""

import math
from typing import NamedTuple

import numpy as np

from ebbtide.launcher.cores.table import NOBODY, CoreTable

LOOK_EVERY_S = 0.25
PAUSE_S = 0.1  # a worker that is beyond its claim, or nearly so, looks this often
STALE_S = 1.0  # a worker that has not looked for this long no longer counts
MEMORY_S = 2.0  # of the average that says how busy a rank is; it spans an iteration, with its serial phase

# Steps of niceness. With 4.5 for each factor of e, a rank weighs what it uses, so more ranks gain a job nothing.
USE_STEPS, LEAST_USE = 4.5, 0.1
SLACK_STEPS = 5  # for each factor of e between a job's slack and that of the machine's others, up to one either way
BEYOND_CLAIM_STEPS = 4
IDLE_STEPS = 40  # stands for SCHED_IDLE, since no nice value is that far from another
# A guest has twice the slack of the machine's most urgent job, and at least 20 s. Equals do better to share by weight.
GUEST_LOG_RATIO, LEAST_HOST_LOG_SLACK = math.log(2), math.asinh(10)
YIELDED_SLACK = 0.25  # the most of its slack for which a lodger yields in one iteration

SHORT_SHARE = 0.75  # a worker goes short if it gets less than this much of its due, while it could compute
LEAST_WAIT_S = 0.01  # and has waited for this long between two looks
SHORT_FOR_S = 1.0  # others make way for it for this long


class Reading(NamedTuple):
    """One rank's totals so far."""

    cpu_s: float
    queued_s: float
    spun_s: float = 0.0  # the part of `cpu_s` in which it only waited


class Floating:
    """One worker's part in that. It has no clock or timer."""

    def __init__(self, table: CoreTable, place: int) -> None:
        self._table, self._place = table, place
        self.slack_s = 0.0  # of the job
        self._yields_until = 0.0
        self._readings: dict[int, Reading] = {}
        self._uses: dict[int, float] = {}  # of a core, by rank
        self._looked_at = 0.0

    def set_yielding(self, now: float, yields: bool) -> None:
        """A lodger is a guest whatever its slack, and nobody makes way for it. A starved one would hear of no end."""
        self._yields_until = now + YIELDED_SLACK * self.slack_s if yields and self._table.weighs_ranks else 0.0

    def begin(self, now: float, readings: dict[int, Reading]) -> None:
        self._looked_at, self._readings = now, readings

    def observe(self, now: float, readings: dict[int, Reading], serving_s: float = 0.0) -> float:
        """Charges the ranks' use since the last look. Returns how much less a core of their own would have taken.

        The worker's own `serving_s` is charged too, but for no more than the ranks' use, so no claim goes on it alone.
        """
        table, place, passed_s = self._table, self._place, max(now - self._looked_at, 1e-6)
        kept, used_s, longest_s, uses = math.exp(-passed_s / MEMORY_S), 0.0, 0.0, {}
        spun_s = 0.0  # a rank that had to queue was not spinning on a CPU that nobody wanted
        for rank, reading in readings.items():
            before = self._readings.get(rank, reading)
            cpu_s, queued_s = reading.cpu_s - before.cpu_s, max(reading.queued_s - before.queued_s, 0.0)
            used_s, longest_s = used_s + cpu_s, max(longest_s, cpu_s + queued_s)
            spun_s += min(max(reading.spun_s - before.spun_s - queued_s, 0.0), cpu_s)
            usual = self._uses.get(rank, table.share[place] / len(readings))
            uses[rank] = kept * usual + (1 - kept) * min(cpu_s / passed_s, 1.0)
        self._looked_at, self._readings, self._uses = now, readings, uses
        table.taken_s[place] += used_s + serving_s - spun_s
        table.spun_s[place] += spun_s
        table.log_slack[place] = math.asinh(self.slack_s)
        yields = now < self._yields_until
        table.floats_until[place] = now if yields else now + STALE_S
        uncharged = min((now - table.charged_at[place]) / passed_s, 1.0)  # each new priority settles all earlier use
        # What it leaves unused is not saved up, or a worker that a busy host has held back would later take all cores.
        unsaved_until = min(table.charged_until[place] + uncharged * passed_s, now - LOOK_EVERY_S)
        charged_s = uncharged * (used_s + min(serving_s, used_s)) / table.share[place]
        table.charged_until[place] = max(table.charged_until[place] + charged_s, unsaved_until)
        # Weights keep some ranks waiting on purpose. Without them, pauses are the only way to favour a job.
        due = min(table.share[place], 1.0) if table.weighs_ranks else 1.0
        if not yields and used_s < SHORT_SHARE * due * longest_s and longest_s - used_s > LEAST_WAIT_S:
            table.short_until[place] = now + SHORT_FOR_S
        return max(longest_s - used_s, 0.0)

    def niceness(self, now: float) -> dict[int, int]:
        """By rank, how much nicer than usual it is to be. Call `observe` first."""
        table, place = self._table, self._place
        if not table.weighs_ranks:
            return {}
        own, everyone = table.log_slack[place], np.asarray(table.log_slack)[np.asarray(table.floats_until) > now]
        if now < self._yields_until or own > max(everyone.min(), LEAST_HOST_LOG_SLACK) + GUEST_LOG_RATIO:
            return dict.fromkeys(self._uses, IDLE_STEPS)
        ease = own - float(everyone.mean())
        steps = SLACK_STEPS * (1 + min(max(ease, -1), 1)) + BEYOND_CLAIM_STEPS * (not table.is_eligible(place, now))
        return {rank: round(steps - USE_STEPS * math.log(max(use, LEAST_USE))) for rank, use in self._uses.items()}

    def must_pause(self, now: float) -> bool:
        table, place = self._table, self._place
        if table.is_eligible(place, now):
            return False
        are_short = (np.asarray(table.short_until) > now) & (np.asarray(table.job) != table.job[place])
        return NOBODY not in table.holder or any(table.is_eligible(int(other), now) for other in are_short.nonzero()[0])

    def next_look_s(self, now: float) -> float:
        """Sooner if one core's computing would use up what the worker has in hand."""
        table, place = self._table, self._place
        in_hand_s = (now - table.charged_until[place]) * table.share[place] * table.is_eligible(place, now)
        return min(max(in_hand_s, PAUSE_S), LOOK_EVERY_S)
