"""Which machines a job's new workers go to, and which it gives up.

A job with whole cores is kept on as few machines as can be, where its messages are cheapest. A job that shares is
spread over several, a few workers on each, so that it seldom has to wait for many cores of one machine at once.
"""

from collections.abc import Collection

from ebbtide.pool.occupancy import Occupancy, Tenant

OVERBOOKING = 0.05  # of a machine's cores may be claimed beyond them, where a job's claim does not divide evenly


class Picker:
    """Adds workers to tenants, and takes them away. It uses the machines in `last` only when no other has room."""

    def __init__(self, occupancy: Occupancy, last: Collection[str]) -> None:
        self._occupancy, self._last = occupancy, last

    def rooms(self, tenant: Tenant, wanted: bool = True, even_barred: bool = False) -> dict[str, int]:
        """The machines that have room for the tenant's workers, and for how many. See `Occupancy.room`."""
        occupancy, demand = self._occupancy, tenant.demand
        cores, used = occupancy.cores, occupancy.planned if wanted else occupancy.granted
        least = (tenant.wants if wanted else tenant.has) / 2
        return {
            machine: room
            for machine in occupancy.open[demand.arithmetic]
            if cores[machine] - used[machine] > least
            and (room := occupancy.room(tenant, machine, wanted))
            and (even_barred or machine != demand.barred)
        }

    def take(self, tenant: Tenant, count: int, rooms: dict[str, int]) -> int:
        """Adds as many of `count` workers as these rooms hold. Returns how many are left over."""
        fill = self._pack if tenant.whole else self._spread
        count = fill(tenant, count, {machine: room for machine, room in rooms.items() if machine not in self._last})
        for machine in sorted(rooms.keys() & self._last, key=lambda m: (m == tenant.demand.barred, m)):
            count -= self._add(tenant, machine, min(count, rooms[machine]))
        return count

    def reclaim(self, tenant: Tenant, count: int) -> None:
        """Gives a recovering tenant up to `count` more of the very places that it had."""
        for machine, room in self.reclaimable(tenant).items():
            count -= self._add(tenant, machine, min(count, room))

    def reclaimable(self, tenant: Tenant) -> dict[str, int]:
        return {
            machine: min(had - tenant.workers.get(machine, 0), self._occupancy.room(tenant, machine, wanted=False))
            for machine, had in tenant.demand.members.items()
            if machine not in self._last
        }

    def squeeze(self, tenant: Tenant, count: int) -> int:
        """Adds workers that fit in no room, one each to the machines with the least granted. Returns the rest."""
        occupancy = self._occupancy
        usable = [m for m in occupancy.open[tenant.demand.arithmetic] if m not in self._last or m in tenant.workers]

        def fits(machine: str) -> bool:
            is_within = occupancy.granted[machine] + tenant.has <= occupancy.cores[machine] * (1 + OVERBOOKING)
            return is_within and occupancy.seats(tenant, machine) > 0

        while count and (usable := list(filter(fits, usable))):
            for machine in sorted(usable, key=lambda m: occupancy.granted[m] - occupancy.cores[m])[:count]:
                count -= self._add(tenant, machine, 1)
        return count

    def give_up(self, tenant: Tenant, count: int, closed: Collection[str]) -> None:
        """Drops workers: on machines that are to be emptied, and then where it has the fewest."""
        workers, planned = tenant.workers, self._occupancy.planned
        for machine in sorted(workers, key=lambda m: (m not in closed, workers[m], planned[m])):
            dropped = min(count, workers[machine])
            self._occupancy.shift(tenant, machine, -dropped)
            count -= dropped

    def thin_out(self, tenant: Tenant, count: int, closed: Collection[str]) -> None:
        """Drops workers that share, one at a time: on machines that are to be emptied, and then on the fullest."""
        occupancy, workers = self._occupancy, tenant.workers
        homes = (tenant.demand.coordinator, tenant.sharing.serial_machine)

        def rank(machine: str) -> tuple[bool, bool, float]:
            excess = occupancy.granted[machine] - occupancy.cores.get(machine, 0)
            return machine in closed, workers[machine] > 1 or machine not in homes, excess

        for _ in range(count):
            occupancy.shift(tenant, max(workers, key=rank), -1)

    def gather(self, tenant: Tenant) -> None:
        """Brings a tenant's stragglers to the machines where it has more workers, as far as those have room."""
        workers, occupancy = tenant.workers, self._occupancy
        for machine in sorted(workers, key=workers.__getitem__):
            count = workers[machine]
            homes = (m for m in workers if m != machine and workers[m] >= count and m not in self._last)
            rooms = {home: occupancy.room(tenant, home) for home in homes}
            if sum(rooms.values()) >= count:
                occupancy.shift(tenant, machine, -count)
                self._pack(tenant, count, rooms)

    def _pack(self, tenant: Tenant, count: int, rooms: dict[str, int]) -> int:
        """Its own machines first; then the largest rooms, until the rest fits in one, and then the smallest such."""
        for machine in sorted(rooms.keys() & tenant.workers.keys(), key=lambda m: (-tenant.workers[m], m)):
            count -= self._add(tenant, machine, min(count, rooms.pop(machine)))
        for machine in sorted(rooms, key=rooms.__getitem__, reverse=True) if count else ():
            if rooms[machine] >= count:
                best = min((m for m, room in rooms.items() if room >= count), key=rooms.__getitem__)
                return count - self._add(tenant, best, count)
            count -= self._add(tenant, machine, rooms.pop(machine))
        return count

    def _spread(self, tenant: Tenant, count: int, rooms: dict[str, int]) -> int:
        """Its own machines first and then the least crowded, up to its limit on each; and only then beyond that."""
        occupancy, workers = self._occupancy, tenant.workers
        limit = occupancy.limit(tenant, tenant.size + count)
        order = sorted(rooms, key=lambda m: (m not in workers, occupancy.crowding(tenant, m)))
        while count and order:
            for machine in order:
                added = self._add(tenant, machine, min(count, rooms[machine], limit - workers.get(machine, 0)))
                rooms[machine] -= added
                if not (count := count - added):
                    break
            order, limit = [machine for machine in order if rooms[machine]], limit + 1
        return count

    def _add(self, tenant: Tenant, machine: str, count: int) -> int:
        if count > 0:
            self._occupancy.shift(tenant, machine, count)
        return max(count, 0)
