"""Reads the files of `counters`, and says what hosts did between two times."""

from collections import Counter
from collections.abc import Iterable

import numpy as np

from ebbtide.lab.audit.reading import Event

STATES = {
    "computing": ("user", "nice", "system"),
    "sending": ("softirq", "irq"),  # the kernel's share of it
    "on disk": ("iowait",),
    "stolen": ("steal",),
    "waiting": ("idle",),
}
USED = "used by "


class Host:
    """Holds one host's counters as running totals, which are read between samples by interpolation."""

    def __init__(self, samples: list[Event]) -> None:
        self._times = np.array([sample["t"] for sample in samples])
        totals = {
            state: [sum(sample["cpu_s"].get(part, 0) for part in parts) for sample in samples]
            for state, parts in STATES.items()
        }
        totals |= {name: [sample[name] for sample in samples] for name in ("sent_bytes", "disk_bytes")}
        totals["queued"] = [sample["stalled_s"].get("cpu", 0) for sample in samples]
        for kind in {kind for sample in samples for kind in sample["used_s"]}:
            totals[USED + kind] = np.cumsum([sample["used_s"].get(kind, 0) for sample in samples])
        self._totals = {name: np.asarray(values, float) for name, values in totals.items()}

    def between(self, since: float, until: float) -> dict[str, float]:
        rises = {name: np.interp([since, until], self._times, values) for name, values in self._totals.items()}
        return {name: float(last - first) for name, (first, last) in rises.items()} | {"wall_s": until - since}


class Use:
    """The sum of what some hosts did, each between its own two times."""

    def __init__(self, spans: Iterable[tuple[Host, float, float]]) -> None:
        self._sums = Counter[str]()
        for host, since, until in spans:
            self._sums.update(host.between(since, until))
        self._core_s = sum(self._sums[state] for state in STATES)

    def __bool__(self) -> bool:
        return self._core_s > 0

    def share(self, name: str) -> float:
        return self._sums[name] / self._core_s if self else 0.0

    def per_second(self, name: str) -> float:
        """For the mean host."""
        return self._sums[name] / self._sums["wall_s"] if self else 0.0

    def users(self, count: int) -> str:
        """The kinds of process that took most of the processors."""
        kinds = sorted((name for name in self._sums if name.startswith(USED)), key=self.share, reverse=True)
        named = [kind for kind in kinds[:count] if self.share(kind) >= 0.005]
        return ", ".join(f"{kind.removeprefix(USED)} {self.share(kind):.0%}" for kind in named)
