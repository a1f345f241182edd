"""Bounds the work of one pass, since the controller reads no report while it plans.

Work is counted, not timed, so the same demands always give the same plan. A unit is about a microsecond. The count
includes what the controller will spend on each grant. `journal/bounded-passes.md` has the measurements.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from ebbtide.scheduler.tenant import Tenant

MOST_EFFORT = 80_000
LEAST_PART = 0.125  # of that: what a step may use when the steps before it have used everything
# The cost of changing a count of workers, searching an index, and granting one worker.
SHIFT, SEARCH, GRANT = 3, 30, 6


class Effort:
    """The work that the pass has done, and which jobs go first in each of its steps.

    A step that runs out of effort goes on in the next pass with the jobs that it did not reach. So jobs that cannot be
    served never keep the others from being tried.
    """

    def __init__(self) -> None:
        self.spent = 0
        self.skipped: set[str] = set()  # the jobs that some step of this pass did not reach
        self._step_limit = 0.0
        self._granted: set[str] = set()
        self._tried: dict[str, set[str]] = defaultdict(set)  # by step, since it last reached every job

    def begin_pass(self) -> None:
        self.spent, self.skipped, self._granted = 0, set(), set()
        self.begin_step()

    def begin_step(self) -> None:
        self._step_limit = max(MOST_EFFORT, self.spent + LEAST_PART * MOST_EFFORT)

    @property
    def is_used_up(self) -> bool:
        return self.spent >= self._step_limit

    def count_grant(self, tenant: Tenant) -> None:
        """Counts the cost of the tenant's grant, if it has one that is not counted yet."""
        if tenant.reasons and tenant.demand.job not in self._granted:
            self._granted.add(tenant.demand.job)
            self.spent += GRANT * tenant.size

    def step(self, name: str, tenants: Sequence[Tenant]) -> Iterator[Tenant]:
        """The tenants in order, for as long as the effort lasts."""
        self.begin_step()
        tried = self._tried[name]
        queue = sorted(tenants, key=lambda tenant: tenant.demand.job in tried) if tried else tenants
        left: set[str] = set()
        for place, tenant in enumerate(queue):
            if self.is_used_up:
                left = {tenant.demand.job for tenant in queue[place:]}
                break
            tried.add(tenant.demand.job)
            yield tenant
            self.count_grant(tenant)
        self.skipped |= left
        if left <= tried:
            tried.clear()
