"""Chooses among an S3 store's endpoints by how they have lately answered. See journal/choosing-a-store-node.md."""

import math
import random
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from queue import Empty, SimpleQueue
from typing import TypeVar

SLOW_S = 1.0  # no request moves more than a few MiB, so one that takes longer has been kept waiting
BEARABLE_S = 3.0  # up to this, a client stays with its endpoint, since one that it has not tried may be far worse
AVOID_S = 300.0  # an endpoint that has failed or been slow; if for ever, restarts would herd all clients onto a few

T = TypeVar("T")


class Endpoints:
    """One client's preferences. It has no I/O and no clock, and any thread may call it."""

    def __init__(self, endpoints: Sequence[str]) -> None:
        # Shuffled, so that a job's workers spread themselves over the endpoints.
        self.failed_at = dict.fromkeys(random.SystemRandom().sample(endpoints, len(endpoints)), -math.inf)
        self._slow = dict.fromkeys(endpoints, (-math.inf, 0.0))  # when each was last slow, and how slow

    def in_order(self, now: float) -> list[str]:
        """Those that have failed come last, and before them those that have been slowest."""

        def badness(endpoint: str) -> tuple[float, float]:
            return max(self.failed_at[endpoint], now - AVOID_S), max(self._slow_s(now, endpoint), BEARABLE_S)

        return sorted(self.failed_at, key=badness)

    def waited(self, now: float, endpoint: str, waited_s: float) -> None:
        """A request has taken this long, or has waited this long so far."""
        if waited_s > SLOW_S:
            self._slow[endpoint] = now, waited_s

    def patience_s(self, now: float, next_endpoint: str) -> float:
        """How long a read waits before it asks this one too. A busy store is slow everywhere, and gets few repeats."""
        return max(SLOW_S, 2 * self._slow_s(now, next_endpoint))

    def _slow_s(self, now: float, endpoint: str) -> float:
        at, waited_s = self._slow[endpoint]
        return waited_s if at > now - AVOID_S else 0.0


def first_answer(
    ask: Callable[[str], T],
    endpoints: Sequence[str],
    patience_s: Callable[[str], float],
    failures: tuple[type[Exception], ...],
) -> tuple[T] | None:
    """Asks the next endpoint whenever one has failed, or the patience is over. None if all have raised `failures`.

    A request that has been overtaken runs on in its thread, so it must change nothing.
    """
    outcomes = SimpleQueue[tuple[T] | Exception]()

    def run(endpoint: str) -> None:
        try:
            outcomes.put((ask(endpoint),))
        except Exception as error:
            outcomes.put(error)

    untried, failed = list(endpoints), 0
    while failed < len(endpoints):
        if untried:
            threading.Thread(target=run, args=[untried.pop(0)], name="s3-read", daemon=True).start()
        with suppress(Empty):
            outcome = outcomes.get(timeout=patience_s(untried[0]) if untried else None)
            if isinstance(outcome, tuple):
                return outcome
            if not isinstance(outcome, failures):
                raise outcome
            failed += 1
    return None
