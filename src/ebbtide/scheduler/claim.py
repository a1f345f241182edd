"""The allocator's fourth step: raises claims into ungranted cores, so that none shrinks for another job's growth."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec import structs

from ebbtide.scheduler.effort import MOST_CLAIMS
from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.occupancy import Cores, Occupancy
from ebbtide.scheduler.plan import ROUNDING, Demand
from ebbtide.scheduler.tenant import Tenant

SHORT_PART = 0.9  # a job that is granted less than this part of the claim that it wants is waiting
LEAST_CHANGE = 0.02  # of a claim: each change is a write to the record store


def with_few_cuts(demands: Sequence[Demand]) -> Sequence[Demand]:
    """If many jobs want fewer cores at once, those that would free the fewest stay as they are until a later pass."""

    def freed(demand: Demand) -> float:
        """A job that is to be narrowed keeps each worker's share until then."""
        return demand.granted - demand.cores * max(sum(demand.members.values()) / max(demand.size, 1), 1)

    def unchanged(demand: Demand) -> Demand:
        sharing = structs.replace(demand.sharing, claim=demand.claim) if demand.sharing and demand.claim else None
        return structs.replace(demand, size=sum(demand.members.values()), sharing=sharing)

    cuts = [d for d in demands if d.sharing and d.cores < d.granted and freed(d) > ROUNDING]
    later = {demand.job for demand in sorted(cuts, key=freed, reverse=True)[MOST_CLAIMS:]}
    return [unchanged(demand) if demand.job in later else demand for demand in demands]


def raise_claims(tenants: Sequence[Tenant], occupancy: Occupancy, machines: Mapping[str, Machine]) -> set[str]:
    """Raises the claims of jobs that want more cores, as far as their machines have free ones.

    A job is held back by its fullest machine, whose free cores are shared in proportion to what each job lacks.

    A claim cannot be taken back, and any handoff may be declined. So a job that is moving counts on both its old and
    its new machines: its own claim must fit on either, and no other claim rises into the cores that it is leaving.

    Those with the least slack go first. Returns the jobs that have to wait for a later pass.
    """
    short = [tenant for tenant in tenants if tenant.wants > tenant.has + ROUNDING and tenant.size]
    if not short:
        return set()
    weights = {tenant: tenant.weights() + tenant.fallback_weights() for tenant in short}
    lacking: Cores = defaultdict(float)
    for tenant in short:
        for machine, weight in weights[tenant]:
            lacking[machine] += weight * (tenant.wants - tenant.has)
    taken = {machine: occupancy.owed(machine) for machine in lacking}
    # Well within the rounding that placement allows, so that a job which recovers fits where it was.
    free = {m: machines[m].slots - taken[m] + ROUNDING / 8 if m in machines else 0.0 for m in lacking}
    raised, later = 0, set()
    for tenant in sorted(short, key=lambda tenant: tenant.demand.slack_s):
        part = min(1.0, *(free[machine] / lacking[machine] for machine, _ in weights[tenant]))
        if (more := part * (tenant.wants - tenant.has)) > LEAST_CHANGE * tenant.has or part == 1:
            raised += not tenant.reasons
            if tenant.reasons or raised <= MOST_CLAIMS:
                tenant.has += more
            else:
                later.add(tenant.demand.job)
    return later


def claim_of(tenant: Tenant, occupancy: Occupancy, machines: Mapping[str, Machine]) -> float | None:
    """The claim to record. A job that asks for whole cores gets them once each of its workers has one granted."""
    demand = tenant.demand
    if not tenant.whole and not demand.sharing and not demand.busy and tenant.has > 1 - ROUNDING:
        held = {machine: tenant.processes(machine) for machine in (*tenant.workers, *demand.held)}
        tied_up = {machine: occupancy.tied_up[machine] + count * (1 - tenant.least) for machine, count in held.items()}
        if all(m in machines and cores <= machines[m].slots + ROUNDING for m, cores in tied_up.items()):
            occupancy.tied_up.update(tied_up)
            return None
    if tenant.whole:
        return None
    is_same = demand.claim is not None and abs(tenant.claim - demand.claim) <= ROUNDING * tenant.size
    return demand.claim if is_same else tenant.claim
