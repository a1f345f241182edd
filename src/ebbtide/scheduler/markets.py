"""Part of provisioning: says what a launch is for, so that the ledger can choose among the cloud's offers.

On-demand machines are bought only for jobs that cannot wait, and are replaced once spot machines can be had again.
"""

import math
from collections.abc import Callable, Sequence

from msgspec import structs

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.scheduler.admit_arithmetic import Match
from ebbtide.scheduler.ledger import COMING
from ebbtide.scheduler.ledger_choice import RETRY_S
from ebbtide.scheduler.ledger_records import Machine, State
from ebbtide.scheduler.plan import Cause, Demand, Plan, Stage, Wait, Wish
from ebbtide.scheduler.supply import Supply

BOOTS_OF_SLACK = 1.5  # with less, a job that waits for machines gets on-demand ones if there are no others
KEPT_S = 300.0  # an on-demand machine's least life, so that a flickering market does not cost boot after boot
MOST_RETURNING = 0.25  # of the machines are replaced at a time
RETURNED_REASON = "it is an on-demand machine, and the pool can now do without it"


def wish_of(supply: Supply, match: Match, waits: Sequence[Wait], slots: float, wanted: float) -> Wish:
    """For so many missing slots, where jobs want `wanted` in all."""
    names = {wait.job for wait in waits if wait.cause not in (Cause.ADMISSION, Cause.OWNER_ADMISSION)}
    waiting = [d for d in match.jobs if (d.job in names if names else d.sharing)]
    least_slack_s, doomed = BOOTS_OF_SLACK * supply.ledger.boot_s, supply.draining.keys() - supply.drained.keys()
    is_pressing = len(waiting) < len(names) or any(
        d.stage is not Stage.RUNNING or d.exact or d.slack_s < least_slack_s or not doomed.isdisjoint(d.held)
        for d in waiting
    )
    kinds = sorted({kind for job, kind in match.tied.items() if job in names or not names})
    kind = max(kinds, key=lambda kind: _lacking(supply, match, kind), default="")
    if len(kinds) > 1 and len({offer.processor for offer in supply.ledger.chooser.offers}) > 1:
        slots = min(slots, max(_lacking(supply, match, kind), 1))
    return Wish(
        slots=slots,
        width=max((d.width for d in waiting), default=1),
        arithmetic=kind,
        quota_to_spare=max(supply.quota_slots - max(wanted, sum(d.reserved for d in match.jobs)), 0),
        is_pressing=is_pressing,
    )


def _lacking(supply: Supply, match: Match, kind: Fingerprint) -> float:
    processors, coming = supply.ledger.chooser.processors_of(kind), supply.ledger.slots_by_offer(COMING)
    return match.lacking.get(kind, 0) - sum(slots for offer, slots in coming.items() if offer.processor in processors)


def to_replace(supply: Supply, jobs: Sequence[Demand], can_afford_move: Callable[[Demand], bool]) -> list[Machine]:
    """The on-demand machines whose turn it is to make way for spot ones."""
    if not supply.ledger.chooser.has_spot:
        return []
    # A machine of an earlier release has no offer on record, and may well be a spot one.
    dear = [m for m in supply.up.values() if m.offer.slots and not m.offer.spot and supply.now - m.launched_at > KEPT_S]
    kinds = {m.arithmetic for m in dear}
    askable = {kind for kind in kinds if _may_ask_for_spot(supply, Wish(arithmetic=kind, is_pressing=False))}
    spot_at, staying = (
        last_spot_at(supply),
        {m for d in jobs if dear and (d.immovable or not can_afford_move(d)) for m in d.held},
    )
    dear = [m for m in dear if m.id not in staying and (m.launched_at < spot_at or m.arithmetic in askable)]
    return dear[: math.ceil(MOST_RETURNING * len(supply.up))]


def last_spot_at(supply: Supply) -> float:
    """An on-demand machine that is younger than every spot one has had none come in its place."""
    return max((m.launched_at for m in (*supply.up.values(), *supply.booting) if m.offer.spot), default=-math.inf)


def _may_ask_for_spot(supply: Supply, wish: Wish) -> bool:
    chooser = supply.ledger.chooser
    return not supply.is_full and supply.now - chooser.gave_up_at >= RETRY_S and chooser.has_spot_for(wish)


def wish_to_return(supply: Supply, match: Match, machine: Machine, slots: float, wanted: float) -> Wish | None:
    """For spot machines like this one, if it is time to ask for any."""
    width = max((d.width for d in match.jobs if machine.id in d.held), default=1)
    wish = wish_of(supply, match, (), slots, wanted)
    wish = structs.replace(wish, width=width, arithmetic=machine.arithmetic, is_pressing=False, is_optional=True)
    return wish if _may_ask_for_spot(supply, wish) else None


def order(plan: Plan, supply: Supply, wish: Wish) -> None:
    """Adds the launch to the plan."""
    ledger, chooser = supply.ledger, supply.ledger.chooser
    choice, most = chooser.best(supply.now, wish, ledger.slots_by_offer((State.UP, *COMING)))
    slots = wish.slots * chooser.largest / chooser.offers[choice].slots  # `Sizes` counts in the largest machines
    count = supply.machines_for(slots, served={grant.job for grant in plan.grants})
    plan.launch, plan.choice, plan.wish = int(min(count, most, ledger.room(supply.now))), choice, wish
