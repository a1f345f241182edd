"""What the simulated cloud grants, lists and bills. There is no I/O and no clock; times are the workload's seconds."""

import math
import random
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec import Struct

from ebbtide.cloud.provider import NoneLeftError, ThrottledError, choice_of
from ebbtide.cloud.spec import Offer, Wave

LAUNCH_BURST = 5
LAUNCHES_PER_S = 2.0
LISTING_LAG_S = 5.0
BILLING_UNIT_S = 60.0
DEFAULT_CAPACITY = 1000


class CloudMachine(Struct):
    """The cloud's record of one machine."""

    id: str
    deployment: str
    token: str
    requested_s: float
    boots_s: float | None  # when its agent is due to start; None if its boot fails
    up_s: float | None = None  # when its agent did start
    ended_s: float | None = None
    why: str | None = None
    offer: Offer = Offer()
    is_reclaimed: bool = False  # a wave has struck it

    def minutes(self, now: float) -> int:
        """Every started minute, from its request to its end."""
        held_s = (now if self.ended_s is None else self.ended_s) - self.requested_s
        return max(1, math.ceil(held_s / BILLING_UNIT_S))

    def money(self, now: float) -> float:
        return self.minutes(now) * self.offer.price / 60


class Account:
    """What the cloud keeps for one deployment. Only capacity is shared with the others."""

    def __init__(self) -> None:
        self.launches: dict[str, list[CloudMachine]] = {}
        self.listed: dict[str, CloudMachine] = {}  # the running ones, and ended ones that a late listing may still show
        self.calls_left = float(LAUNCH_BURST)
        self.counted_s = -math.inf
        self.boots_to_fail = 0
        self.replies_to_lose = 0


class Inventory:
    """The machines of all deployments, under a real cloud's rules: rate limits, capacity, boot times and late lists."""

    def __init__(
        self,
        boot_s: tuple[float, float],
        capacity: Sequence[tuple[float, int]],
        seed: int,
        prefix: str = "m",
        offers: Sequence[Offer] = (),
    ) -> None:
        self.machines: dict[str, CloudMachine] = {}
        self.accounts: defaultdict[str, Account] = defaultdict(Account)
        self.held = 0
        self.offers = list(offers) or [Offer()]
        self.dry_until: dict[Offer, float] = {}
        self._prefix = prefix
        self.set_terms(0.0, boot_s, capacity, seed)

    def set_terms(
        self, now: float, boot_s: tuple[float, float], capacity: Sequence[tuple[float, int]], seed: int
    ) -> None:
        """The steps of `capacity` count from `now`. Faults that an earlier workload left unspent are dropped."""
        for account in self.accounts.values():
            account.boots_to_fail = account.replies_to_lose = 0
        self._boot_s = boot_s
        self._steps = sorted((now + since_s, machines) for since_s, machines in capacity)
        # Two streams, so that the boot times do not depend on how often anyone asks for a listing.
        self._boots = random.Random(f"{seed}/boots")
        self._lags = random.Random(f"{seed}/lags")
        self._waves = random.Random(f"{seed}/waves")

    def set_capacity(self, now: float, machines: int) -> None:
        """Holds until the next step, if there is one."""
        self._steps = [(now, machines), *(step for step in self._steps if step[0] > now)]

    def capacity(self, now: float) -> int:
        first = self._steps[0][1] if self._steps else DEFAULT_CAPACITY
        return next((machines for since_s, machines in reversed(self._steps) if since_s <= now), first)

    def launch(
        self, now: float, deployment: str, token: str, count: int, ceiling: float = math.inf
    ) -> tuple[list[CloudMachine], bool]:
        """The token's machines, and whether this call made them. `ceiling` is the most that the hosts can run."""
        account = self.accounts[deployment]
        account.calls_left = min(LAUNCH_BURST, account.calls_left + (now - account.counted_s) * LAUNCHES_PER_S)
        account.counted_s = now
        if account.calls_left < 1:
            raise ThrottledError(
                f"launch calls are limited to a burst of {LAUNCH_BURST}, then {LAUNCHES_PER_S:g} a second"
            )
        account.calls_left -= 1
        if token in account.launches:
            return account.launches[token], False
        if now < self.dry_until.get(offer := self._offer(token), -math.inf):
            raise NoneLeftError(f"there is no {offer} for now")
        limit = int(min(self.capacity(now), ceiling))
        if self.held >= limit:
            raise NoneLeftError(f"the cloud has room for {limit} machines, and {self.held} are held")
        granted = [self._request(now, deployment, token) for _ in range(min(count, limit - self.held))]
        account.launches[token] = granted
        return granted, True

    def _offer(self, token: str) -> Offer:
        return self.offers[choice_of(token) % len(self.offers)]

    def reclaim(self, now: float, deployment: str, wave: Wave) -> list[CloudMachine]:
        """The machines that a wave strikes. It is for the caller to warn them, give them notice and end them."""
        running = self.running(deployment, self.accounts[deployment].listed)
        exposed = [one for one in running if one.offer.spot and one.up_s is not None and not one.is_reclaimed]
        self._waves.shuffle(exposed)
        in_turn = [machine.offer for machine in exposed]
        struck = sorted(exposed, key=lambda one: in_turn.index(one.offer))[: math.ceil(wave.share * len(exposed))]
        for machine in struck:
            machine.is_reclaimed, self.dry_until[machine.offer] = True, now + wave.dry_s
        return struck

    def _request(self, now: float, deployment: str, token: str) -> CloudMachine:
        account = self.accounts[deployment]
        boots_s = now + self._boots.uniform(*self._boot_s)
        machine = CloudMachine(f"{self._prefix}-{len(self.machines):04d}", deployment, token, now, boots_s)
        machine.offer = self._offer(token)
        if account.boots_to_fail:
            account.boots_to_fail -= 1
            machine.boots_s = None
        self.machines[machine.id] = account.listed[machine.id] = machine
        self.held += 1
        return machine

    def loses_reply(self, deployment: str) -> bool:
        """Asked once for each launch or termination that was carried out."""
        account = self.accounts[deployment]
        lost = account.replies_to_lose > 0
        account.replies_to_lose -= lost
        return lost

    def listing(self, now: float, deployment: str) -> list[tuple[CloudMachine, bool]]:
        """The machines of a moment ago, each with whether it had come up. One listing may be staler than the last."""
        account = self.accounts[deployment]
        account.listed = {
            id: machine
            for id, machine in account.listed.items()
            if machine.ended_s is None or machine.ended_s > now - LISTING_LAG_S
        }
        then = now - self._lags.uniform(0, LISTING_LAG_S)
        return [
            (machine, machine.up_s is not None and machine.up_s <= then)
            for machine in account.listed.values()
            if machine.requested_s <= then and (machine.ended_s is None or machine.ended_s > then)
        ]

    def running(self, deployment: str, ids: Iterable[str]) -> list[CloudMachine]:
        """Those of `ids` that are this deployment's and have not ended."""
        listed = self.accounts[deployment].listed
        return [listed[id] for id in dict.fromkeys(ids) if id in listed and listed[id].ended_s is None]

    def come_up(self, now: float, id: str) -> bool:
        """False if that is no news."""
        machine = self.machines[id]
        if machine.up_s is not None or machine.ended_s is not None:
            return False
        machine.up_s = now
        return True

    def end(self, now: float, id: str, why: str) -> bool:
        """False if it had ended already."""
        machine = self.machines[id]
        if machine.ended_s is not None:
            return False
        machine.ended_s, machine.why = now, why
        self.held -= 1
        return True

    def statement(self, deployment: str) -> list[CloudMachine]:
        """Every machine that the deployment ever had, with no lag."""
        return [machine for machines in self.accounts[deployment].launches.values() for machine in machines]
