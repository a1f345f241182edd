"""Whether the pool's machines run at much the same speed. A job that is spread runs at the pace of its slowest."""

import math
import statistics
from collections import OrderedDict

LEAST_HOSTS, MOST_HOSTS = 3, 64  # whose latest readings are compared
MEMORY_S = 300.0
JUDGE_EVERY_S = 3.0
# The standard deviation of the logarithm of their speeds. See journal/uneven-machines.md.
UNEVEN_FROM, EVEN_FROM = 0.06, 0.03


class Evenness:
    """Compares the times that workers on different hosts take for one fixed computation."""

    def __init__(self) -> None:
        self.is_uneven = False
        self.has_idle_priority = True  # on each of those hosts
        self._lacked_priority_at = -math.inf
        self._readings: OrderedDict[str, tuple[float, float]] = OrderedDict()  # by host, and oldest first
        self._judged_at = -math.inf

    def add(self, now: float, host: str, probe_s: float, has_idle_priority: bool = True) -> None:
        self._lacked_priority_at = self._lacked_priority_at if has_idle_priority else now
        self.has_idle_priority = self._lacked_priority_at < now - MEMORY_S
        readings = self._readings
        readings[host] = now, math.log(probe_s)
        readings.move_to_end(host)
        while len(readings) > MOST_HOSTS or next(iter(readings.values()))[0] < now - MEMORY_S:
            readings.popitem(last=False)
        if len(readings) >= LEAST_HOSTS and now >= self._judged_at + JUDGE_EVERY_S:
            scatter = statistics.stdev(log for _, log in readings.values())
            self.is_uneven, self._judged_at = scatter > (EVEN_FROM if self.is_uneven else UNEVEN_FROM), now
