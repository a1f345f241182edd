"""Which of the cloud's offers the next launch asks for, and when all that would do have been refused.

The cheapest core wins, among the offers that suit the waiting jobs. Spot comes before on-demand, which is bought only
for a pressing need. An offer that was lately refused or reclaimed comes after the others of its market.
See journal/spot-pools.md.
"""

import math
import zlib
from collections import Counter
from collections.abc import Mapping

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.cloud.spec import Offer
from ebbtide.scheduler.plan import Wish

RETRY_S = 60.0  # for this long, an offer that was refused comes after all others
FALLBACK_S = 300.0  # and for this long, a reclaimed spot one or a refused on-demand one comes last in its market

# What is added to the price of a core:
OTHER_ZONE = 0.15  # outside the zone with the most slots, since ranks in two zones talk slowly
ALL_IN_ONE = 0.25  # if one spot offer had the whole pool, which one wave could then take
HALF_THE_SIZE = 0.03  # for each halving of the machine, which spreads jobs and leaves more gaps
MOST_IN_A_LAUNCH = 1 / 3  # of the pool, where there are several spot offers


def digest(arithmetic: Fingerprint) -> int:
    return zlib.crc32(arithmetic.encode())


class Chooser:
    """Remembers what the cloud has lately refused and reclaimed. A successor learns the refusals again."""

    def __init__(self, offers: list[Offer], arithmetics: Mapping[str, int]) -> None:
        """Each offer states its slots. `arithmetics` is the ledger's record of what each type has delivered."""
        self.offers, self._arithmetics = offers, arithmetics
        self.largest = max(offer.slots for offer in offers)
        self.has_spot = any(offer.spot for offer in offers)
        self.wish = Wish()  # of the latest launch
        self.gave_up_at = -math.inf  # when all that would do had last been refused
        self._round: set[int] = set()  # refused since the last grant
        self._rejected: set[int] = set()  # by their last answer
        self._refused_at: dict[int, float] = {}
        self._reclaimed_at: dict[Offer, float] = {}

    def best(self, now: float, wish: Wish, held: Counter[Offer]) -> tuple[int, float]:
        """The offer to ask for, and the most machines to take of it. `held` has the slots that the pool has of each."""
        self._forget_old(now)
        suitable = self._suitable(wish)
        untried = [choice for choice in suitable if choice not in self._round] or suitable
        zones: Counter[str] = Counter()
        for offer, slots in held.items():
            zones[offer.zone] += slots
        home, total = max(zones, key=zones.__getitem__, default=None), held.total() + max(wish.slots, 1)
        is_priced, processors = all(offer.price for offer in self.offers), {offer.processor for offer in held}

        def rank(choice: int) -> tuple[bool, bool, bool, bool, bool, float]:
            offer, refused_at = self.offers[choice], self._refused_at.get(choice, -math.inf)
            extra = OTHER_ZONE * (home not in (None, offer.zone)) + ALL_IN_ONE * offer.spot * held[offer] / total
            extra += HALF_THE_SIZE * math.log2(self.largest / offer.slots) + max(offer.slots - wish.slots, 0) / total
            return (
                self._is_unlike(offer, wish),
                now - refused_at < RETRY_S,
                not offer.spot,
                offer.processor not in processors,
                now - (self._reclaimed_at.get(offer, -math.inf) if offer.spot else refused_at) < FALLBACK_S,
                (offer.price / offer.slots if is_priced else 1.0) * (1 + extra),
            )

        best = self.offers[choice := min(untried, key=rank)]
        others, most = [self.offers[other] for other in untried if other != choice], math.inf
        if any(offer.slots < best.slots for offer in others):  # the rest may fit a smaller machine
            most = wish.slots // best.slots
        if best.spot and any(offer.spot for offer in others):
            most = min(most, math.ceil(MOST_IN_A_LAUNCH * total / best.slots))
        return choice, max(most, 1)

    def processors_of(self, arithmetic: Fingerprint) -> set[str]:
        known = digest(arithmetic)
        return {offer.processor for offer in self.offers if self._arithmetics.get(offer.type) == known}

    def has_spot_for(self, wish: Wish) -> bool:
        offers = (self.offers[choice] for choice in self._suitable(wish))
        return any(offer.spot and not self._is_unlike(offer, wish) for offer in offers)

    def granted(self, choice: int) -> None:
        self._round.clear()
        self._rejected.discard(choice)
        self._refused_at.pop(choice, None)

    def refused(self, now: float, choice: int, is_rejection: bool = False) -> bool:
        """Returns whether all that would do have now been refused, and then begins again."""
        self._forget_old(now)
        self._round.add(choice)
        self._refused_at[choice] = now
        (self._rejected.add if is_rejection else self._rejected.discard)(choice)
        if is_last := self._round.issuperset(self._suitable(self.wish)):
            self._round, self.gave_up_at = set(), now
        return is_last

    def reclaimed(self, now: float, offer: Offer) -> None:
        self._reclaimed_at[offer] = max(now, self._reclaimed_at.get(offer, now))

    def _forget_old(self, now: float) -> None:
        self._round = {choice for choice in self._round if now - self._refused_at[choice] < RETRY_S}

    def _is_unlike(self, offer: Offer, wish: Wish) -> bool:
        """Such an offer is still tried last, since an upgraded image changes what every type delivers."""
        known = self._arithmetics.get(offer.type)
        return bool(wish.arithmetic) and known is not None and known != digest(wish.arithmetic)

    def _suitable(self, wish: Wish) -> list[int]:
        """Each condition is dropped if it would leave no offer."""
        offers, processors = dict(enumerate(self.offers)), self.processors_of(wish.arithmetic)

        def keep(some: dict[int, Offer]) -> dict[int, Offer]:
            return some or offers

        offers = keep({n: o for n, o in offers.items() if wish.arithmetic and o.processor in processors})
        offers = keep({n: o for n, o in offers.items() if o.slots >= wish.width})
        offers = keep({n: o for n, o in offers.items() if not (wish.is_optional and self._is_unlike(o, wish))})
        # The quota counts machines, and jobs were admitted as if each were of the largest size.
        lost = {n: math.ceil(wish.slots / o.slots) * (self.largest - o.slots) for n, o in offers.items()}
        offers = keep({n: o for n, o in offers.items() if lost[n] <= wish.quota_to_spare})
        # A missing permission for spot must not silently buy on-demand machines for ever.
        spot = {n: o for n, o in offers.items() if o.spot}
        return list(offers if wish.is_pressing and not self._rejected.issuperset(spot) else keep(spot))
