"""Limits on the ledger's launch calls: the cloud's rate limit and capacity, and back-off after failures."""

from typing import Literal

from ebbtide.cloud.provider import CloudError, RejectedError
from ebbtide.scheduler.ledger_records import Totals
from ebbtide.scheduler.settings import PoolSettings

PROBE_S = 5.0  # a refused call costs nothing, so capacity is tried again soon
LONGEST_RETRY_S = 16.0
LONGEST_REJECTED_RETRY_S = 60.0  # only a call can show that an operator has fixed the cause
FIRST_BACK_OFF_S = 30.0
LONGEST_BACK_OFF_S = 600.0
FREE_ROUNDS = 1  # one round of failed boots may be chance, and is replaced in full and at once

Call = Literal["launch", "list", "terminate", "boot"]  # a launch that is granted may yet fail as its machines boot


class CallRate:
    """A token bucket that mirrors the cloud's own, with a pause that doubles while calls fail."""

    def __init__(self, now: float) -> None:
        self._tokens = 1.0  # a predecessor may have spent the burst
        self._filled_at = now
        self._pause_s = 0.0
        self._paused_until = now

    def ready(self, now: float, settings: PoolSettings) -> bool:
        gained = max(0.0, now - self._filled_at) * settings.launches_per_s
        self._tokens, self._filled_at = min(settings.launch_burst, self._tokens + gained), now
        return self._tokens >= 1 and now >= self._paused_until

    def spend(self) -> None:
        self._tokens -= 1

    def answered(self) -> None:
        self._pause_s = 0.0

    def failed(self, now: float, error: CloudError) -> None:
        longest_pause_s = LONGEST_REJECTED_RETRY_S if isinstance(error, RejectedError) else LONGEST_RETRY_S
        self._pause_s = min(longest_pause_s, max(0.5, 2 * self._pause_s))
        self._paused_until = now + self._pause_s


class Capacity:
    """The cloud's capacity, as refusals have shown it. It is not stored: a successor learns it again in one call."""

    def __init__(self) -> None:
        self.ceiling: int | None = None  # the machines held at the latest refusal
        self.reason = ""  # the cloud's, for that refusal
        self._batch: int | None = None  # the most to ask for in one launch, since a larger one was refused whole
        self._refused_at = self._halved_at = 0.0

    def refused(self, now: float, held: int, reason: str = "") -> None:
        self.ceiling, self.reason, self._refused_at = held, reason, now

    def refused_whole(self, now: float, count: int) -> None:
        """Halving finds what a quota has left in a few calls, without knowing the quota."""
        self._batch, self._halved_at = max(count // 2, 1), now

    def granted(self, held: int, count: int) -> None:
        if self.ceiling is not None and held > self.ceiling:
            self.ceiling = self._batch = None
        elif count == self._batch:
            self._batch = 2 * count

    def forget_if_stale(self, now: float) -> None:
        """While machines are wanted, new refusals confirm the ceiling. Otherwise it may be out of date."""
        if now - self._refused_at > 12 * PROBE_S:
            self.ceiling = None
        if now - self._halved_at > 12 * PROBE_S:
            self._batch = None

    def room(self, now: float, within_quota: int) -> int:
        probing = self.ceiling is None or now - self._refused_at >= PROBE_S
        return min(within_quota, self._batch or within_quota) if probing else 0


class CallErrors:
    """The latest error of each kind of call to the cloud, for as long as it may still hold."""

    def __init__(self) -> None:
        self._latest: dict[Call, tuple[float, CloudError]] = {}

    def record(self, now: float, call: Call, error: CloudError | None) -> None:
        if error is None:
            self._latest.pop(call, None)
        else:
            self._latest[call] = now, error

    def rejection(self, now: float) -> str | None:
        error = self._recent(now).get("launch")
        return f"the cloud rejects launches: {error}" if isinstance(error, RejectedError) else None

    def describe(self, now: float) -> list[str]:
        return [
            f"a machine did not come up: {error}" if call == "boot" else f"{call} calls fail: {error}"
            for call, error in self._recent(now).items()
        ]

    def _recent(self, now: float) -> dict[Call, CloudError]:
        """While a call is needed, its retries renew the error. Otherwise the error lapses."""
        return {call: error for call, (at, error) in self._latest.items() if now - at <= 2 * LONGEST_REJECTED_RETRY_S}


def backing_off(totals: Totals) -> bool:
    return totals.failures_in_a_row > FREE_ROUNDS


def next_trial_at(totals: Totals) -> float:
    """When one machine may be launched to see whether boots work again."""
    doublings = min(totals.failures_in_a_row - FREE_ROUNDS - 1, 16)
    return totals.last_failure_at + min(LONGEST_BACK_OFF_S, FIRST_BACK_OFF_S * 2.0**doublings)
