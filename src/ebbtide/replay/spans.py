"""Stretches of time in which something was true of a machine, and the leaks between them. No I/O; Unix times."""

from collections import defaultdict
from collections.abc import Iterable

Span = tuple[float, float]


class Care:
    """Which machines a leading controller had in its care, from asking it again and again.

    A machine counts only between two answers that both list it and are close together. So a leak is overstated by up to
    the time between two answers.
    """

    def __init__(self, longest_silence_s: float) -> None:
        self.spans: defaultdict[str, list[Span]] = defaultdict(list)
        self._longest_silence_s = longest_silence_s
        self._heard_at = float("-inf")

    def heard(self, at: float, machines: Iterable[str]) -> None:
        unbroken = at - self._heard_at <= self._longest_silence_s
        for machine in machines:
            spans = self.spans[machine]
            if unbroken and spans and spans[-1][1] == self._heard_at:
                spans[-1] = spans[-1][0], at
            else:
                spans.append((at, at))
        self._heard_at = at


def longest_gap(whole: Span, covered: Iterable[Span]) -> float:
    """The longest part of `whole` that no span covers."""
    reached, end = whole
    longest = 0.0
    for since, until in sorted([*covered, (end, end)]):
        longest = max(longest, min(since, end) - reached)
        reached = max(reached, until)
    return longest
