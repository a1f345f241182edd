"""Part of placement: which machines a job's new workers go to, and which workers it gives up.

A job that has whole cores, or that talks often, is packed on few machines, where its messages are cheapest. Any other
takes only a part of each machine, so that other jobs compute there while it waits.
"""

import heapq
from collections.abc import Collection

from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.plan import ROUNDING, Stage
from ebbtide.scheduler.tenant import Tenant

LEAST_PIECE = 0.5  # of a machine: a new job takes no smaller gap beside jobs that share, unless it fits in that


class Picker:
    """Adds workers to tenants, and takes them away. It uses the machines in `last` only when no other has room."""

    def __init__(self, occupancy: Occupancy, last: Collection[str], choosy_since: float) -> None:
        """A new job that was submitted after `choosy_since` waits for larger gaps, since machines come soon."""
        self._occupancy, self._last, self._choosy_since = occupancy, last, choosy_since

    def rooms(
        self, tenant: Tenant, count: int, wanted: bool = True, barred: Collection[str] | None = None
    ) -> dict[str, int]:
        """Machines that have room for the tenant's workers, and for how many. See `Occupancy.room`.

        They are its own and the emptiest others, as many as give a choice for `count` workers, or else all there are.
        Its own include a barred one that it has to stay on, since more workers there add no risk.
        `barred` takes the place of the machines that it has barred.
        """
        occupancy, demand, workers = self._occupancy, tenant.demand, tenant.workers
        barred = demand.barred if barred is None else barred
        # Where workers are squeezed in, each should go to another machine.
        limit = count if tenant.is_packed else occupancy.limit(tenant, tenant.size + count) if wanted else 1
        rooms = {m: room for m in workers if (room := occupancy.room(tenant, m, wanted))}
        lacking = count
        is_choosy = demand.stage is Stage.NEW and tenant.whole and demand.submitted_at > self._choosy_since
        for group in occupancy.candidates(tenant, wanted):
            for machine in (machine for machine in group if machine not in workers and machine not in barred):
                room = occupancy.room(tenant, machine, wanted)
                is_scrap = is_choosy and room < min(count, LEAST_PIECE * occupancy.cores[machine] / demand.width)
                if room and not (is_scrap and occupancy.shared[machine] > ROUNDING):
                    rooms[machine] = room
                    if machine not in self._last and (lacking := lacking - min(room, limit)) <= 0:
                        break
            # Packing is by best fit, so it needs a machine of every fullness.
            if lacking <= 0 and not tenant.is_packed:
                break
        occupancy.effort.spent += len(workers) + 3 * len(rooms)
        return rooms

    def take(self, tenant: Tenant, count: int, rooms: dict[str, int]) -> int:
        """Adds as many of `count` workers as these rooms hold. Returns how many are left over."""
        fill = self._pack if tenant.is_packed else self._spread
        count = fill(tenant, count, {machine: room for machine, room in rooms.items() if machine not in self._last})
        for machine in sorted(rooms.keys() & self._last, key=lambda m: (m in tenant.demand.barred, m)):
            count -= self._add(tenant, machine, min(count, rooms[machine]))
        return count

    def reclaim(self, tenant: Tenant, count: int) -> None:
        """Gives a recovering tenant up to `count` more workers, on the machines that it had before."""
        for machine, room in self.reclaimable(tenant).items():
            count -= self._add(tenant, machine, min(count, room))

    def reclaimable(self, tenant: Tenant) -> dict[str, int]:
        """A rollback costs a job no worker, however much room its neighbours have come to want meanwhile."""
        return {
            machine: min(had - tenant.workers.get(machine, 0), self._occupancy.processes_that_fit(tenant, machine))
            for machine, had in tenant.demand.members.items()
            if machine not in self._last
        }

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

        def rank(machine: str) -> tuple[bool, bool, float, str]:
            is_last_at_home = workers[machine] == 1 and machine == tenant.demand.coordinator
            return machine not in closed, is_last_at_home, occupancy.unplanned(machine), machine

        queue = sorted(map(rank, workers))
        for _ in range(count):
            machine = heapq.heappop(queue)[-1]
            occupancy.shift(tenant, machine, -1)
            if machine in workers:
                heapq.heappush(queue, rank(machine))

    def gather(self, tenant: Tenant) -> None:
        """Moves a tenant's workers from machines where it has few to those where it has more, as far as they fit."""
        workers, occupancy = tenant.workers, self._occupancy
        for machine in sorted(workers, key=workers.__getitem__):
            count = workers[machine]
            homes = (m for m in workers if m != machine and workers[m] >= count and m not in self._last)
            rooms = {home: occupancy.room(tenant, home) for home in homes}
            if sum(rooms.values()) >= count:
                occupancy.shift(tenant, machine, -count)
                self._pack(tenant, count, rooms)

    def _pack(self, tenant: Tenant, count: int, rooms: dict[str, int]) -> int:
        """Fills the tenant's own machines, then the largest rooms until the rest fits in one, and then the best fit."""
        for machine in sorted(rooms.keys() & tenant.workers.keys(), key=lambda m: (-tenant.workers[m], m)):
            count -= self._add(tenant, machine, min(count, rooms.pop(machine)))
        for machine in sorted(rooms, key=rooms.__getitem__, reverse=True) if count else ():
            if rooms[machine] >= count:
                best = min((m for m, room in rooms.items() if room >= count), key=rooms.__getitem__)
                return count - self._add(tenant, best, count)
            count -= self._add(tenant, machine, rooms.pop(machine))
        return count

    def _spread(self, tenant: Tenant, count: int, rooms: dict[str, int]) -> int:
        """Adds one worker at a time, each to the machine that is best for it then."""
        occupancy, limit = self._occupancy, self._occupancy.limit(tenant, tenant.size + count)

        def rank(machine: str) -> tuple[bool, float, str]:
            return tenant.workers.get(machine, 0) >= limit, -occupancy.appeal(tenant, machine), machine

        queue = sorted(rank(machine) for machine, room in rooms.items() if room)
        while count and queue:
            machine = heapq.heappop(queue)[-1]
            count, rooms[machine] = count - self._add(tenant, machine, 1), rooms[machine] - 1
            if rooms[machine]:
                heapq.heappush(queue, rank(machine))
        return count

    def _add(self, tenant: Tenant, machine: str, count: int) -> int:
        if count > 0:
            self._occupancy.shift(tenant, machine, count)
        return max(count, 0)
