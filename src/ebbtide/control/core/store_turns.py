"""Gives jobs turns at the checkpoint store, so that saves end one after another, and not all late together.

Each save *weighs* the bytes a second that it needs in order to end promptly. Turns are granted while the saves under
way weigh less than the store has lately been measured to take, and a quarter more. So where saves end sooner than they
need to, the number of turns multiplies with each round, and where they end later it falls. A save that is overdue
weighs less and less, so a job that hangs gives its turn up. See journal/turns-at-the-store.md.

A job that ends, stops or is about to lose its work needs no turn. Its save has its weight, so the others wait for it.
Nothing here is recorded: each report says all that a new leader needs, and a turn that is granted twice does no harm.
"""

import math
from collections import deque
from dataclasses import dataclass

from ebbtide.base.text import size_text
from ebbtide.protocol.control import StoreUse

PROMPT_S = 5.0  # a save is prompt if it ends within this time,
PROMPT_BYTES_PER_S = 4 << 20  # or if each worker stores this much, which sixteen easily can through 1 Gbit/s
HEADROOM = 1.25  # keeps the store busy between two saves, and shows when it could take more
FIRST_BYTES_PER_S = 8 << 20  # the store is taken to be at least this quick, unless a save has just been slow
MEMORY_S = 120.0
_MOST_REMEMBERED = 512
# This share of a round, which is one save of each job, may always be under way. What slows saves may be the jobs' own
# links, or the store's latency, and then fewer turns would only store less.
LEAST_SHARE = 1 / 6
SMALL_S, SMALL_SHARE = 1.0, 0.5  # saves that the store takes in this time pass larger ones, up to this share of it
BEGIN_WITHIN_S = 10.0  # a turn that is still unused then weighs nothing until its job reaches a boundary
LONGEST_TURN_S = 300.0
SHOWN_AFTER_S = 10.0
ROLL_CALL_S = 5.0  # the longest that a new leader waits to hear who is saving


def _prompt_s(size_bytes: int, workers: int) -> float:
    return max(PROMPT_S, size_bytes / workers / PROMPT_BYTES_PER_S)


class StoreRate:
    """The most bytes a second that the store has lately taken. Every reading is a lower bound of what it can take."""

    def __init__(self) -> None:
        self.bytes_per_s: float = FIRST_BYTES_PER_S
        self._saves: list[tuple[float, float, int]] = []  # when each ended, when it began, and its size
        self._readings: deque[tuple[float, float]] = deque()  # the time and the rate
        self._slow_at, self._has_news = -math.inf, False

    def add(self, ended_at: float, took_s: float, size_bytes: int, workers: int) -> None:
        self._saves.append((ended_at, ended_at - max(took_s, 1e-3), size_bytes))
        self._has_news = True
        if took_s > _prompt_s(size_bytes, workers):
            self._slow_at = max(self._slow_at, ended_at)

    def update(self) -> None:
        """Takes the best rate of the last one, two or more saves together, from the first start to the last end."""
        if not self._has_news:
            return
        last_at, self._has_news = max(self._saves)[0], False
        self._saves = sorted(save for save in self._saves if save[0] > last_at - MEMORY_S)[-_MOST_REMEMBERED:]
        total_bytes, first_at, best = 0, math.inf, 0.0
        for _, began_at, size_bytes in reversed(self._saves):
            total_bytes, first_at = total_bytes + size_bytes, min(first_at, began_at)
            best = max(best, total_bytes / (last_at - first_at))
        self._readings.append((last_at, best))
        while self._readings[0][0] <= last_at - MEMORY_S:
            self._readings.popleft()
        least = 1.0 if self._slow_at > last_at - MEMORY_S else FIRST_BYTES_PER_S
        self.bytes_per_s = max(least, *(rate for _, rate in self._readings))


@dataclass
class _Saver:
    """One job's current attempt."""

    use: StoreUse
    workers: int = 1
    unsaved_since: float = 0.0
    began_at: float | None = None  # of the save that is under way
    granted: int = 0  # the number of the last save that was given a turn
    granted_at: float = -math.inf
    waits_since: float = math.inf

    @property
    def waits(self) -> bool:
        return self.use.wants_turn and self.granted <= self.use.begun

    def weight(self, age_s: float = 0.0) -> float:
        return self.use.size_bytes / max(_prompt_s(self.use.size_bytes, self.workers), age_s)

    def turn_age_s(self, now: float) -> float | None:
        """None unless it has a turn that still counts."""
        if self.began_at is not None:
            return now - self.began_at if now - self.began_at < LONGEST_TURN_S else None
        return 0.0 if self.granted > self.use.begun and now - self.granted_at < BEGIN_WITHIN_S else None


class StoreTurns:
    """Knows jobs by their ids. While all could save at once, none has to ask."""

    def __init__(self) -> None:
        self.rate = StoreRate()
        self._savers: dict[str, _Saver] = {}
        self._unheard: set[str] = set()
        self._unheard_until = -math.inf
        self._is_rationed = False
        self._newcomers: list[str] = []  # what they have been told may be out of date

    def inherit(self, now: float, jobs: set[str]) -> None:
        """These jobs ran under the last leader, and any of them may be saving."""
        if len(jobs) > 1:
            self._unheard, self._unheard_until, self._is_rationed = jobs, now + ROLL_CALL_S, True

    def heard(self, now: float, job: str, use: StoreUse, workers: int, unsaved_since: float) -> None:
        known = self._savers.get(job)
        saver = self._savers[job] = known or _Saver(use)
        self._newcomers += [] if known else [job]
        saver.workers, saver.unsaved_since = max(workers, 1), unsaved_since
        if use.last and not (known and known.use.last == use.last):
            self.rate.add(now - use.since_last_s, use.last.took_s, use.last.size_bytes, saver.workers)
        saver.use, saver.began_at = use, None if use.storing_s is None else now - use.storing_s
        saver.waits_since = min(saver.waits_since, now) if saver.waits else math.inf
        self._unheard.discard(job)

    def forget(self, job: str) -> None:
        """The job's attempt has ended."""
        self._savers.pop(job, None)
        self._unheard.discard(job)

    def turn(self, job: str) -> int | None:
        """For `Directive.turn`."""
        if not self._is_rationed:
            return None
        return self._savers[job].granted if job in self._savers else 0

    def delay(self, now: float, job: str) -> str | None:
        """What `status` says of a job that has waited for long."""
        if not (self._is_rationed and job in self._savers and now - self._savers[job].waits_since > SHOWN_AFTER_S):
            return None
        rate = size_text(int(self.rate.bytes_per_s))
        return f"it waits for its turn at the checkpoint store, which takes about {rate} a second from all jobs"

    def tick(self, now: float) -> list[str]:
        """Returns the jobs whose `turn` may have changed."""
        if self._unheard and now < self._unheard_until:
            return []
        self.rate.update()
        weights, was_rationed = [saver.weight() for saver in self._savers.values()], self._is_rationed
        self._is_rationed = sum(weights) - min(weights, default=0.0) >= HEADROOM * self.rate.bytes_per_s
        changed, self._newcomers = self._newcomers + (self._grant(now) if self._is_rationed else []), []
        return changed if self._is_rationed == was_rationed else list(self._savers)

    def _grant(self, now: float) -> list[str]:
        savers, rate = self._savers, self.rate.bytes_per_s
        if not (waiting := [job for job, saver in savers.items() if saver.waits]):
            return []
        waiting.sort(key=lambda job: (savers[job].unsaved_since, job))
        ages = [(saver, age_s) for saver in savers.values() if (age_s := saver.turn_age_s(now)) is not None]
        weight = sum(saver.weight(age_s) for saver, age_s in ages)
        small_weight = sum(saver.weight(age_s) for saver, age_s in ages if saver.use.size_bytes <= SMALL_S * rate)
        round_bytes = sum(saver.use.size_bytes for saver in savers.values())
        owed_bytes, granted = LEAST_SHARE * round_bytes - sum(saver.use.size_bytes for saver, _ in ages), []
        for job in waiting:
            saver = savers[job]
            is_small = saver.use.size_bytes <= SMALL_S * rate
            if owed_bytes > 0 or weight < HEADROOM * rate or (is_small and small_weight < SMALL_SHARE * rate):
                saver.granted, saver.granted_at, saver.waits_since = saver.use.begun + 1, now, math.inf
                weight, small_weight = weight + saver.weight(), small_weight + is_small * saver.weight()
                owed_bytes -= saver.use.size_bytes
                granted.append(job)
        return granted
