"""A cloud with several zones, types or markets, of which some have run out."""

import random

import pytest

from ebbtide.cloud.provider import CloudError, NoCapacityError, NoneLeftError, choice_of
from ebbtide.cloud.spec import Offer
from ebbtide.scheduler.ledger_choice import FALLBACK_S
from ebbtide.scheduler.plan import Cause
from tests.scheduler.rig import SLOTS, Pool


class Choosy(Pool):
    def __init__(self, out, error=NoneLeftError):
        super().__init__(choices=tuple(Offer(type=name) for name in "abcd"))
        self.out, self.error, self.answer = out, error, self._answer
        self.asked, self.loses = [], lambda: False

    @property
    def bought(self):
        return [choice_of(machine.token) for machine in self.inventory.machines.values()]

    def _answer(self, now, ledger, actions):
        spent = {machine.token for machine in self.inventory.machines.values()}
        for launch in list(actions.launch):
            self.asked.append(choice := choice_of(launch.token))
            if choice in self.out and launch.token not in spent:
                actions.launch.remove(launch)
                ledger.launch_failed(now, launch.token, self.error("none here"))
        launched = ledger.launched
        if self.loses():
            ledger.launched = lambda now, token, _: ledger.launch_failed(now, token, CloudError("no answer"))
        self.cloud.answer(now, ledger, actions)
        ledger.launched = launched


@pytest.mark.parametrize("error", [NoneLeftError, NoCapacityError])
def test_later_choices_are_used_with_no_word_of_a_shortage_until_the_first_is_back(error):
    pool = Choosy({0, 1}, error)
    job = pool.submit("job", 4 * SLOTS)
    while not job.size:
        pool.tick()
        assert pool.now < 110 and pool.ledger.obstacle(pool.now) is None
    asked = len(pool.asked)
    pool.start("soon", SLOTS)
    assert pool.bought == [2] * 5 and pool.asked[asked:] == [2]
    pool.out = set()
    pool.run(FALLBACK_S)
    pool.start("later", SLOTS)
    assert pool.bought[-1] == 0


@pytest.mark.parametrize("returns", range(4))
def test_a_shortage_is_told_once_all_are_refused_and_ends_with_any_of_them(returns):
    pool = Choosy({0, 1, 2, 3})
    job = pool.submit("job", SLOTS)
    pool.until(lambda: pool.ledger.obstacle(pool.now), 6)
    assert pool.asked == [0, 1, 2, 3]
    for _ in range(200):
        pool.tick()
        assert pool.wait_of(job).cause is Cause.CAPACITY
    pool.out.remove(returns)
    pool.until(lambda: pool.bought, 12)
    assert pool.ledger.obstacle(pool.now) is None


@pytest.mark.parametrize("seed", range(20))
def test_lost_answers_and_new_leaders_buy_no_machine_twice_as_capacity_moves(seed):
    pool, draw = Choosy({0}), random.Random(seed)
    pool.loses = lambda: draw.random() < 0.6
    job = pool.submit("job", 3 * SLOTS)
    for _ in range(40):
        pool.tick()
        pool.out = set(draw.sample(range(4), 3))
        if draw.random() < 0.2:
            pool.restart()
    pool.out, pool.loses = set(), lambda: False
    pool.until(lambda: job.size)
    assert len(pool.bought) == 3
