"""When machines were in a controller's care. No I/O; Unix times."""

from collections import defaultdict
from collections.abc import Iterable

from ebbtide.audit.machines import Span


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
