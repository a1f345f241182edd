"""Which machine: the free slots of one pass, and the choice of slots to take and to give up."""

from collections.abc import Collection, Mapping

from ebbtide.pool.plan import Slots


class FreeSlots:
    """The free slots of the machines that are open to new work, indexed by how many each has."""

    def __init__(self, sizes: Mapping[str, int], used: Mapping[str, int], last: Collection[str] = ()) -> None:
        """Of wholly empty machines, those first in `sizes` are broken into first. Those in `last` are a last resort."""
        self._sizes, self.last = sizes, last
        self._last_resort: dict[str, None] = {}
        self.free: dict[str, int] = {}
        self._holes: list[dict[str, None]] = [{} for _ in range(max(sizes.values(), default=0) + 1)]
        self._empty: dict[str, None] = {}
        self.total = 0
        for machine, size in sizes.items():
            self._set(machine, max(0, size - used.get(machine, 0)))

    def claimable(self, wanted: Slots) -> dict[str, int]:
        """Those of these very slots that are free, and are no last resort."""
        return {m: min(count, self.free.get(m, 0)) for m, count in wanted.items() if m not in self.last}

    def claim(self, wanted: Slots, most: int) -> dict[str, int]:
        """Take as many of these very slots as are claimable."""
        got = {}
        for machine, free in self.claimable(wanted).items():
            if (count := min(free, most)) > 0:
                self._set(machine, self.free[machine] - count)
                got[machine] = count
                most -= count
        return got

    def take(self, count: int, into: dict[str, int], barred: str | None = None) -> None:
        """Add `count` free slots to a job's, on as few further machines as leaves empty machines empty.

        The `barred` machine must be a last resort. Its slots are taken only when no others are left.
        """
        for machine in sorted(into, key=into.__getitem__, reverse=True):
            if machine not in self.last:
                count -= self._take_from(machine, count, into)
        while count:
            count -= self._take_from(self._best(count, barred), count, into)

    def tidy(self, workers: dict[str, int]) -> None:
        """Bring a job's stragglers to the machines where it has more workers, as far as those have room."""
        for machine in sorted(workers, key=workers.__getitem__):
            homes = [m for m in workers if m != machine and workers[m] >= workers[machine] and m not in self.last]
            if sum(self.free.get(m, 0) for m in homes) >= workers[machine]:
                count = workers.pop(machine)
                for home in homes:
                    count -= self._take_from(home, count, workers)

    def _best(self, count: int, barred: str | None) -> str:
        # A job that needs a whole machine gets one: strewing it over holes frees nothing that draining would not.
        if self._empty and count >= self._sizes[empty := next(iter(self._empty))]:
            return empty
        for holes in self._holes[count:]:
            if holes:
                return next(iter(holes))
        for holes in reversed(self._holes[:count]):
            if holes:
                return next(iter(holes))
        return next(iter(self._empty or sorted(self._last_resort, key=lambda machine: machine == barred)))

    def _take_from(self, machine: str, most: int, into: dict[str, int]) -> int:
        if count := min(most, self.free.get(machine, 0)):
            self._set(machine, self.free[machine] - count)
            into[machine] = into.get(machine, 0) + count
        return count

    def _set(self, machine: str, free: int) -> None:
        if before := self.free.pop(machine, 0):
            del self._shelf(machine, before)[machine]
        if free:
            self.free[machine] = free
            self._shelf(machine, free)[machine] = None
        self.total += free - before

    def _shelf(self, machine: str, free: int) -> dict[str, None]:
        if machine in self.last:
            return self._last_resort
        return self._empty if free == self._sizes[machine] else self._holes[free]


def give_up(workers: dict[str, int], count: int, closed: Collection[str], used: Mapping[str, int]) -> None:
    """Drop `count` of a job's slots: on machines that are to be emptied, then where it has the fewest."""
    for machine in sorted(workers, key=lambda m: (m not in closed, workers[m], used.get(m, 0))):
        dropped = min(count, workers[machine])
        count -= dropped
        workers[machine] -= dropped
        if not workers[machine]:
            del workers[machine]
