"""The allocator's fourth step: raises claims into ungranted cores, so that none shrinks for another job's growth."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.occupancy import Cores, Occupancy
from ebbtide.scheduler.plan import ROUNDING
from ebbtide.scheduler.tenant import Tenant

SHORT_PART = 0.9  # a job that is granted less than this part of the claim that it wants is waiting
LEAST_CHANGE = 0.02  # of a claim: each change is a write to the record store


def raise_claims(tenants: Sequence[Tenant], occupancy: Occupancy, machines: Mapping[str, Machine]) -> None:
    """Raises the claims of jobs that want more cores, as far as their machines have free ones.

    A job is held back by its fullest machine, whose free cores are shared in proportion to what each job lacks.

    A claim cannot be taken back, and any handoff may be declined. So a job that is moving counts on both its old and
    its new machines: its own claim must fit on either, and no other claim rises into the cores that it is leaving.
    """
    short = [tenant for tenant in tenants if tenant.wants > tenant.has + ROUNDING and tenant.size]
    if not short:
        return
    weights = {tenant: tenant.weights() + tenant.fallback_weights() for tenant in short}
    lacking: Cores = defaultdict(float)
    for tenant in short:
        for machine, weight in weights[tenant]:
            lacking[machine] += weight * (tenant.wants - tenant.has)
    taken = {machine: occupancy.owed(machine) for machine in lacking}
    # Well within the rounding that placement allows, so that a job which recovers fits where it was.
    free = {m: machines[m].slots - taken[m] + ROUNDING / 8 if m in machines else 0.0 for m in lacking}
    for tenant in short:
        part = min(1.0, *(free[machine] / lacking[machine] for machine, _ in weights[tenant]))
        if (more := part * (tenant.wants - tenant.has)) > LEAST_CHANGE * tenant.has or part == 1:
            tenant.has += more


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
